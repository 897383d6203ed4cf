#include "fuse/daemon.h"

#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

#include "base/codec.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {
namespace {

void send_status(FileDescriptor pipe, const Status& status) {
  const std::string message = encode_value(status);
  // After a failed write the parent sees the end of the pipe, and reports that.
  std::ignore = write(pipe.get_value(), message.data(), message.size());
}

Status receive_status(const FileDescriptor& pipe) {
  std::string message;
  std::array<char, PIPE_BUF> buffer{};
  for (ssize_t size = 0; (size = read(pipe.get_value(), buffer.data(), buffer.size())) != 0;) {
    if (size < 0 && errno != EINTR) return make_system_error("read", "the status of the daemon");
    if (size > 0) message.append(buffer.data(), size);
  }
  Result<Status> status = decode_value<Status>(message);
  if (!status) return make_error(ErrorCode::kIoError, "the daemon exited before it was ready");
  return std::move(*status);
}

// Releases the caller's working directory, terminal and output pipes. Until the mount exists,
// autofs admits only the caller's process group to the mount point.
void detach_from_caller() {
  setsid();
  std::ignore = chdir("/");
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device.is_open()) return;
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.get_value(), descriptor);
  }
}

[[noreturn]] void run_daemon(const DaemonFunction& function, FileDescriptor pipe) {
  add_syslog_sink();
  const Status status = function([&pipe] {
    detach_from_caller();
    send_status(std::move(pipe), Status());
  });
  if (pipe.is_open()) {
    send_status(std::move(pipe), status);
  } else if (!status) {
    spdlog::error("{}", describe_error(status.error()));
  }
  _exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

void add_syslog_sink() {
  // LOG_NDELAY opens the socket now, so that a shortage of descriptors can be logged too.
  spdlog::default_logger()->sinks().push_back(std::make_shared<spdlog::sinks::syslog_sink_mt>(
      "reelfs", LOG_PID | LOG_NDELAY, LOG_DAEMON, /*enable_formatting=*/false));
}

Status start_daemon(const DaemonFunction& function) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error("create", "a pipe");
  FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  std::ignore = std::fflush(nullptr);
  const pid_t child = fork();
  if (child < 0) return make_system_error("fork", "the daemon");
  if (child == 0) {
    read_end = FileDescriptor();
    // They can hold the caller's locks and pipes, and keep other mounts busy.
    close_other_descriptors({STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO, write_end.get_value()});
    run_daemon(function, std::move(write_end));
  }
  write_end = FileDescriptor();
  Status status = receive_status(read_end);
  if (!status) waitpid(child, nullptr, 0);
  return status;
}

}  // namespace reelfs::fuse
