#include "fuse/kernel/supervisor.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "base/time.h"
#include "fuse/kernel_cache/fill_tracker.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

struct SupervisorMemory {
  using Clock = std::chrono::steady_clock;
  static_assert(std::atomic<Clock::time_point>::is_always_lock_free);

  std::atomic<Clock::time_point> last_poll_time = Clock::time_point::min();
  // When the running fill becomes late.
  std::atomic<Clock::time_point> fill_deadline = Clock::time_point::max();
  std::atomic<uint64_t> fill_node = 0;
  std::atomic<bool> is_abort_enabled = false;
};

namespace {

// Without a fill, the process wakes only to show that it runs, and to check the daemon.
constexpr Duration kIdlePollInterval = 250ms;
constexpr Duration kLateFillPollInterval = 2ms;
// A supervisor that has not run for this long is killed, stopped or starved.
constexpr Duration kMaximumSupervisorDelay = kIdlePollInterval + 50ms;
// Reading the status costs twice as much as the rest of a poll.
constexpr uint64_t kPollsPerStatusRead = 2;
constexpr size_t kDaemonStatusCapacity = size_t{16} << 10;

Result<FileDescriptor> open_abort_file(dev_t device) {
  const std::string name = fmt::format("{}/abort", minor(device));
  const std::string path = "/sys/fs/fuse/connections/" + name;
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_open()) return file;
  const int error_number = errno;
  // Root can mount the control file system without attaching it to a directory.
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  fsconfig(context.get_value(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  const FileDescriptor root(fsmount(context.get_value(), FSMOUNT_CLOEXEC, 0));
  file = FileDescriptor(openat(root.get_value(), name.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_open()) return file;
  return make_system_error("open", path, error_number);
}

// The exit pipe is not closed while one thread of the daemon remains. But its main thread is then a
// zombie, or, after a crash, waits for the core dump.
bool is_daemon_alive(int status_file) {
  std::array<char, kDaemonStatusCapacity> buffer;
  const ssize_t size = pread(status_file, buffer.data(), buffer.size(), 0);
  if (size < 0) return errno != ESRCH;
  const absl::string_view status(buffer.data(), size);
  return !absl::StrContains(status, "\nState:\tZ") &&
         !absl::StrContains(status, "\nCoreDumping:\t1");
}

// libfuse would allocate.
void send_attribute_invalidation(int device_descriptor, uint64_t node) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out body;
  } message = {{.len = sizeof(message), .error = FUSE_NOTIFY_INVAL_INODE},
               {.ino = node, .off = -1}};
  std::ignore = write(device_descriptor, &message, sizeof(message));
}

// Each of these needs a capability. Without it, kMaximumSupervisorDelay detects a slow process.
void raise_supervisor_priority() {
  const sched_param parameters{.sched_priority = 1};
  // A cgroup without a real-time budget refuses that.
  if (sched_setscheduler(0, SCHED_FIFO, &parameters) != 0) setpriority(PRIO_PROCESS, 0, PRIO_MIN);
  mlockall(MCL_CURRENT | MCL_ONFAULT);
}

struct SupervisorFiles {
  int device;
  int abort;
  int daemon_status;
  int exit_pipe;
  int fill_timer;
};

// Runs in the child of a process with threads, so it must not allocate.
[[noreturn]] void run_supervisor(SupervisorFiles files, SupervisorMemory& memory,
                                 const FenceProcess& fence_process) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // Killing the daemon by its name must leave this process running.
  prctl(PR_SET_NAME, "fuse-supervisor");
  close_other_descriptors({files.device, files.abort, files.daemon_status, files.exit_pipe,
                           files.fill_timer, fence_process.get_descriptor()});
  raise_supervisor_priority();
  // Loads and locks the pages of that function.
  send_attribute_invalidation(files.device, FUSE_ROOT_ID);

