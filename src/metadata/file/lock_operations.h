// The shard's side of advisory locks.
#pragma once

#include "metadata/file/lock_list.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

Task<Result<std::optional<FileLock>>> set_lock(ShardLeader& leader, SetLockRequest request);
Task<Result<std::optional<FileLock>>> test_lock(ShardLeader& leader, TestLockRequest request);

[[nodiscard]] LockList load_locks(storage::View& view, InodeId inode);
// The caller notifies the inode's LockSignal after the step.
void release_session_locks(storage::View& view, SessionId session, InodeId inode);
void erase_all_locks(storage::View& view, InodeId inode);

}  // namespace reelfs::metadata::file
