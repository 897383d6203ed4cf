#include "fuse/kernel/connection_watchdog.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "base/time.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kDaemonPollInterval = 500ms;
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

// No descriptor becomes ready while one thread of the daemon remains. But its main thread is then a
// zombie, or, after a crash, waits for the core dump.
bool is_daemon_alive(int status_file) {
  std::array<char, kDaemonStatusCapacity> buffer;
  const ssize_t size = pread(status_file, buffer.data(), buffer.size(), 0);
  if (size < 0) return errno != ESRCH;
  const absl::string_view status(buffer.data(), size);
  return !absl::StrContains(status, "\nState:\tZ") &&
         !absl::StrContains(status, "\nCoreDumping:\t1");
}

// Runs in the child of a process with threads, so it must not allocate.
[[noreturn]] void run_watchdog(int abort_file, int status_file) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // Killing the daemon by its name must leave this process running.
  prctl(PR_SET_NAME, "fuse-watchdog");
  // close_range needs Linux 5.9.
  const int last_file = std::max(abort_file, status_file);
  for (int file = 0; file < last_file; ++file) {
    if (file != abort_file && file != status_file) close(file);
  }
  closefrom(last_file + 1);

  while (is_daemon_alive(status_file)) std::this_thread::sleep_for(kDaemonPollInterval);
  _exit(write(abort_file, "1", 1) == 1 ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

Result<std::unique_ptr<ConnectionWatchdog>> ConnectionWatchdog::start_watchdog(dev_t device) {
  ASSIGN_OR_RETURN(const FileDescriptor abort_file, open_abort_file(device));
  const FileDescriptor status_file(open("/proc/self/status", O_RDONLY | O_CLOEXEC));
  if (!status_file.is_open()) return make_system_error("open", "/proc/self/status");
  const pid_t child = fork();
  if (child < 0) return make_system_error("fork", "the watchdog");
  if (child == 0) run_watchdog(abort_file.get_value(), status_file.get_value());
  // Killing the daemon's process group must leave the child running.
  setpgid(child, child);
  return std::unique_ptr<ConnectionWatchdog>(new ConnectionWatchdog(child));
}

ConnectionWatchdog::~ConnectionWatchdog() {
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace reelfs::fuse
