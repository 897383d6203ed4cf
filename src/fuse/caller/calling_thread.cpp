#include "fuse/caller/calling_thread.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <future>
#include <optional>
#include <thread>

#include "fuse/caller/kernel_stack.h"
#include "fuse/caller/system_call.h"
#include "fuse/caller/thread_file_reader.h"
#include "fuse/kernel/kernel_version.h"
#include "runtime/real/named_thread.h"
#include "runtime/wait_list.h"

namespace reelfs::fuse {
namespace {

// The caller may not have gone to sleep yet, if it was preempted after it queued the request.
constexpr int kMaximumInspectionCount = 1000;
constexpr Duration kInspectionDelayIncrement = 2us;
constexpr Duration kProgressCpuTime = 1ms;
constexpr Duration kProgressPollInterval = 200us;

std::string format_thread_path(pid_t thread_id, std::string_view name) {
  return fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
}

std::ifstream open_thread_file(pid_t thread_id, std::string_view name) {
  if (!is_thread_visible(thread_id)) return {};
  return std::ifstream(format_thread_path(thread_id, name));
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

uint64_t read_status_mask(pid_t thread_id, std::string_view line_prefix) {
  return std::strtoull(read_status_field(thread_id, line_prefix).c_str(), nullptr, 16);
}

// Returns nothing if the thread cannot be inspected.
std::optional<bool> has_any_capability(pid_t thread_id, uint32_t mask,
                                       bool uses_permitted_set = false) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = thread_id};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets = {};
  if (thread_id <= 0 || syscall(SYS_capget, &header, sets.data()) != 0) return std::nullopt;
  return ((uses_permitted_set ? sets[0].permitted : sets[0].effective) & mask) != 0;
}

std::optional<bool> read_search_capability(pid_t thread_id, bool uses_permitted_set = false) {
  return has_any_capability(thread_id,
                            CAP_TO_MASK(CAP_DAC_OVERRIDE) | CAP_TO_MASK(CAP_DAC_READ_SEARCH),
                            uses_permitted_set);
}

bool is_in_32_bit_call(pid_t thread_id, const std::string& description) {
  if (!may_be_32_bit_call(description)) return false;
  // On i386, the number of unlink is that of swapon, which checks this capability before its path.
  if (std::strtoll(description.c_str(), nullptr, 10) == SYS_unlink &&
      has_any_capability(thread_id, CAP_TO_MASK(CAP_SYS_ADMIN)) == false)
    return false;
  return KernelStack(read_kernel_stack(thread_id)).is_32_bit_call();
}

constexpr uint64_t make_signal_set(std::initializer_list<int> signal_numbers) {
  uint64_t signals = 0;
  for (const int number : signal_numbers) signals |= uint64_t{1} << (number - 1);
  return signals;
}

// A fatal signal makes SIGKILL pending in every thread, unless it dumps core or another signal is
// pending already. A tracer can discard any signal but SIGKILL.
std::optional<KilledThread> find_fatal_signal(pid_t thread_id) {
  const uint64_t own_signals = read_status_mask(thread_id, "SigPnd:");
  if ((own_signals & make_signal_set({SIGKILL})) != 0) return KilledThread{thread_id};
  uint64_t signals =
      (own_signals | read_status_mask(thread_id, "ShdPnd:")) &
      ~make_signal_set({SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH});
  for (const std::string_view line_prefix : {"SigBlk:", "SigIgn:", "SigCgt:"}) {
    if (signals != 0) signals &= ~read_status_mask(thread_id, line_prefix);
  }
  if (signals == 0 || read_status_field(thread_id, "TracerPid:\t") != "0") return std::nullopt;
  return KilledThread{
      thread_id, (signals & own_signals) == 0 && read_status_field(thread_id, "Threads:\t") != "1",
      is_waiting_for_page(thread_id)};
}

// The line has the daemon's id in each namespace, from that of /proc down to its own.
bool is_proc_of_own_namespace() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return line == fmt::format("NSpid:\t{}", getpid());
  }
  return status.is_open();
}

// Before Linux 5.7, the files `syscall` and `stack` need a mutex that execve holds during its path
// walk.
bool does_execve_block_inspection() { return is_kernel_older_than("5.7"); }

// The result is valid until the next call.
std::string_view read_system_call_file(pid_t thread_id) {
  thread_local ThreadFileReader files("syscall", does_execve_block_inspection());
  const std::string_view text = files.read_file(thread_id);
  return text.substr(0, text.find('\n'));
}

bool is_preempted_in_user_mode(pid_t thread_id) {
  if (does_execve_block_inspection()) return false;
  std::string frames;
  std::getline(open_thread_file(thread_id, "stack"), frames, '\0');
  return KernelStack(std::move(frames)).is_preempted_in_user_mode();
}

// Returns the result of `check` if it is complete, and starts one if there is none. A check blocks
// while an execve closes a file, which needs its inode lock, so nothing may wait for it.
bool poll_user_mode_check(pid_t thread_id, std::future<bool>& check) {
  if (check.valid()) return check.wait_for(0s) == std::future_status::ready && check.get();
  std::packaged_task task([thread_id] { return is_preempted_in_user_mode(thread_id); });
  check = task.get_future();
  if (std::thread thread = try_start_named_thread("stack-read", std::move(task));
      thread.joinable()) {
    thread.detach();
  } else {
    check = {};
  }
  return false;
}

}  // namespace

