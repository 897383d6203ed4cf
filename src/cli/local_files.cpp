#include "cli/local_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>

#include "runtime/real/posix_disk.h"
#include "runtime/real/wait_until.h"
#include "runtime/replace_file.h"

namespace reelfs::cli {
namespace {

constexpr size_t kMaximumWholeFileSize = size_t{64} << 20;

}  // namespace

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_system_error("open", path.native());
  std::string content;
  std::array<char, 16384> buffer{};
  while (content.size() <= kMaximumWholeFileSize) {
    const ssize_t size = read(file.get_value(), buffer.data(), buffer.size());
    if (size < 0) return make_system_error("read", path.native());
    if (size == 0) return content;
    content.append(buffer.data(), size);
  }
  return make_system_error("read", path.native(), EFBIG);
}

Status write_whole_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  PosixDisk disk(std::filesystem::absolute(path).parent_path());
  const std::string temporary_name = path.filename().native() + ".tmp";
  // The mode is set before a secret is written.
  RETURN_IF_ERROR(disk.open_file(temporary_name, OpenMode::kCreateIfMissing));
  if (chmod((path.native() + ".tmp").c_str(), mode) < 0) {
    return make_system_error("set the mode of", path.native());
  }
  RETURN_IF_ERROR(replace_file(disk, path.filename(), temporary_name, content));
  return disk.sync_directory("");
}

Status append_to_file(const std::filesystem::path& path, std::string_view content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_DSYNC | O_CLOEXEC));
  if (!file.is_open()) return make_system_error("open", path.native());
  const ssize_t size = write(file.get_value(), content.data(), content.size());
  if (size == std::ssize(content)) return {};
  return make_system_error("append to", path.native(), size < 0 ? errno : ENOSPC);
}

Status ensure_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return make_system_error("create directory", path.native(), error.value());
  return {};
}

Status ensure_private_directory(const std::filesystem::path& path) {
  struct stat attributes{};
  if ((mkdir(path.c_str(), S_IRWXU) < 0 && errno != EEXIST) ||
      lstat(path.c_str(), &attributes) < 0) {
    return make_system_error("create directory", path.native());
  }
  if (!S_ISDIR(attributes.st_mode) || attributes.st_uid != geteuid() ||
      (attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::kAccessDenied,
                      "{} must be a directory that only user {} can write", path.native(),
                      geteuid());
  }
  return {};
}

bool does_path_exist(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

std::string normalize_path(const std::filesystem::path& path) {
  return (std::filesystem::absolute(path) / "").lexically_normal().parent_path();
}

Status remove_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return make_system_error("remove", path.native(), error.value());
  return {};
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& path, Duration timeout) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_system_error("open directory", path.native());
  int error_number = 0;
  const auto attempt_lock = [&] {
    error_number = flock(directory.get_value(), LOCK_EX | LOCK_NB) == 0 ? 0 : errno;
    return error_number != EWOULDBLOCK;
  };
  if (!wait_until(attempt_lock, timeout)) {
    return make_error(ErrorCode::kLockConflict, "{} is in use by another reelfs process",
                      path.native());
  }
  if (error_number != 0) return make_system_error("lock", path.native(), error_number);
  return directory;
}

}  // namespace reelfs::cli
