#pragma once

#include <optional>
#include <vector>

#include "topology/quota.h"
#include "topology/shard_router.h"

namespace reelfs::metadata::usage {

// Fails with kStaleInode if `directory` was removed.
Task<Result<TreeUsage>> read_tree_usage(ShardRouter& router, InodeId directory,
                                        Duration timeout = kDefaultShardTimeout);
// Returns the result of read_tree_usage for each of `quotas`, with one request per shard.
Task<std::vector<Result<TreeUsage>>> read_quota_usage(ShardRouter& router,
                                                      std::vector<Quota> quotas,
                                                      Duration timeout = kDefaultShardTimeout);

}  // namespace reelfs::metadata::usage
