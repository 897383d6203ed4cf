#include "fuse/kernel/conversions.h"

#include <fuse_lowlevel.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "fuse/nodes/node_table.h"
#include "protocol/permissions.h"

namespace reelfs::fuse {
namespace {

// Indexed by FileType.
constexpr std::array<mode_t, 7> kTypeModes = {S_IFREG,  S_IFDIR, S_IFLNK, S_IFIFO,
                                              S_IFSOCK, S_IFCHR, S_IFBLK};
// Programs size their buffers by st_blksize. More would make a read of a header expensive.
constexpr blksize_t kPreferredIoSize = 128 << 10;
constexpr uint64_t kStatBlockSize = 512;
constexpr uint64_t kStatvfsBlockSize = 4096;
// Inodes are not preallocated, so statvfs reports a constant number of free ones.
constexpr uint64_t kReportedFreeInodeCount = uint64_t{1} << 40;
// The kernel's __FMODE_EXEC, which marks the open that execve makes.
constexpr int kOpenForExecution = 040;

TimeUpdate convert_to_time_update(timespec time, bool uses_current_time) {
  return uses_current_time ? TimeUpdate() : TimeUpdate{convert_to_file_time(time)};
}

}  // namespace

mode_t convert_to_mode(FileType type) {
  const auto index = static_cast<size_t>(type);
  return index < kTypeModes.size() ? kTypeModes[index] : 0;
}

Result<FileType> convert_to_file_type(mode_t mode) {
  const auto* position = std::ranges::find(kTypeModes, mode & S_IFMT);
  if (position == kTypeModes.end()) return make_error(ErrorCode::kInvalidArgument);
  return static_cast<FileType>(position - kTypeModes.begin());
}

struct stat convert_to_stat(const Attributes& attributes) {
  struct stat result = {};
  result.st_ino = attributes.inode.value;
  result.st_mode = convert_to_mode(attributes.type) | attributes.mode;
  result.st_nlink = attributes.link_count;
  result.st_uid = attributes.user.value;
  result.st_gid = attributes.group.value;
  result.st_rdev = attributes.device_number;
  result.st_size = static_cast<off_t>(attributes.size);
  result.st_blksize = kPreferredIoSize;
  result.st_blocks =
      static_cast<blkcnt_t>((attributes.allocated_bytes + kStatBlockSize - 1) / kStatBlockSize);
  result.st_atim = convert_to_timespec(attributes.access_time);
  result.st_mtim = convert_to_timespec(attributes.modification_time);
  result.st_ctim = convert_to_timespec(attributes.change_time);
  return result;
}

struct stat convert_node_attributes(const KernelNode& node, const Attributes& attributes) {
  const Attributes* filled = node.directory ? node.directory->filled_attributes.get() : nullptr;
  if (filled == nullptr || !attributes.has_partial_times || attributes.link_count == 0 ||
      attributes.change_time > filled->change_time) {
    return convert_to_stat(attributes);
  }
  Attributes merged = *filled;
  set_permissions(merged, get_permissions(attributes));
  return convert_to_stat(merged);
}

struct statvfs convert_to_statvfs(const FileSystemUsage& usage) {
  struct statvfs result = {};
  result.f_bsize = result.f_frsize = kStatvfsBlockSize;
  result.f_blocks = usage.total_bytes / kStatvfsBlockSize;
  result.f_bfree = result.f_bavail = usage.available_bytes / kStatvfsBlockSize;
  result.f_ffree = result.f_favail = usage.free_inode_count.value_or(kReportedFreeInodeCount);
  result.f_files = usage.inode_count + result.f_ffree;
  result.f_namemax = kMaximumNameLength;
  return result;
}

SetAttributesRequest convert_to_changes(const struct stat& values, int field_mask) {
  const auto has_field = [field_mask](int field) { return (field_mask & field) != 0; };
  SetAttributesRequest request;
  if (has_field(FUSE_SET_ATTR_MODE)) request.mode = values.st_mode & kModeMask;
  if (has_field(FUSE_SET_ATTR_UID)) request.user = UserId(values.st_uid);
  if (has_field(FUSE_SET_ATTR_GID)) request.group = GroupId(values.st_gid);
  if (has_field(FUSE_SET_ATTR_SIZE)) request.size = values.st_size;
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    request.access_time =
        convert_to_time_update(values.st_atim, has_field(FUSE_SET_ATTR_ATIME_NOW));
  }
  // A truncation sets the modification time by itself, under the permission check of a write.
  const bool is_time_implied = request.size && has_field(FUSE_SET_ATTR_MTIME_NOW);
  if (has_field(FUSE_SET_ATTR_MTIME) && !is_time_implied) {
    request.modification_time =
        convert_to_time_update(values.st_mtim, has_field(FUSE_SET_ATTR_MTIME_NOW));
  }
  return request;
}

