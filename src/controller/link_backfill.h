#pragma once

#include "topology/shard_router.h"

namespace reelfs::controller {

// Returns when every shard has recorded the links from before feature version 4. Requires that
// every shard leader knows that version. The shards store their progress for `recovery_nonce`.
Task<> backfill_link_directories(ShardRouter& router, uint64_t recovery_nonce);

}  // namespace reelfs::controller
