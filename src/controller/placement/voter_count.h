#pragma once

#include "topology/cluster_map.h"

namespace reelfs::controller {

// Returns how many voters each shard should have on the active nodes of `map`. That is five instead
// of a replica_count of three if five machines can hold them, and no rack needs a majority of five
// where none needs a majority of three.
[[nodiscard]] size_t choose_voter_count(const ClusterMap& map);

}  // namespace reelfs::controller
