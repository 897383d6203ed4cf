#include "fuse/calling_thread.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "runtime/wait_list.h"

namespace reelfs::fuse {
namespace {

// The caller may not have gone to sleep yet, if it was preempted after it queued the request.
constexpr int kMaximumInspectionCount = 1000;
constexpr Duration kInspectionInterval = 1ms;
constexpr size_t kThreadsPerGeneration = 16384;
constexpr Duration kProgressCpuTime = 1ms;
constexpr Duration kProgressPollInterval = 200us;

std::ifstream open_thread_file(pid_t thread_id, std::string_view name) {
  return std::ifstream(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
}

// Returns an empty string if the thread cannot be inspected. The file `stat` is no alternative:
// reading it blocks while the thread's execve closes a file of this mount.
std::string read_status_field(pid_t thread_id, std::string_view line_prefix) {
  std::ifstream status = open_thread_file(thread_id, "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(line_prefix)) return line.substr(line_prefix.size());
  }
  return {};
}

// Returns nothing unless the thread is running or waiting for a CPU.
std::optional<Duration> read_runnable_cpu_time(pid_t thread_id) {
  if (!read_status_field(thread_id, "State:\t").starts_with('R')) return std::nullopt;
  int64_t nanosecond_count = 0;
  if (!(open_thread_file(thread_id, "schedstat") >> nanosecond_count)) return std::nullopt;
  return std::chrono::nanoseconds(nanosecond_count);
}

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
    std::getline(open_thread_file(thread_id, "syscall"), description);
    if (description != "running") co_return description;
    co_await sleep_for(kInspectionInterval);
  }
  co_return std::string();
}

// The kernel makes SIGKILL pending in every thread of such a process.
bool is_thread_killed(pid_t thread_id) {
  const uint64_t pending_signals =
      std::strtoull(read_status_field(thread_id, "SigPnd:").c_str(), nullptr, 16);
  return (pending_signals & (uint64_t{1} << (SIGKILL - 1))) != 0;
}

Task<> wait_for_thread_progress(std::vector<pid_t> thread_ids) {
  absl::flat_hash_map<pid_t, Duration> start_cpu_times;
  const auto has_progressed = [&](pid_t thread_id) {
    const std::optional<Duration> cpu_time = read_runnable_cpu_time(thread_id);
    if (!cpu_time) return true;
    const Duration start_time = start_cpu_times.try_emplace(thread_id, *cpu_time).first->second;
    return *cpu_time - start_time >= kProgressCpuTime;
  };
  while (true) {
    std::erase_if(thread_ids, has_progressed);
    if (thread_ids.empty()) co_return;
    co_await sleep_for(kProgressPollInterval);
  }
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
