// Turns the nodes of a machine that ran one process per disk into one node with data disks. No
// chunk is copied: the data directory of each becomes a data disk, with its chunk groups.
#pragma once

#include "base/result.h"
#include "controller/placement/observation.h"

namespace reelfs::controller {

// The id that the data directory of `node` has as a data disk of another node. If `node` itself
// adopts it, `directory_version` is the version of the map in that directory.
[[nodiscard]] DiskId make_adopted_disk_id(ClusterId cluster, NodeId node,
                                          MapVersion directory_version = {});

// See MergeNodeRequest. Both can be repeated.
Status prepare_node_merge(ClusterMap& map, const Observation& observation, NodeId node,
                          NodeId target);
Status finish_node_merge(ClusterMap& map, const Observation& observation, NodeId node,
                         NodeId target);

// True from the first merge until no machine has several nodes. The disks then have their chunks in
// different storage classes, so rebalancing each class would move most of the data in vain.
[[nodiscard]] bool is_merge_unfinished(const ClusterMap& map);

// Registers each reported data disk that was the data directory of the same node, and passes the
// chunk groups of the metadata disk to it.
void register_former_data_directories(ClusterMap& map, const Observation& observation);

}  // namespace reelfs::controller
