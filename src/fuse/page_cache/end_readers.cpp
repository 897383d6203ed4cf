#include "fuse/page_cache/end_readers.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "fuse/caller/calling_thread.h"
#include "fuse/kernel/kernel_version.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kMinimumPruningSize = 8;

bool has_exited(pid_t thread_id) { return getpgid(thread_id) < 0; }

std::optional<uint64_t> count_completed_reads(pid_t thread_id) {
  // Before Linux 5.7 the file needs a mutex that execve holds while it reads the program.
  static const bool kCanDeadlock = is_kernel_older_than("5.7");
  if (kCanDeadlock || !is_thread_visible(thread_id)) return std::nullopt;
  std::ifstream counters(fmt::format("/proc/{0}/task/{0}/io", thread_id));
  uint64_t value = 0;
  for (std::string name; counters >> name >> value;) {
    if (name == "syscr:") return value;
  }
  return std::nullopt;
}

}  // namespace

void EndReaders::add_thread(pid_t thread_id) {
  if (read_counts_.size() >= std::max(2 * live_thread_count_, kMinimumPruningSize)) {
    absl::erase_if(read_counts_, [](const auto& entry) { return has_exited(entry.first); });
    live_thread_count_ = read_counts_.size();
  }
  read_counts_[thread_id] = count_completed_reads(thread_id);
}

EndReaders EndReaders::select_finished_threads() const {
  EndReaders finished;
  for (const auto& [thread_id, read_count] : read_counts_) {
    if (has_exited(thread_id) || (read_count && count_completed_reads(thread_id) > read_count)) {
      finished.read_counts_.emplace(thread_id, read_count);
    }
  }
  return finished;
}

void EndReaders::remove_threads(const EndReaders& finished) {
  for (const auto& [thread_id, read_count] : finished.read_counts_) {
    const auto entry = read_counts_.find(thread_id);
    if (entry != read_counts_.end() && entry->second == read_count) read_counts_.erase(entry);
  }
}

std::vector<pid_t> EndReaders::list_threads() const {
  std::vector<pid_t> thread_ids;
  thread_ids.reserve(read_counts_.size());
  for (const auto& [thread_id, read_count] : read_counts_) thread_ids.push_back(thread_id);
  return thread_ids;
}

}  // namespace reelfs::fuse
