// The requests that the controller receives and sends.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/commands/command_log.h"
#include "controller/health/disk_table.h"
#include "controller/health/node_status.h"
#include "controller/map_update.h"
#include "controller/placement/request_rates.h"
#include "protocol/inode_operations.h"
#include "rpc/method.h"

namespace reelfs::controller {

struct ClusterSummary {
  // Set if the controller has a newer map.
  std::optional<MapUpdate> update;
  // Unset until the controller's leader has heard from the nodes.
  std::optional<FileSystemUsage> usage;
};

struct ReportNodeResponse {
  ClusterSummary summary;
  // See SilentNodeDetector::list_silent_nodes.
  std::vector<NodeId> silent_nodes;
  DiskSummary disks;
  // See compute_write_limit. It is unlimited before feature version 4.
  WriteLimit write_limit;
  // From feature version 5.
  PeerHealth peer_health;
  // From feature version 5.
  TrashPressure trash_pressure;
};

struct NodeReport {
  ClusterId cluster;
  NodeStatus status;
};

// From a node to the controller shard. The controller answers when it has a map that is newer than
// status.map_version or a new list of silent nodes or unhealthy disks, so that they spread without
// delay, or else after one report interval. In a large cluster it answers at once.
struct ReportNodeRequest {
  static constexpr MethodId kMethod{119};
  using Response = ReportNodeResponse;

  NodeReport report;
};

// From the controller to lane 0 of a node. Returns the node's kNewestFeatureVersion. A node of
// version 1 refuses the method.
struct GetSupportedVersionRequest {
  static constexpr MethodId kMethod{140};
  using Response = FeatureVersion;
};

// From the controller to lane 0 of a node, which measures its disks first.
struct MeasureSpaceRequest {
  static constexpr MethodId kMethod{142};
  using Response = NodeStatus;
};

// From a lane to the controller shard, for the shards that the lane leads.
struct ReportRequestRatesRequest {
  static constexpr MethodId kMethod{115};
  using Response = rpc::Empty;

  RequestRates rates;
};

// From a busy lane to the controller shard. See SlowNodeDetector.
struct ReportLatencyRequest {
  static constexpr MethodId kMethod{118};
  using Response = rpc::Empty;

  NodeId node;
  Duration latency{};
};

// From a lane of `observer` to the controller shard, when the heartbeats of `peer` have stopped.
struct ReportSilentPeerRequest {
  static constexpr MethodId kMethod{131};
  using Response = rpc::Empty;

  NodeId observer;
  NodeId peer;
};

// From an administrator to the controller shard. Returns the existing id if `address` is in the
// map.
struct AddNodeRequest {
  static constexpr MethodId kMethod{111};
  using Response = NodeId;

  std::string address;
  std::string failure_domain;
  CommandId command;
};

// From an administrator to the controller shard. Removal fails with kNotEmpty until the node has
// been drained.
struct SetNodeStateRequest {
  static constexpr MethodId kMethod{112};
  using Response = rpc::Empty;

  NodeId node;
  NodeState state = NodeState::kActive;
  CommandId command;
  // Removes a failed node although chunk groups depend on it.
  bool accepts_data_loss = false;
};

// Like SetNodeStateRequest, for one data disk.
struct SetDiskStateRequest {
  static constexpr MethodId kMethod{150};
  using Response = rpc::Empty;

  StorageTarget target;
  NodeState state = NodeState::kActive;
  CommandId command;
  bool accepts_data_loss = false;
};

// From an administrator to the controller shard. Starts to move the shard replicas off `node`. With
// `should_finish`, also removes it and makes its data directory a data disk of `target`, which
// fails with kNotEmpty until the replicas have moved.
struct MergeNodeRequest {
  static constexpr MethodId kMethod{151};
  using Response = rpc::Empty;

  NodeId node;
  NodeId target;
  bool should_finish = false;
  CommandId command;
};

// From an administrator to the controller shard.
struct RevokeCredentialRequest {
  static constexpr MethodId kMethod{130};
  using Response = rpc::Empty;

  Revocation revocation;
};

// From the controller to the leader of a shard, which then moves its replicas to `nodes`.
struct SetShardNodesRequest {
  static constexpr MethodId kMethod{113};
  using Response = rpc::Empty;

  std::vector<NodeId> nodes;
};

// To lane 0 of any node. Returns the node's map if it is newer than `known_version`. Only nodes get
// its token_key.
struct GetClusterMapRequest {
  static constexpr MethodId kMethod{114};
  using Response = std::optional<ClusterMap>;

  MapVersion known_version;
};

// From an administrator to the controller shard. Returns the version of the map with the change.
struct ChangeExportsRequest {
  static constexpr MethodId kMethod{530};
  using Response = MapVersion;

  // See add_export.
  std::optional<Export> added;
  // Every export of this path is removed.
  std::optional<std::string> removed_path;
  CommandId command;
};

// The controller of every release answers this empty change with its confirmed version.
[[nodiscard]] inline ChangeExportsRequest make_version_query() { return {}; }

// From an administrator to the controller shard. From feature version 5.
struct ChangeQuotasRequest {
  static constexpr MethodId kMethod{735};
  using Response = MapVersion;

  std::vector<InodeId> removed_directories;
  // Replaces the quota of its directory. Its level is ignored.
  std::optional<Quota> added;
  CommandId command;
};

// From an administrator to the controller shard. From feature version 5.
struct SetTrashRetentionRequest {
  static constexpr MethodId kMethod{762};
  using Response = MapVersion;

  Duration retention{};
  CommandId command;
};

// Raises ClusterMap::usage_generation if it is `generation`. From feature version 5.
struct RecountUsageRequest {
  static constexpr MethodId kMethod{736};
  using Response = MapVersion;

  uint64_t generation = 0;
};

// Precedes the forced recovery of metadata shards, each of which it permits once. Changes
// ClusterMap::recovery_nonce and maximum_recovery_epoch, and sets awaits_link_repair.
struct AnnounceRecoveryRequest {
  static constexpr MethodId kMethod{564};
  using Response = MapVersion;

  // Sent by release 0.4.0, and not read.
  std::vector<ShardId> lost_shards;
  // Of the replicas that answer. From feature version 4.
  uint64_t highest_recovery_epoch = 0;
  // The node on which each shard will continue. The map must list it, or no caller would find the
  // leader. From feature version 4.
  std::map<ShardId, NodeId> survivors;
};

// Clears ClusterMap::awaits_link_repair. From feature version 4.
struct FinishRecoveryRequest {
  static constexpr MethodId kMethod{684};
  using Response = MapVersion;

  // From before the repair. The request fails if the map has another one.
  uint64_t recovery_nonce = 0;
};

}  // namespace reelfs::controller
