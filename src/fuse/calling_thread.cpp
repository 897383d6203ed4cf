#include "fuse/calling_thread.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <fstream>
#include <sstream>

#include "runtime/wait_list.h"

namespace reelfs::fuse {
namespace {

// The caller may not have gone to sleep yet, if it was preempted after it queued the request.
constexpr int kMaximumInspectionCount = 1000;
constexpr Duration kInspectionInterval = 1ms;
constexpr size_t kThreadsPerGeneration = 16384;

bool is_rename_call(const std::string& description) {
  int64_t call_number = -1;
  std::istringstream(description) >> call_number;
#ifdef SYS_rename
  if (call_number == SYS_rename) return true;
#endif
  return call_number == SYS_renameat || call_number == SYS_renameat2;
}

}  // namespace

Task<std::string> read_system_call(pid_t thread_id) {
  for (int inspection_count = 0; inspection_count < kMaximumInspectionCount; ++inspection_count) {
    std::string description;
    std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/syscall", thread_id)), description);
    if (description != "running") co_return description;
    co_await sleep_for(kInspectionInterval);
  }
  co_return std::string();
}

Task<bool> RenameRaceDetector::record_lookup(pid_t thread_id, const KernelName& name,
                                             InodeId inode) {
  // The source stays recorded, because the kernel may look the destination up twice.
  if (is_second_name(thread_id, name, inode) &&
      is_rename_call(co_await read_system_call(thread_id))) {
    co_return true;
  }
  if (current_lookups_.size() >= kThreadsPerGeneration)
    older_lookups_ = std::exchange(current_lookups_, {});
  current_lookups_[thread_id] = {name, inode};
  co_return false;
}

void RenameRaceDetector::forget_thread(pid_t thread_id) {
  current_lookups_.erase(thread_id);
  older_lookups_.erase(thread_id);
}

bool RenameRaceDetector::is_second_name(pid_t thread_id, const KernelName& name,
                                        InodeId inode) const {
  for (const auto* lookups : {&current_lookups_, &older_lookups_}) {
    const auto position = lookups->find(thread_id);
    if (position == lookups->end()) continue;
    const Lookup& last = position->second;
    return last.inode == inode && (last.name.parent != name.parent || last.name.name != name.name);
  }
  return false;
}

}  // namespace reelfs::fuse
