// The advisory locks of one inode. No I/O.
#pragma once

#include <optional>
#include <vector>

#include "protocol/lock_operations.h"

namespace reelfs::metadata::file {

// The locks of one owner and family are disjoint, and adjacent ones differ in type.
using LockList = std::vector<FileLock>;

[[nodiscard]] bool is_nfs_lock(const FileLock& lock);
[[nodiscard]] bool do_locks_conflict(const FileLock& held, const FileLock& lock);
[[nodiscard]] std::optional<FileLock> find_conflicting_lock(const LockList& locks,
                                                            const FileLock& lock);
// Replaces the owner's locks in the range of `lock`, splitting and merging as needed. Returns
// the strongest type that this has released or downgraded, or kUnlock.
LockType apply_lock(LockList& locks, FileLock lock);

}  // namespace reelfs::metadata::file
