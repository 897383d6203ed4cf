// The operations with which an administrator changes or repairs a cluster.
#pragma once

#include <string>
#include <vector>

#include "admin/status.h"

namespace reelfs::admin {

// Adds a node and returns its id, once the connection's map has it. The node then starts on an
// empty data directory.
Task<Result<NodeId>> add_node(ClusterConnection& connection, std::string address,
                              std::string failure_domain);
// See controller::SetNodeStateRequest.
Task<Status> set_node_state(ClusterConnection& connection, NodeId node, NodeState state,
                            bool accepts_data_loss = false);
// See controller::SetDiskStateRequest.
Task<Status> set_disk_state(ClusterConnection& connection, StorageTarget target, NodeState state,
                            bool accepts_data_loss = false);
// Takes the next step to merge the nodes whose data directories are data disks of `target` into it.
// Fails with kNotEmpty, which names what it waits for, until all of those disks serve.
Task<Status> advance_merge(ClusterConnection& connection, NodeId target);

// Returns once the revocation is committed. Each node applies it when it receives the new map.
Task<Status> revoke_credential(ClusterConnection& connection, Revocation revocation);

// Fails, naming the reason, if without `nodes` some shard would lack a majority of current
// replicas, some chunk group a majority of complete copies, or some encoded group a spare fragment.
Status check_safe_to_stop(const ClusterStatus& status, const std::set<NodeId>& nodes);
inline Status check_safe_to_stop(const ClusterStatus& status, NodeId node) {
  return check_safe_to_stop(status, std::set{node});
}
// The same for one data disk. Also fails for an unavailable disk that may have the last copies.
Status check_safe_to_stop(const ClusterStatus& status, StorageTarget disk);
// Both run check_safe_to_stop. If a stopped disk may not have listed all of its chunks, they also
// audit the other members of its groups against the metadata.
Task<Status> audit_safe_to_stop(ClusterConnection& connection, std::set<NodeId> nodes);
Task<Status> audit_safe_to_stop(ClusterConnection& connection, StorageTarget disk);
// Returns `nodes` and the other nodes whose address has the host of one of them. Returns only
// `nodes` if all nodes of `map` have one host, because that machine is never safe to stop.
[[nodiscard]] std::set<NodeId> add_colocated_nodes(const ClusterMap& map, std::set<NodeId> nodes);

}  // namespace reelfs::admin