client::OpenOptions convert_to_open_options(int open_flags) {
  const int access_mode = open_flags & O_ACCMODE;
  uint8_t access_mask =
      (access_mode != O_WRONLY ? kAccessRead : 0) | (access_mode != O_RDONLY ? kAccessWrite : 0);
  if ((open_flags & kOpenForExecution) != 0) access_mask = kAccessExecute;
  return {.access_mask = access_mask,
          .truncates = (open_flags & O_TRUNC) != 0,
          .is_synchronous = (open_flags & O_DSYNC) != 0,
          .is_direct = (open_flags & O_DIRECT) != 0};
}

Result<RenameMode> convert_to_rename_mode(unsigned rename_flags) {
  if (rename_flags == 0) return RenameMode::kReplace;
  if (rename_flags == RENAME_NOREPLACE) return RenameMode::kNoReplace;
  if (rename_flags == RENAME_EXCHANGE) return RenameMode::kExchange;
  return make_error(ErrorCode::kInvalidArgument);
}

Result<AllocateRequest> convert_to_allocation(int fallocate_mode, off_t offset, off_t length) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((fallocate_mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    return make_error(ErrorCode::kNotSupported);
  }
  return AllocateRequest{.offset = static_cast<uint64_t>(offset),
                         .length = static_cast<uint64_t>(length),
                         .keeps_size = (fallocate_mode & FALLOC_FL_KEEP_SIZE) != 0,
                         .zeroes_range = (fallocate_mode & kZeroingModes) != 0};
}

FileLock convert_to_byte_range_lock(const struct flock& lock, LockOwnerId owner) {
  FileLock result{.owner = owner,
                  .first_byte = static_cast<uint64_t>(lock.l_start),
                  .process_id = static_cast<uint32_t>(lock.l_pid)};
  if (lock.l_type == F_RDLCK) result.type = LockType::kShared;
  if (lock.l_type == F_WRLCK) result.type = LockType::kExclusive;
  if (lock.l_len > 0) result.last_byte = result.first_byte + lock.l_len - 1;
  return result;
}

FileLock convert_to_flock_lock(int operation, LockOwnerId owner, pid_t process_id) {
  FileLock result{.owner = owner,
                  .family = LockFamily::kFlock,
                  .process_id = static_cast<uint32_t>(process_id)};
  if ((operation & LOCK_SH) != 0) result.type = LockType::kShared;
  if ((operation & LOCK_EX) != 0) result.type = LockType::kExclusive;
  return result;
}

struct flock convert_to_posix_lock(const FileLock& lock) {
  struct flock result = {};
  result.l_type = F_UNLCK;
  if (lock.type == LockType::kShared) result.l_type = F_RDLCK;
  if (lock.type == LockType::kExclusive) result.l_type = F_WRLCK;
  result.l_whence = SEEK_SET;
  result.l_start = static_cast<off_t>(std::min(lock.first_byte, kMaximumFileSize));
  if (lock.last_byte < kMaximumFileSize) {
    result.l_len = static_cast<off_t>(lock.last_byte - lock.first_byte + 1);
  }
  result.l_pid = static_cast<pid_t>(lock.get_reported_process_id());
  return result;
}

}  // namespace reelfs::fuse
