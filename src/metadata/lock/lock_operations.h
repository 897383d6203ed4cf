// The shard's side of advisory locks.
#pragma once

#include "base/result.h"
#include "metadata/lock/lock_list.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

Task<Result<std::optional<FileLock>>> set_lock(ShardLeader& leader, SetLockRequest request);
Task<Result<std::optional<FileLock>>> test_lock(ShardLeader& leader, TestLockRequest request);

}  // namespace reelfs::metadata::file
