// Translation between the values of FUSE and those of the protocol.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "base/result.h"
#include "client/file/open_file.h"
#include "protocol/inode_operations.h"
#include "protocol/lock_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::fuse {

struct KernelNode;

// Returns the S_IFMT bits of `type`.
[[nodiscard]] mode_t convert_to_mode(FileType type);
Result<FileType> convert_to_file_type(mode_t mode);
[[nodiscard]] struct stat convert_to_stat(const Attributes& attributes);
// For a reply about `node`. Partial times are replaced if they are older than those that the kernel
// has cached, because a concurrent stat can read them between its check and its copy.
[[nodiscard]] struct stat convert_node_attributes(const KernelNode& node,
                                                  const Attributes& attributes);
[[nodiscard]] struct statvfs convert_to_statvfs(const FileSystemUsage& usage);
// `field_mask` holds FUSE_SET_ATTR_* bits. The credentials and the inode are left empty.
[[nodiscard]] SetAttributesRequest convert_to_changes(const struct stat& values, int field_mask);
[[nodiscard]] client::OpenOptions convert_to_open_options(int open_flags);
Result<RenameMode> convert_to_rename_mode(unsigned rename_flags);
// The identity, credentials, inode and token are left empty.
Result<AllocateRequest> convert_to_allocation(int fallocate_mode, off_t offset, off_t length);
[[nodiscard]] FileLock convert_to_byte_range_lock(const struct flock& lock, LockOwnerId owner);
// `operation` is the argument of flock(2).
[[nodiscard]] FileLock convert_to_flock_lock(int operation, LockOwnerId owner, pid_t process_id);
[[nodiscard]] struct flock convert_to_posix_lock(const FileLock& lock);

}  // namespace reelfs::fuse
