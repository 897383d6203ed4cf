#include "bench/agents.h"
#include "runtime/event_loop.h"

namespace reelfs::bench {
namespace {

// A launch has as many misses as hits.
constexpr size_t kLaunchHitCount = 100;
constexpr size_t kTextureReadCount = 20;
constexpr uint64_t kTileSize = 64 << 10;

// The peak mix, as cumulative percentages. The rest are creates.
constexpr double kGetAttributesEnd = 55;
constexpr double kLookupHitEnd = 68.5;
constexpr double kLookupMissEnd = 82;
constexpr double kReadDirectoryEnd = 83;
constexpr double kReadSymlinkEnd = 84;

class RenderAgent final : public Agent {
 public:
  RenderAgent(const AgentContext& context, PublishOptions options, size_t tile_read_count)
      : context_(context),
        tile_read_count_(tile_read_count),
        publisher_(make_publish_agent(context, options)) {}

  Task<bool> run_operation(TimePoint due_time) override {
    Recorder& recorder = context_.session.get_recorder();
    if (!co_await walk_search_paths()) co_return false;
    recorder.record_latency(Metric::kLaunch, due_time);

    const TimePoint read_start = get_loop().get_time();
    for (size_t count = 0; count < kTextureReadCount; ++count) {
      const Node& texture = context_.dataset.choose_texture(context_.random);
      if (!co_await context_.session.check_content(texture.info.inode, texture.get_content())) {
        co_return false;
      }
    }
    recorder.record_latency(Metric::kTextureReads, read_start);
    if (tile_read_count_ > 0 && !co_await read_tiles()) co_return false;
    const TimePoint publish_start = get_loop().get_time();
    if (!co_await publisher_->run_operation(publish_start)) co_return false;
    recorder.record_latency(Metric::kPublish, publish_start);
    co_return true;
  }

  Task<> run_untimed_work() override { return publisher_->run_untimed_work(); }
  void add_expected_entries(ExpectedListings& listings) const override {
    publisher_->add_expected_entries(listings);
  }

 private:
  // Resolves paths of tools from the root, and searches each directory on the way in vain.
  Task<bool> walk_search_paths() {
    std::vector<const Node*> path;
    for (size_t count = 0; count < kLaunchHitCount; ++count) {
      if (path.empty()) {
        const Node* node = &context_.dataset.tools.choose_node(context_.random);
        for (; node != nullptr; node = node->parent) path.push_back(node);
      }
      const Node& node = *path.back();
      const EntryName missing = make_missing_entry(node.entry.directory, *path.front());
      path.pop_back();
      if (!co_await context_.session.check_lookup(missing, std::nullopt) ||
          !co_await context_.session.check_lookup(node.entry, node.info)) {
        co_return false;
      }
    }
    co_return true;
  }

  // Compressed tiles are not aligned.
  Task<bool> read_tiles() {
    const Node& texture = context_.dataset.large_files.choose_node(context_.random);
    const auto length = static_cast<uint32_t>(std::min(kTileSize, texture.info.size));
    std::vector<FileRange> tiles(tile_read_count_);
    for (FileRange& tile : tiles)
      tile = {context_.random() % (texture.info.size - length + 1), length};
    const TimePoint start_time = get_loop().get_time();
    if (!co_await context_.session.check_ranges(texture.info.inode, texture.get_content(), tiles))
      co_return false;
    context_.session.get_recorder().record_latency(Metric::kTileReads, start_time);
    co_return true;
  }

  AgentContext context_;
  size_t tile_read_count_;
  std::unique_ptr<Agent> publisher_;
};

class PlaybackAgent final : public Agent {
 public:
  // The agents start at evenly spaced frames.
  explicit PlaybackAgent(const AgentContext& context)
      : session_(context.session),
        frames_(context.dataset.large_files.get_nodes()),
        next_index_(context.index * frames_.size() / context.agent_count) {
    const uint64_t size = frames_.front()->info.size;
    for (uint64_t offset = 0; offset < size; offset += ContentPattern::kBlockSize) {
      blocks_.push_back(
          {offset, static_cast<uint32_t>(std::min(ContentPattern::kBlockSize, size - offset))});
    }
  }