bool is_thread_visible(pid_t thread_id) {
  static const bool kIsProcUsable = is_proc_of_own_namespace();
  return thread_id > 0 && kIsProcUsable;
}

bool can_inspect_all_threads() {
  // PROC_PID_INIT_INO of the kernel.
  constexpr ino_t kInitialPidNamespace = 0xEFFFFFFC;
  constexpr uint64_t kCapabilities = CAP_TO_MASK(CAP_SYS_PTRACE) | CAP_TO_MASK(CAP_DAC_OVERRIDE);
  struct stat pid_namespace = {};
  // A kernel without PID namespaces lacks that file.
  if (stat("/proc/self/ns/pid", &pid_namespace) == 0 &&
      pid_namespace.st_ino != kInitialPidNamespace)
    return false;
  const pid_t thread_id = gettid();
  const auto is_readable = [&](std::string_view name) {
    return open_thread_file(thread_id, name).peek() != std::ifstream::traits_type::eof();
  };
  return (read_status_mask(thread_id, "CapEff:") & kCapabilities) == kCapabilities &&
         is_readable("syscall") && is_readable("stack");
}

bool is_thread_hidden(pid_t thread_id) {
  const std::string path = format_thread_path(thread_id, "status");
  return access(path.c_str(), R_OK) != 0 && (errno == ENOENT || errno == EACCES || errno == EPERM);
}

bool is_waiting_for_page(pid_t thread_id) {
  std::string function;
  open_thread_file(thread_id, "wchan") >> function;
  // A kernel that inlines the wait shows the function that locks the page.
  return std::ranges::any_of(
      std::array{"folio_wait_bit", "wait_on_page_bit", "__folio_lock", "__lock_page"},
      [&](const char* prefix) { return function.starts_with(prefix); });
}

bool has_search_capability(pid_t thread_id) { return read_search_capability(thread_id) == true; }

bool lacks_search_capability(pid_t thread_id) { return read_search_capability(thread_id) == false; }

bool may_gain_search_capability(pid_t thread_id) {
  return read_search_capability(thread_id, /*uses_permitted_set=*/true) != false;
}

Task<std::string> read_system_call(pid_t thread_id) {
  for (int inspection_count = 0; inspection_count < kMaximumInspectionCount; ++inspection_count) {
    std::string description(read_system_call_file(thread_id));
    if (is_in_32_bit_call(thread_id, description)) co_return "int80 " + description;
    if (description != "running") co_return description;
    co_await sleep_for(inspection_count * kInspectionDelayIncrement);
  }
  co_return std::string();
}

std::string poll_system_call(pid_t thread_id) {
  const std::string_view description = read_system_call_file(thread_id);
  return std::string(description == "running" ? "" : description);
}

std::string read_kernel_stack(pid_t thread_id) {
  thread_local ThreadFileReader stack_files("stack", does_execve_block_inspection());
  return std::string(stack_files.read_file(thread_id));
}

Task<std::string> read_sleeping_stack(pid_t thread_id) {
  co_await read_system_call(thread_id);
  co_return read_kernel_stack(thread_id);
}

Task<bool> may_follow_symlinks(WorkerPool& pool, pid_t thread_id, dev_t device) {
  return run_blocking(pool, [thread_id, device] {
    constexpr size_t kDeviceIndex = 2;
    constexpr size_t kOptionsIndex = 5;
    const std::string device_field = fmt::format("{}:{}", major(device), minor(device));
    std::ifstream mount_table(format_thread_path(thread_id, "mountinfo"));
    for (std::string line; std::getline(mount_table, line);) {
      const std::vector<std::string> fields = absl::StrSplit(line, ' ');
      if (fields.size() > kOptionsIndex && fields[kDeviceIndex] == device_field &&
          absl::StrContains(fields[kOptionsIndex], ",nosymfollow")) {
        return false;
      }
    }
    return mount_table.is_open();
  });
}

bool is_own_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

Task<std::vector<KilledThread>> select_killed_threads(WorkerPool& pool,
                                                      std::vector<pid_t> thread_ids) {
  return run_blocking(pool, [thread_ids = std::move(thread_ids)] {
    std::vector<KilledThread> threads;
    for (const pid_t thread_id : thread_ids) {
      if (const auto thread = find_fatal_signal(thread_id)) threads.push_back(*thread);
    }
    return threads;
  });
}

Task<> wait_for_thread_progress(WorkerPool& pool, std::vector<pid_t> thread_ids) {
  absl::flat_hash_map<pid_t, Duration> start_cpu_times;
  absl::flat_hash_map<pid_t, std::future<bool>> checks;
  while (!thread_ids.empty()) {
    const auto read_cpu_times = [thread_ids] {
      absl::flat_hash_map<pid_t, std::optional<Duration>> times;
      for (const pid_t thread_id : thread_ids) times[thread_id] = read_runnable_cpu_time(thread_id);
      return times;
    };
    const auto cpu_times = co_await run_blocking(pool, read_cpu_times);
    std::erase_if(thread_ids, [&](pid_t thread_id) {
      const std::optional<Duration> cpu_time = cpu_times.at(thread_id);
      if (!cpu_time || poll_user_mode_check(thread_id, checks[thread_id])) return true;
      const Duration start_time = start_cpu_times.try_emplace(thread_id, *cpu_time).first->second;
      return *cpu_time - start_time >= kProgressCpuTime;
    });
    if (!thread_ids.empty()) co_await sleep_for(kProgressPollInterval);
  }
}

}  // namespace reelfs::fuse
