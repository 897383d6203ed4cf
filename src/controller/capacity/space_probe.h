#pragma once

#include "topology/shard_router.h"

namespace reelfs::controller {

// Implements ConfirmFullClusterRequest.
Task<Result<bool>> confirm_full_cluster(ShardRouter& router);

}  // namespace reelfs::controller
