// The stored locks of inodes, and their index by session.
#pragma once

#include "metadata/lock/lock_list.h"
#include "storage/view.h"

namespace reelfs::metadata::file {

[[nodiscard]] LockList load_locks(storage::View& view, InodeId inode);
// Stores `locks`, in which only those of `session` have changed.
void store_locks(storage::View& view, SessionId session, InodeId inode, const LockList& locks);
// The caller notifies the inode's LockSignal after the step.
void release_session_locks(storage::View& view, SessionId session, InodeId inode);
void erase_all_locks(storage::View& view, InodeId inode);

}  // namespace reelfs::metadata::file
