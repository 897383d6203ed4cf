// The differences between two versions of the cluster map.
#pragma once

#include "base/result.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

struct MapUpdate {
  // MapVersion() if `changes` is a whole map.
  MapVersion base_version;
  // The new map, without the nodes, shards and chunk groups that equal those of the base.
  ClusterMap changes;
  // CRC-32C of the encoded new map. After a forced recovery of the controller shard, two different
  // maps can have one version.
  uint32_t checksum = 0;
};

// `base` is an earlier version of `map`, or ClusterMap().
[[nodiscard]] MapUpdate make_map_update(const ClusterMap& base, const ClusterMap& map);
// Fails with kConflict if `update` was not made from `base`.
Result<ClusterMap> apply_map_update(const ClusterMap& base, MapUpdate update);

}  // namespace reelfs::controller
