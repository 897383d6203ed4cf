#include "fuse/mount_point.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "fuse/kernel/kernel_connection.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/wait_until.h"

namespace reelfs::fuse {
namespace {

constexpr Duration kMountPointCallTimeout = 5s;

// Returns the result of `function` in a child process, or false after kMountPointCallTimeout.
bool run_in_child_process(const std::function<bool()>& function) {
  const pid_t child = fork();
  if (child < 0) return false;
  if (child == 0) _exit(function() ? EXIT_SUCCESS : EXIT_FAILURE);
  int status = -1;
  if (!wait_until([&] { return waitpid(child, &status, WNOHANG) != 0; }, kMountPointCallTimeout))
    kill(child, SIGKILL);
  return status == 0;
}

bool is_reelfs_mount_point(const std::filesystem::path& path) {
  const std::optional<dev_t> device = find_device_number(AT_FDCWD, path);
  if (!device || device == find_device_number(AT_FDCWD, path.parent_path())) return false;
  return absl::StrContains(find_mount_table_line(*device).value_or(""), " - fuse.reelfs ");
}

// A live daemon does not answer while it is stopped, or while its cluster is unreachable.
bool has_daemon_ended(const std::filesystem::path& path) {
  return run_in_child_process([&] {
    // A blocked child must not keep the caller's output pipes open.
    closefrom(0);
    struct statfs usage = {};
    return statfs(path.c_str(), &usage) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
  });
}

}  // namespace

bool detach_mount(const std::string& path) {
  return umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0 || run_in_child_process([&] {
           return execlp("fusermount3", "fusermount3", "-u", "-z", "--", path.c_str(), nullptr) ==
                  0;
         });
}

std::optional<std::string> find_mount_table_line(dev_t device) {
  const std::string device_field = fmt::format(" {}:{} /", major(device), minor(device));
  std::ifstream mount_table("/proc/self/mountinfo");
  for (std::string line; std::getline(mount_table, line);) {
    if (absl::StrContains(line, device_field)) return line;
  }
  return std::nullopt;
}

Result<std::string> prepare_mount_point(const std::string& mount_point) {
  // With a final slash or dot, the resolution would need an answer of the daemon.
  std::string trimmed_path = mount_point;
  while (trimmed_path.size() > 1 && (trimmed_path.ends_with('/') || trimmed_path.ends_with("/.")))
    trimmed_path.pop_back();
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(trimmed_path, error);
  if (error) return make_system_error("use the mount point", mount_point, error.value());
  while (is_reelfs_mount_point(path)) {
    if (!has_daemon_ended(path)) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "reelfs is already mounted at {}; unmount it first, with 'umount -l' if it is busy",
          mount_point);
    }
    if (!detach_mount(path)) {
      return make_error(
          ErrorCode::kNotPermitted,
          "the daemon of the mount at {} has ended; detach it as root with 'umount -l'",
          mount_point);
    }
    spdlog::warn("detached the mount at {}, whose daemon had ended", mount_point);
  }
  if (!std::filesystem::is_directory(path, error)) {
    return make_system_error("use the mount point", mount_point, error ? error.value() : ENOTDIR);
  }
  return path.string();
}

}  // namespace reelfs::fuse
