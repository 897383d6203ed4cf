// Bounds the connections of a node in a large cluster. See journal/performance/large-clusters.md.
#pragma once

#include <vector>

#include "topology/cluster_map.h"

namespace reelfs {

// In a cluster with more nodes, the calls between nodes go through the grid.
inline constexpr size_t kMaximumFullMeshNodeCount = 128;

// The nodes form a square grid, in the order of their ids. A call goes along the sender's row to
// the destination's column, and from there to the destination. A node therefore has about 2 sqrt(n)
// peers, and the calls of all nodes to a hot shard share as many connections.
//
// Returns the relays from `sender` to `destination`, the preferred one first. The others are the
// rest of its column. An entry that is `destination` stands for a direct call.
std::vector<NodeId> list_grid_relays(const ClusterMap& map, NodeId sender, NodeId destination);

}  // namespace reelfs
