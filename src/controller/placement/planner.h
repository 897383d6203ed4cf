// The controller's decisions, as functions without I/O.
#pragma once

#include "base/result.h"
#include "controller/options.h"
#include "controller/placement/observation.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

// Changes `map` by one step toward full redundancy and even load: marks nodes dead or returned,
// finishes and starts moves, adds shards and chunk groups, and chooses preferred leaders. `round`
// counts the calls. Does not change map.version.
void plan_map_changes(ClusterMap& map, const Observation& observation,
                      const ControllerOptions& options, uint64_t round);

// Returns the id of the node with `address`, which is added to `map` if necessary.
Result<NodeId> add_node(ClusterMap& map, const std::string& address,
                        const std::string& failure_domain);
// Applies an administrator's SetNodeStateRequest.
Status set_node_state(ClusterMap& map, const Observation& observation, NodeId node, NodeState state,
                      bool accepts_data_loss = false);

}  // namespace reelfs::controller
