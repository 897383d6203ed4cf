#pragma once

#include <functional>

#include "controller/requests.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

// Returns the last report of a node, or nullptr.
using StatusFinder = std::function<const NodeStatus*(NodeId)>;

// True if a forced recovery has left a replica with `term` and `configuration` without a majority
// of the replicas that the map lists.
[[nodiscard]] bool is_recovered_to_minority(const ShardInfo& shard, Term term,
                                            const raft::Configuration& configuration);

// Assigns map.former_replica_sets. `map` is the successor of `previous`, and has its final version.
void update_former_replica_sets(const ClusterMap& previous, ClusterMap& map,
                                const StatusFinder& find_status);

}  // namespace reelfs::controller
