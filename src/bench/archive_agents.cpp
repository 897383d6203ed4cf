// The archive is a tree that outlives the runs. The path of a file follows from its index, so no
// process keeps state per file.
#include <array>

#include "bench/agents.h"
#include "runtime/event_loop.h"

namespace reelfs::bench {
namespace {

// The number of files of a shot, of shots of a sequence and of sequences of a show.
constexpr uint64_t kArchiveFanOut = 100;
constexpr uint64_t kFirstFrameNumber = 1001;
constexpr uint64_t kInlineFileSize = 2 << 10;
// Above the inline limit of 64 KiB.
constexpr uint64_t kExtentFileSize = 80 << 10;
constexpr std::array kRenderLayers = {"beauty", "diffuse_direct", "specular", "cryptomatte",
                                      "depth",  "motion_vectors", "volume"};

std::array<std::string, 4> make_shot_path(uint64_t shot) {
  const uint64_t sequence = shot / kArchiveFanOut;
  return {kArchiveDirectoryName, fmt::format("show{:03}", sequence / kArchiveFanOut),
          fmt::format("sq{:05}", sequence), fmt::format("sh{:07}", shot)};
}

std::string make_file_name(uint64_t file) {
  const uint64_t shot = file / kArchiveFanOut;
  const uint64_t hash = mix_seeds(shot, 0);
  return fmt::format("sh{:07}_{}_v{:03}.{}.exr", shot, kRenderLayers[hash % kRenderLayers.size()],
                     (hash >> 32) % kArchiveFanOut, kFirstFrameNumber + file % kArchiveFanOut);
}

class FillAgent final : public Agent {
 public:
  FillAgent(const AgentContext& context, uint64_t file_count)
      : context_(context), file_count_(file_count) {}

  Task<bool> run_operation(TimePoint /*due_time*/) override { co_return false; }

  Task<> run_untimed_work() override {
    for (uint64_t shot = context_.index; shot * kArchiveFanOut < file_count_;
         shot += context_.agent_count) {
      if (!co_await fill_shot(shot)) co_return;
    }
  }

 private:
  // Files are created in order, so a shot that has its last file lacks at most that file's content.
  Task<bool> fill_shot(uint64_t shot) {
    CheckedSession& session = context_.session;
    InodeId directory = kRootInode;
    for (std::string& name : make_shot_path(shot)) {
      const EntryName entry{directory, std::move(name)};
      std::optional<InodeId> child = co_await session.find_entry(entry, FileType::kDirectory);
      if (!child) child = co_await session.create_or_find_entry(entry, FileType::kDirectory);
      if (!child) co_return false;
      directory = *child;
    }
    const uint64_t end = std::min((shot + 1) * kArchiveFanOut, file_count_);
    const EntryName last_entry{directory, make_file_name(end - 1)};
    if (co_await session.find_entry(last_entry, FileType::kRegular))
      co_return get_file_size(end - 1) == 0 || co_await fill_file(directory, end - 1);
    for (uint64_t file = shot * kArchiveFanOut; file < end; ++file) {
      if (!co_await fill_file(directory, file)) co_return false;
    }
    co_return true;
  }

  [[nodiscard]] uint64_t get_file_size(uint64_t file) const {
    const Options& options = context_.options;
    const uint64_t percentile = file % 100;
    if (percentile < options.extent_percent) return kExtentFileSize;
    return percentile < options.extent_percent + options.inline_percent ? kInlineFileSize : 0;
  }

  Task<bool> fill_file(InodeId directory, uint64_t file) {
    CheckedSession& session = context_.session;
    const EntryName entry{directory, make_file_name(file)};
    const FileContent content{file, get_file_size(file)};
    if (content.size == 0)
      co_return (co_await session.create_or_find_entry(entry, FileType::kRegular)).has_value();
    // An interrupted run may have created the file without its content.
    if (co_await session.find_entry(entry, FileType::kRegular) &&
        !co_await session.remove_file(entry)) {
      co_return false;
    }
    const std::optional<WrittenFile> written = co_await session.write_new_file(entry, content);
    if (!written) co_return false;
    co_return co_await session.check_content(written->inode, content);
  }

  AgentContext context_;
  uint64_t file_count_;
};

class RandomStatAgent final : public Agent {
 public:
  RandomStatAgent(const AgentContext& context, uint64_t file_count)
      : session_(context.session), random_(context.content_seed), file_count_(file_count) {}

  Task<bool> run_operation(TimePoint /*due_time*/) override {
    const uint64_t file = random_() % file_count_;
    std::optional<InodeId> directory = kRootInode;
    for (std::string& name : make_shot_path(file / kArchiveFanOut)) {
      directory = co_await require_entry({*directory, std::move(name)}, FileType::kDirectory);
      if (!directory) co_return false;
    }
    const TimePoint start_time = get_loop().get_time();
    if (!co_await require_entry({*directory, make_file_name(file)}, FileType::kRegular))
      co_return false;
    session_.get_recorder().record_latency(Metric::kLookup, start_time);
    co_return true;
  }

 private:
  Task<std::optional<InodeId>> require_entry(EntryName entry, FileType type) {
    const std::optional<InodeId> inode = co_await session_.find_entry(entry, type);
    if (!inode) {
      session_.report_violation(
          fmt::format("directory {} has no entry '{}'; run fill with the same --file-count first",
                      entry.directory, entry.name));
    }
    co_return inode;
  }

  CheckedSession& session_;
  // Differs between runs, so that a run does not find the rows of the previous one in the caches.
  Random random_;
  uint64_t file_count_;
};

}  // namespace

std::unique_ptr<Agent> make_fill_agent(const AgentContext& context, uint64_t file_count) {
  return std::make_unique<FillAgent>(context, file_count);
}

std::unique_ptr<Agent> make_random_stat_agent(const AgentContext& context, uint64_t file_count) {
  return std::make_unique<RandomStatAgent>(context, file_count);
}

}  // namespace reelfs::bench
