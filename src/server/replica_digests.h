#pragma once

#include <vector>

#include "raft/types.h"
#include "storage/shard_image.h"
#include "topology/shard_router.h"

namespace reelfs::server {

struct ReplicaDigest {
  raft::Member voter;
  // A snapshot, a restart or a move can supersede a digest.
  Result<storage::RowDigest> digest;
};

// Makes every voter of `shard` compute a digest of its rows at one log index.
Task<Result<std::vector<ReplicaDigest>>> fetch_replica_digests(ShardRouter& router, ShardId shard);

}  // namespace reelfs::server
