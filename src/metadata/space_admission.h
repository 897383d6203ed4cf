#pragma once

#include <cstdint>

#include "metadata/shard_leader.h"

namespace reelfs::metadata {

// Decides on a change that adds entries or data. Fails with kNoSpace unless the cluster has
// `byte_count` bytes available. If only the leader's disk is full, the error is transient, because
// the leadership or the replica is about to move.
Status check_available_space(const ShardLeader& leader, uint64_t byte_count = 1);

}  // namespace reelfs::metadata
