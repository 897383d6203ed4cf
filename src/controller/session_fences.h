#pragma once

#include <set>

#include "topology/shard_router.h"

namespace reelfs::controller {

// Fences the expired sessions of all home shards on `shards`, and returns those of `shards` that
// have committed all fences. Requires that a committed map has `shards`: a home shard then waits
// for them before it confirms a later expiry. tests/models/two_phase_expiry.py models this.
Task<std::set<ShardId>> copy_session_fences(ShardRouter& router, std::set<ShardId> shards);

}  // namespace reelfs::controller
