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

// Fails, naming the reason, if without `node` some shard would lack a majority of current replicas,
// some chunk group a majority of complete copies, or some encoded group a spare fragment.
Status check_safe_to_stop(const ClusterStatus& status, NodeId node);
// The same for one data disk. Also fails for an unavailable disk that may have the last copies.
Status check_safe_to_stop(const ClusterStatus& status, StorageTarget disk);
// Both run check_safe_to_stop. If a stopped disk may not have listed all of its chunks, they also
// audit the other members of its groups against the metadata.
Task<Status> audit_safe_to_stop(ClusterConnection& connection, NodeId node);
Task<Status> audit_safe_to_stop(ClusterConnection& connection, StorageTarget disk);

// The lost nodes must have been stopped for this long before recover_shard, so that they elect no
// leader by themselves if they return. The margin allows for clock rates that differ.
inline constexpr Duration kLostNodeExpiryTime = raft::kMaximumShortDowntime * 11 / 10;
// Waits for that time, and returns the status from which to plan the recovery.
Task<ClusterStatus> wait_for_lost_node_expiry(ClusterConnection& connection);

// What a forced recovery of one shard would do.
struct RecoveryPlan {
  ShardId shard;
  // The replica with the most complete log among those that answer.
  NodeId survivor;
  // Set in the first plan after the controller's. The survivor may not know which clients cache its
  // rows.
  bool clears_client_caches = false;
  // Set in the same plan. See ClusterMap::lost_shards.
  std::vector<ShardId> lost_shards;
};

// Fails if a shard that waits only for `lost_nodes` has no surviving replica.
Status check_survivors(const ClusterStatus& status, const std::vector<NodeId>& lost_nodes);
// Fails if a shard waits for one of `lost_nodes` and for another node. No plan includes it.
Status check_awaited_nodes(const ClusterStatus& status, const std::vector<NodeId>& lost_nodes);
// Returns a plan for each shard that has no leader, waits only for `lost_nodes`, and has a
// surviving replica. Fails if there is none, or if the controller has no survivor.
Result<std::vector<RecoveryPlan>> plan_recovery(const ClusterStatus& status,
                                                const std::vector<NodeId>& lost_nodes);
// Makes the survivor the only voter and waits until it leads. Acknowledged changes that only the
// lost nodes had are lost, and those nodes must never start again with their present disks.
Task<Status> recover_shard(ClusterConnection& connection, RecoveryPlan plan);

}  // namespace reelfs::admin
