#include <array>

#include "bench/agents.h"
#include "bench/expiry_queue.h"
#include "runtime/event_loop.h"

namespace reelfs::bench {
namespace {

class CreateAgent final : public Agent {
 public:
  explicit CreateAgent(const AgentContext& context) : context_(context) {}

  Task<bool> run_operation(TimePoint /*due_time*/) override {
    const EntryName entry{context_.dataset.hot_directory->info.inode,
                          fmt::format("tile.{}.{}", context_.index, next_number_++)};
    const std::optional<InodeId> inode =
        co_await context_.session.create_entry(entry, FileType::kRegular);
    if (!inode) co_return false;
    created_.add_entry(entry.name, *inode);
    expiring_files_.add_key({*inode, entry.name});
    co_return true;
  }

  Task<> delete_expired_files() override {
    for (const auto& [inode, name] : expiring_files_.take_expired_keys()) {
      const EntryName entry{context_.dataset.hot_directory->info.inode, name};
      if (co_await context_.session.remove_file(entry)) created_.remove_entry(name, inode);
    }
  }

  void add_expected_entries(ExpectedListings& listings) const override {
    listings[context_.dataset.hot_directory->info.inode].merge_from(created_);
  }

 private:
  AgentContext context_;
  uint64_t next_number_ = 0;
  ListingDigest created_;
  ExpiryQueue<std::pair<InodeId, std::string>> expiring_files_{context_.options.retention};
};

class PublishAgent final : public Agent {
 public:
  PublishAgent(const AgentContext& context, PublishOptions options)
      : context_(context), options_(options) {}

  Task<bool> run_operation(TimePoint due_time) override {
    PublishedFrame& published = select_next_frame();
    Frame& frame = published.frame;
    const bool is_name_derived = context_.random() % 2 == 0;
    const EntryName temporary{frame.entry.directory,
                              is_name_derived ? fmt::format(".{}.tmp", frame.entry.name)
                                              : fmt::format("w{:016x}", context_.random())};
    CheckedSession& session = context_.session;
    const TimePoint start_time = get_loop().get_time();
    const std::optional<WrittenFile> file =
        co_await session.write_new_file(temporary, frame.get_content(frame.version + 1));
    const TimePoint close_time = get_loop().get_time();
    if (!file || co_await session.rename_entry(temporary, frame.entry) != RenameOutcome::kRenamed) {
      co_return false;
    }
    published.inode = file->inode;
    ++frame.version;
    expiring_frames_.add_key(&published - frames_.data());
    if (options_.is_side_stream) co_return append_to_manifest(frame);
    session.get_recorder().record_publish({.directory = frame.entry.directory,
                                           .inode = file->inode,
                                           .is_name_derived = is_name_derived,
                                           .start_delay = start_time - due_time,
                                           .create_duration = file->creation_time - start_time,
                                           .write_duration = close_time - file->creation_time,
                                           .rename_duration = get_loop().get_time() - close_time},
                                          due_time);
    co_return append_to_manifest(frame);
  }

  Task<> delete_expired_files() override {
    for (const size_t index : expiring_frames_.take_expired_keys()) {
      if (co_await context_.session.remove_file(frames_[index].frame.entry))
        frames_[index].inode.reset();
    }
  }

  Task<> run_untimed_work() override {
    for (const auto& [frame, inode] : frames_) {
      if (inode) co_await context_.session.check_content(*inode, frame.get_content(frame.version));
    }
  }

  void add_expected_entries(ExpectedListings& listings) const override {
    for (const auto& [frame, inode] : frames_) {
      if (inode) listings[frame.entry.directory].add_entry(frame.entry.name, *inode);
    }
  }

 private:
  struct PublishedFrame {
    Frame frame;
    std::optional<InodeId> inode;
  };

  PublishedFrame& select_next_frame() {
    const size_t index = publish_count_++ % options_.frame_limit;
    if (index < frames_.size()) return frames_[index];
    const Node* directory =
        options_.uses_hot_directory ? context_.dataset.hot_directory : options_.shot;
    if (directory == nullptr) directory = &context_.dataset.shots.choose_node(context_.random);
    frames_.push_back(
        {{.entry = {directory->info.inode,
                    fmt::format("{}_{}.{:04}.exr", options_.is_side_stream ? "deep" : "beauty",
                                context_.index, index)},
          .size = options_.frame_size,
          .seed = mix_seeds(context_.content_seed, index)}});
    return frames_.back();
  }

  bool append_to_manifest(const Frame& frame) {
    if (options_.manifest == nullptr) return true;
    const Status status = options_.manifest->append_frame(frame);
    if (!status) {
      context_.session.get_recorder().get_measurements().errors.add_failure(status.error().message);
    }
    return status.has_value();
  }

  AgentContext context_;
  PublishOptions options_;
  uint64_t publish_count_ = 0;
  std::vector<PublishedFrame> frames_;
  ExpiryQueue<size_t> expiring_frames_{context_.options.retention};
};

class VerifyAgent final : public Agent {
 public:
  VerifyAgent(const AgentContext& context, std::span<const Frame> frames)
      : context_(context), frames_(frames) {}

  Task<bool> run_operation(TimePoint /*due_time*/) override { co_return false; }

  Task<> run_untimed_work() override {
    for (size_t index = context_.index; index < frames_.size(); index += context_.agent_count) {
      const Frame& frame = frames_[index];
      // The publish that was in flight when the recording ended may have been applied.
      const std::array candidates = {frame.get_content(frame.version),
                                     frame.get_content(frame.version + 1)};
      co_await context_.session.check_named_content(frame.entry, candidates);
    }
  }

 private:
  AgentContext context_;
  std::span<const Frame> frames_;
};

}  // namespace

std::unique_ptr<Agent> make_create_agent(const AgentContext& context) {
  return std::make_unique<CreateAgent>(context);
}

std::unique_ptr<Agent> make_publish_agent(const AgentContext& context, PublishOptions options) {
  return std::make_unique<PublishAgent>(context, options);
}

std::unique_ptr<Agent> make_verify_agent(const AgentContext& context,
                                         std::span<const Frame> frames) {
  return std::make_unique<VerifyAgent>(context, frames);
}

}  // namespace reelfs::bench