  Task<bool> run_operation(TimePoint /*due_time*/) override {
    const Node& frame = *frames_[next_index_++ % frames_.size()];
    return session_.check_ranges(frame.info.inode, frame.get_content(), blocks_);
  }

 private:
  CheckedSession& session_;
  std::span<Node* const> frames_;
  size_t next_index_;
  std::vector<FileRange> blocks_;
};

class PeakAgent final : public Agent {
 public:
  explicit PeakAgent(const AgentContext& context)
      : context_(context), creator_(make_create_agent(context)) {}

  Task<bool> run_operation(TimePoint due_time) override {
    auto [metric, call] = choose_call(due_time);
    if (!co_await call) co_return false;
    context_.session.get_recorder().record_latency(metric, due_time);
    co_return true;
  }

  void add_expected_entries(ExpectedListings& listings) const override {
    creator_->add_expected_entries(listings);
  }

 private:
  std::pair<Metric, Task<bool>> choose_call(TimePoint due_time) {
    CheckedSession& session = context_.session;
    const Dataset& dataset = context_.dataset;
    Random& random = context_.random;
    const double percentile = 100 * generate_fraction(random);
    if (percentile < kGetAttributesEnd) {
      return {Metric::kGetAttributes,
              session.check_attributes(dataset.stable_nodes.choose_node(random).info)};
    }
    if (percentile < kLookupHitEnd) {
      const Node& node = dataset.stable_nodes.choose_node(random);
      return {Metric::kLookup, session.check_lookup(node.entry, node.info)};
    }
    if (percentile < kLookupMissEnd) {
      const InodeId directory = dataset.stable_nodes.choose_node(random).entry.directory;
      missing_entry_ = make_missing_entry(directory, dataset.tools.choose_node(random));
      return {Metric::kLookup, session.check_lookup(missing_entry_, std::nullopt)};
    }
    if (percentile < kReadDirectoryEnd) {
      const Node& node = dataset.tool_directories.choose_node(random);
      return {Metric::kReadDirectory, session.check_listing(node.info.inode, node.listing)};
    }
    if (percentile < kReadSymlinkEnd) {
      const Node& node = dataset.symlinks.choose_node(random);
      return {Metric::kReadSymlink, session.check_symlink(node.info.inode, node.symlink_target)};
    }
    return {Metric::kCreate, creator_->run_operation(due_time)};
  }

  AgentContext context_;
  std::unique_ptr<Agent> creator_;
  // The argument of the call in progress.
  EntryName missing_entry_;
};

class ReadAgent final : public Agent {
 public:
  ReadAgent(const AgentContext& context, bool walks_paths)
      : context_(context), walks_paths_(walks_paths) {}

  Task<bool> run_operation(TimePoint /*due_time*/) override {
    const bool is_small = generate_fraction(context_.random) < kTextureClasses[0].read_share;
    const Node& texture = context_.dataset.textures[is_small ? 0 : 1].choose_node(context_.random);
    if (walks_paths_ && !co_await walk_path(texture)) co_return false;
    co_return co_await context_.session.check_content(texture.info.inode, texture.get_content());
  }

 private:
  Task<bool> walk_path(const Node& file) {
    std::vector<const Node*> path;
    for (const Node* node = &file; node != nullptr; node = node->parent) path.push_back(node);
    for (; !path.empty(); path.pop_back()) {
      if (!co_await context_.session.check_lookup(path.back()->entry, path.back()->info))
        co_return false;
    }
    co_return true;
  }

  AgentContext context_;
  bool walks_paths_;
};

}  // namespace

std::unique_ptr<Agent> make_render_agent(const AgentContext& context, PublishOptions options,
                                         size_t tile_read_count) {
  return std::make_unique<RenderAgent>(context, options, tile_read_count);
}

std::unique_ptr<Agent> make_playback_agent(const AgentContext& context) {
  return std::make_unique<PlaybackAgent>(context);
}

std::unique_ptr<Agent> make_peak_agent(const AgentContext& context) {
  return std::make_unique<PeakAgent>(context);
}

std::unique_ptr<Agent> make_read_agent(const AgentContext& context, bool walks_paths) {
  return std::make_unique<ReadAgent>(context, walks_paths);
}

}  // namespace reelfs::bench
