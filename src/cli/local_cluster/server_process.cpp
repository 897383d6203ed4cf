#include "cli/local_cluster/server_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <numeric>

#include "cli/local_files.h"
#include "runtime/real/network/tcp_socket.h"

namespace reelfs::cli {
namespace {

std::string read_log_tail(const std::string& path) {
  constexpr size_t kLineCount = 5;
  std::deque<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    // Indented lines are stack frames.
    if (line.starts_with(' ')) continue;
    lines.push_back("\n  " + line);
    if (lines.size() > kLineCount) lines.pop_front();
  }
  return std::accumulate(lines.begin(), lines.end(), std::string());
}

}  // namespace

Result<pid_t> spawn_server(const NodeRecord& node) {
  // The link's target gives the process its name.
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  const std::array<const char*, 5> arguments = {executable.c_str(), "server", "--config",
                                                node.config_file.c_str(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, node.log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, kPublicFileMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  // An inherited pipe would keep the caller's reader waiting for as long as the server runs.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, executable.c_str(), &actions, &attributes,
                                       const_cast<char* const*>(arguments.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0)
    return make_system_error("start a server for", node.config_file, error_number);
  return pid;
}

bool is_server_running(const NodeRecord& node) {
  if (node.pid <= 0) return false;
  // The file is empty for a process that is exiting or is a zombie.
  const Result<std::string> command_line =
      read_whole_file(fmt::format("/proc/{}/cmdline", node.pid));
  return command_line &&
         command_line->ends_with(fmt::format("server{0}--config{0}{1}{0}", '\0', node.config_file));
}

FileDescriptor open_process(pid_t pid) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
}

bool has_process_ended(const FileDescriptor& process) {
  pollfd request{.fd = process.get_value(), .events = POLLIN};
  return request.fd < 0 || poll(&request, 1, 0) == 1;
}

Status check_spawned_server(const NodeRecord& node) {
  if (waitpid(node.pid, nullptr, WNOHANG) == 0) return {};
  return make_error(ErrorCode::kIoError, "the server at {} has exited; {} ends with:{}",
                    node.address, node.log_file, read_log_tail(node.log_file));
}

bool is_accepting_connections(const std::string& address) {
  constexpr int kTimeoutMilliseconds = 100;
  const Result<FileDescriptor> socket = resolve_address(address).and_then(start_connecting);
  if (!socket) return false;
  pollfd request{.fd = socket->get_value(), .events = POLLOUT};
  return poll(&request, 1, kTimeoutMilliseconds) == 1 && get_connect_status(*socket);
}

}  // namespace reelfs::cli