  for (uint64_t poll_index = 0;
       poll_index % kPollsPerStatusRead != 0 || is_daemon_alive(files.daemon_status);
       ++poll_index) {
    const auto now = SupervisorMemory::Clock::now();
    memory.last_poll_time = now;
    const SupervisorMemory::Clock::time_point deadline = memory.fill_deadline;
    const bool is_late = now >= deadline;
    if (is_late) send_attribute_invalidation(files.device, memory.fill_node);
    const Duration interval = is_late ? kLateFillPollInterval
                                      : std::min<Duration>(deadline - now, kIdlePollInterval) + 1ms;
    std::array<pollfd, 2> events = {{{files.exit_pipe}, {files.fill_timer, POLLIN}}};
    poll(events.data(), events.size(), static_cast<int>(interval / 1ms));
    if (events[0].revents != 0) break;
    uint64_t expiry_count = 0;
    if (events[1].revents != 0)
      std::ignore = read(files.fill_timer, &expiry_count, sizeof(expiry_count));
  }
  if (!memory.is_abort_enabled) _exit(EXIT_SUCCESS);
  // A killed fill thread still applies the reply that it has received.
  send_attribute_invalidation(files.device, memory.fill_node);
  fence_process.send_fences(files.device);
  _exit(write(files.abort, "1", 1) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

void Supervisor::start_process(int device_descriptor, dev_t device) {
  if (const Status status = fork_process(device_descriptor, device); !status) {
    spdlog::warn("if this daemon is killed, calls on its mount can block until umount -f: {}",
                 describe_error(status.error()));
  }
}

void Supervisor::set_abort_enabled(bool is_enabled) {
  if (memory_ != nullptr) memory_->is_abort_enabled = is_enabled;
}

Status Supervisor::fork_process(int device_descriptor, dev_t device) {
  ASSIGN_OR_RETURN(const FileDescriptor abort_file, open_abort_file(device));
  const FileDescriptor status_file(open("/proc/self/status", O_RDONLY | O_CLOEXEC));
  if (!status_file.is_open()) return make_system_error("open", "/proc/self/status");
  std::array<int, 2> pipe_ends = {};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error("create", "a pipe");
  const FileDescriptor read_end(pipe_ends[0]);
  exit_pipe_ = FileDescriptor(pipe_ends[1]);
  fill_timer_ = FileDescriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!fill_timer_.is_open()) return make_system_error("create", "a timer");
  void* const address = mmap(nullptr, sizeof(SupervisorMemory), PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return make_system_error("map", "the supervisor's memory");
  memory_ = std::construct_at(static_cast<SupervisorMemory*>(address));
  RETURN_IF_ERROR(fence_process_.prepare_process(options_));
  const pid_t child = fork();
  if (child < 0) return make_system_error("fork", "the supervisor");
  if (child == 0)
    run_supervisor({device_descriptor, abort_file.get_value(), status_file.get_value(),
                    read_end.get_value(), fill_timer_.get_value()},
                   *memory_, fence_process_);
  // Killing the daemon's process group must leave the child running.
  setpgid(child, child);
  process_id_ = child;
  client_.set_fence_table(&fence_process_.get_table());
  return {};
}

Supervisor::~Supervisor() {
  client_.set_fence_table(nullptr);
  if (process_id_ != 0) {
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }
  if (memory_ != nullptr) munmap(memory_, sizeof(SupervisorMemory));
}

bool Supervisor::permits_attribute_timeouts() {
  const auto now = SupervisorMemory::Clock::now();
  return memory_ != nullptr && memory_->last_poll_time.load() > now - kMaximumSupervisorDelay &&
         suspend_guard_.permits_attribute_timeouts();
}

void Supervisor::begin_fill(KernelNodeId node) {
  memory_->fill_node = node.value;
  const auto deadline = SupervisorMemory::Clock::now() + FillTracker::kMaximumFillDuration;
  memory_->fill_deadline = deadline;
  // The process reads that deadline after an expiry that is still to come.
  if (SupervisorMemory::Clock::now() < fill_timer_expiry_) return;
  fill_timer_expiry_ = deadline;
  const Duration time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
  timerfd_settime(fill_timer_.get_value(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void Supervisor::end_fill() {
  if (memory_ != nullptr) memory_->fill_deadline = SupervisorMemory::Clock::time_point::max();
}

}  // namespace reelfs::fuse
