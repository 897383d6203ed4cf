// The stored locks of inodes, and their index by session.
#pragma once

#include <optional>

#include "metadata/lock/lock_list.h"
#include "storage/view.h"

namespace reelfs::metadata::file {

// Exists while an inode's locks are in one row for each session, instead of one row for all.
struct DividedLocksRow {
  // Random, and new after each change.
  uint64_t version = 0;
  uint64_t lock_count = 0;
};

// The row that has a session's locks on an inode.
struct LockRow {
  // Includes those of all other sessions unless `division` is set.
  LockList locks;
  std::optional<DividedLocksRow> division;
};

[[nodiscard]] LockRow load_lock_row(storage::View& view, SessionId session, InodeId inode);
// Stores `row`, in which only the locks of `session` have changed.
void store_lock_row(storage::View& view, SessionId session, InodeId inode, const LockRow& row);
// Moves the locks of a row without `division` to one row for each session.
void divide_lock_row(storage::View& view, InodeId inode, const LockList& locks);
[[nodiscard]] LockList load_all_locks(storage::View& view, InodeId inode);
void erase_all_locks(storage::View& view, InodeId inode);

}  // namespace reelfs::metadata::file
