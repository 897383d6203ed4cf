// The forced recovery of shards that have lost their majority for ever.
#pragma once

#include <optional>
#include <vector>

#include "admin/fsck.h"
#include "admin/status.h"
#include "controller/requests.h"

namespace reelfs::admin {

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
  // True if no node has a replica. The shard then restarts on `survivor` without any row.
  bool restarts_empty = false;
  // Set in the first plan after the controller's.
  std::optional<controller::AnnounceRecoveryRequest> announcement;
  // The recovery epoch in which the controller restarts empty.
  std::optional<uint64_t> controller_epoch;
  // Only for the controller: the node with the newest cluster map, if `survivor` has an older one.
  std::optional<NodeId> newest_map_node;
  MapVersion newest_map_version;
};

// Fails if a shard that waits only for `lost_nodes` has no surviving replica, and cannot restart
// empty.
Status check_survivors(const ClusterStatus& status, const std::vector<NodeId>& lost_nodes);
// Fails if a shard waits for one of `lost_nodes` and for another node. No plan includes it.
Status check_awaited_nodes(const ClusterStatus& status, const std::vector<NodeId>& lost_nodes);
// Returns a plan for each shard that has no leader and waits only for `lost_nodes`, except for
// those that check_survivors reports. Fails if there is none, or if it reports the controller.
Result<std::vector<RecoveryPlan>> plan_recovery(const ClusterStatus& status,
                                                const std::vector<NodeId>& lost_nodes);
// Fails if `plans` recover the controller while a node neither answers nor is one of `lost_nodes`.
// That node can have a newer cluster map, which the recovery would discard.
Status check_absent_nodes(const ClusterStatus& status, const std::vector<RecoveryPlan>& plans,
                          const std::vector<NodeId>& lost_nodes);
// Makes the survivor the only voter and waits until it leads. Acknowledged changes that only the
// lost nodes had are lost, and those nodes must never start again with their present disks.
Task<Status> recover_shard(ClusterConnection& connection, RecoveryPlan plan);
// Gives every replica that answers the latest recovery epoch of its shard, even if it cannot reach
// the survivor. Omits `lost_nodes`. Does nothing below feature version 5.
Task<Status> spread_recovery_epochs(ClusterConnection& connection, std::vector<NodeId> lost_nodes);
// Follows the last recover_shard. Repairs the tree, after which removed files are reclaimed again.
Task<FsckReport> repair_recovered_tree(ClusterConnection& connection, FsckOptions options = {});
// Returns when each recovered shard has checked all of its blocks once. It does so by itself.
Task<Status> wait_for_chunk_recovery(ClusterConnection& connection);

}  // namespace reelfs::admin
