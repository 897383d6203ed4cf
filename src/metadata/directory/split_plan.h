// The choice of split points and of the shards that receive the new partitions.
#pragma once

#include <vector>

#include "metadata/messages.h"
#include "topology/shard_router.h"

namespace reelfs::metadata {

// Returns up to `count` increasing hashes above `start` that divide `samples` into equal parts. If
// the samples are uniform from `start` to `end`, the points divide that range evenly instead.
[[nodiscard]] std::vector<NameHash> choose_split_points(std::vector<NameHash> samples,
                                                        NameHash start, NameHash end, size_t count);

// Returns up to `count` reachable shards that are not in `used_shards`, spread over the nodes and
// lanes that lead the fewest partitions of the directory.
[[nodiscard]] std::vector<ShardId> choose_split_shards(const ShardRouter& router,
                                                       const std::vector<ShardId>& used_shards,
                                                       size_t count);

}  // namespace reelfs::metadata
