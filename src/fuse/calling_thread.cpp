#include "fuse/calling_thread.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <optional>

#include "runtime/wait_list.h"

namespace reelfs::fuse {
namespace {

// The caller may not have gone to sleep yet, if it was preempted after it queued the request.
constexpr int kMaximumInspectionCount = 1000;
constexpr Duration kInspectionInterval = 1ms;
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

bool is_own_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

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

}  // namespace reelfs::fuse
