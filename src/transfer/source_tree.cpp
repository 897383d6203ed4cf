#include "transfer/source_tree.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <memory>

#include "protocol/inode_operations.h"
#include "transfer/source_acls.h"

namespace reelfs::transfer {
namespace {

constexpr uint64_t kStatusBlockSize = 512;
// The label follows the policy of each client.
constexpr std::string_view kSelinuxLabelName = "security.selinux";

FileType convert_file_type(mode_t mode) {
  if (S_ISREG(mode)) return FileType::kRegular;
  if (S_ISDIR(mode)) return FileType::kDirectory;
  if (S_ISLNK(mode)) return FileType::kSymlink;
  if (S_ISFIFO(mode)) return FileType::kFifo;
  if (S_ISSOCK(mode)) return FileType::kSocket;
  return S_ISCHR(mode) ? FileType::kCharacterDevice : FileType::kBlockDevice;
}

Status read_extended_attributes(const std::string& path, SourceInode& inode) {
  std::array<char, XATTR_LIST_MAX> list;
  const ssize_t list_size = ::listxattr(path.c_str(), list.data(), list.size());
  if (list_size < 0 && errno == EOPNOTSUPP) return {};
  if (list_size < 0) return make_system_error("list", "its extended attributes");
  const std::vector<std::string> names = absl::StrSplit(
      std::string(list.data(), static_cast<size_t>(list_size)), '\0', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (name == kSelinuxLabelName) continue;
    const ssize_t size = ::getxattr(path.c_str(), name.c_str(), list.data(), list.size());
    if (size < 0 && errno == ENODATA) continue;
    if (size < 0) return make_system_error("read the attribute", name);
    const std::string_view value(list.data(), static_cast<size_t>(size));
    if (name.starts_with(kUserAttributePrefix)) {
      inode.extended_attributes.emplace(name, value);
    } else if (!is_acl_attribute(name)) {
      inode.omissions.push_back(fmt::format("the copy lacks the attribute {}", name));
    } else if (const Status status = apply_acl(name, value, inode.type, inode.permissions);
               !status) {
      inode.permissions.acls = {};
      inode.permissions.mode &= ~(S_IRWXG | S_IRWXO);
      inode.omissions.push_back(fmt::format("only the owner may use the copy, because of {}: {}",
                                            name, describe_error(status.error())));
    }
  }
  return {};
}

// Returns at most `length` bytes.
Result<std::string> read_bytes(const SourceInode& file, uint64_t offset, uint64_t length) {
  const auto file_size = static_cast<uint64_t>(file.status.st_size);
  std::string bytes(std::min({length, file_size - std::min(offset, file_size),
                              static_cast<uint64_t>(kMaximumTransferSize)}),
                    '\0');
  for (size_t size = 0; size < bytes.size();) {
    const ssize_t count = ::pread(file.descriptor.get_value(), bytes.data() + size,
                                  bytes.size() - size, static_cast<off_t>(offset + size));
    if (count < 0) return make_system_error("read", "the source");
    if (count == 0) return make_error(ErrorCode::kIoError, "the source is shorter than its size");
    size += static_cast<size_t>(count);
  }
  return bytes;
}

Result<struct statx> read_current_status(const SourceInode& inode) {
  struct statx status{};
  if (::statx(inode.descriptor.get_value(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
              STATX_BASIC_STATS, &status) != 0)
    return make_system_error("inspect", "the source");
  return status;
}

}  // namespace

Result<SourceInode> open_source_inode(int directory, const std::string& name) {
  // O_PATH does not open a device, or wait for the writer of a FIFO.
  const FileDescriptor handle(::openat(directory, name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  SourceInode inode;
  if (!handle.is_open() || ::fstat(handle.get_value(), &inode.status) != 0)
    return make_system_error("open", "the source");
  inode.type = convert_file_type(inode.status.st_mode);
  const std::string path = fmt::format("/proc/self/fd/{}", handle.get_value());
  if (inode.type == FileType::kRegular || inode.type == FileType::kDirectory) {
    inode.descriptor = FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    // Only the open revalidates the attributes that NFS has cached.
    if (!inode.descriptor.is_open() || ::fstat(inode.descriptor.get_value(), &inode.status) != 0)
      return make_system_error("open", "the source");
  }
  inode.permissions = {.mode = static_cast<uint16_t>(inode.status.st_mode & ALLPERMS),
                       .user = UserId{inode.status.st_uid},
                       .group = GroupId{inode.status.st_gid}};
  if (inode.type == FileType::kSymlink) {
    std::array<char, PATH_MAX> target;
    const ssize_t size = ::readlinkat(handle.get_value(), "", target.data(), target.size());
    if (size < 0) return make_system_error("read", "the symbolic link");
    inode.symlink_target.assign(target.data(), static_cast<size_t>(size));
    return inode;
  }
  RETURN_IF_ERROR(read_extended_attributes(path, inode));
  return inode;
}

Result<std::vector<SourceName>> list_source_directory(const SourceInode& directory) {
  const int descriptor = directory.descriptor.get_value();
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::fdopendir(::dup(descriptor)), ::closedir);
  if (!stream) return make_system_error("list", "the source");
  std::vector<SourceName> names;
  while (true) {
    errno = 0;
    const dirent* entry = ::readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): own stream
    if (entry == nullptr && errno != 0) return make_system_error("list", "the source");
    if (entry == nullptr) return names;
    const std::string name = entry->d_name;
    if (name == "." || name == "..") continue;
    struct stat status{};
    const bool is_directory =
        entry->d_type == DT_DIR ||
        (entry->d_type == DT_UNKNOWN &&
         ::fstatat(descriptor, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         S_ISDIR(status.st_mode));
    names.push_back({name, entry->d_ino, is_directory});
  }
}

Result<SourceData> read_source_data(const SourceInode& file, uint64_t offset) {
  auto start = static_cast<off_t>(offset);
  off_t end = file.status.st_size;
  if (start >= end) return SourceData{offset};
  // A seek is a round trip on NFS.
  if (static_cast<uint64_t>(file.status.st_blocks) * kStatusBlockSize <
      static_cast<uint64_t>(end)) {
    start = ::lseek(file.descriptor.get_value(), start, SEEK_DATA);
    if (start < 0 && errno == ENXIO) return SourceData{offset};
    if (start >= 0) end = ::lseek(file.descriptor.get_value(), start, SEEK_HOLE);
    if (start < 0 || end < 0) return make_system_error("seek in", "the source");
  }
  offset = static_cast<uint64_t>(start);
  ASSIGN_OR_RETURN(std::string bytes, read_bytes(file, offset, static_cast<uint64_t>(end - start)));
  return SourceData{offset, std::move(bytes)};
}

Status check_source_unchanged(const SourceInode& file) {
  ASSIGN_OR_RETURN(const struct statx status, read_current_status(file));
  const auto is_equal = [](statx_timestamp left, timespec right) {
    return left.tv_sec == right.tv_sec && std::cmp_equal(left.tv_nsec, right.tv_nsec);
  };
  if (std::cmp_equal(status.stx_size, file.status.st_size) &&
      is_equal(status.stx_mtime, file.status.st_mtim) &&
      is_equal(status.stx_ctime, file.status.st_ctim))
    return {};
  return make_error(ErrorCode::kIoError, "the source changed while it was read");
}

Result<FileTime> read_change_time(const SourceInode& inode) {
  ASSIGN_OR_RETURN(const struct statx status, read_current_status(inode));
  return convert_to_file_time(timespec{status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec});
}

}  // namespace reelfs::transfer
