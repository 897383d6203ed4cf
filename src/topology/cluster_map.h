// The controller's description of the cluster. Every node holds a recent copy. Nodes of different
// releases compare checksums of the encoded map, so its types define kMinimumEncodedFieldCount.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/ids.h"
#include "runtime/disk_condition.h"
#include "topology/chunk_group.h"
#include "topology/export.h"
#include "topology/feature_version.h"
#include "topology/name_hash_version.h"
#include "topology/quota.h"
#include "topology/revocation.h"
#include "topology/snapshots.h"

namespace reelfs {

using MapVersion = StrongId<struct MapVersionTag, uint64_t>;
// Random identity of a cluster.
using ClusterId = StrongId<struct ClusterIdTag, uint64_t>;

// A node applies the exports of its map for this long after it has confirmed that map.
inline constexpr Duration kMapLeaseDuration = 2s;

// The values are stored.
enum class NodeState : uint8_t {
  kActive,
  // The administrator asked that its replicas and chunks move to other nodes.
  kDraining,
  // Silent for so long that its replicas and chunks are rebuilt. It becomes active if it returns.
  kDead,
  // It holds nothing and never returns. Its id is not reused.
  kRemoved,
};

// A data disk of a node. kDead means that its chunks are rebuilt elsewhere.
struct DataDiskInfo {
  DiskId id;
  NodeState state = NodeState::kActive;

  friend bool operator==(const DataDiskInfo&, const DataDiskInfo&) = default;
};

struct NodeInfo {
  static constexpr size_t kMinimumEncodedFieldCount = 4;

  NodeId id;
  std::string address;
  std::string failure_domain;
  NodeState state = NodeState::kActive;
  // Element i has DiskIndex i + 1.
  std::vector<DataDiskInfo> data_disks;
  // The node that gets this node's data directory as a data disk.
  std::optional<NodeId> merge_target;
  // Set while a node that was being drained is dead. Requires feature version 5.
  bool resumes_drain = false;

  [[nodiscard]] bool is_being_drained() const {
    return state == NodeState::kDraining || resumes_drain;
  }
  [[nodiscard]] bool accepts_shards() const { return state == NodeState::kActive && !merge_target; }
  [[nodiscard]] bool is_merged_into(NodeId target) const {
    return state == NodeState::kRemoved && merge_target == target;
  }

  friend bool operator==(const NodeInfo&, const NodeInfo&) = default;
};

[[nodiscard]] inline bool has_majority(const std::vector<NodeId>& replicas,
                                       const std::set<NodeId>& nodes) {
  return 2 * std::ranges::count_if(replicas, [&](NodeId node) { return nodes.contains(node); }) >
         std::ssize(replicas);
}

struct ShardInfo {
  static constexpr size_t kMinimumEncodedFieldCount = 5;

  ShardId id;
  // The first replica is the preferred leader.
  std::vector<NodeId> replicas;
  bool accepts_directories = true;
  // The disks of `replicas` while the shard is being created; empty once it has been opened.
  std::vector<DiskId> initial_disks;
  // The former replicas, until the last of `replicas` has become a voter in their stead.
  std::vector<NodeId> leaving_replicas;
  // It lost one of `initial_disks` before it had a leader. It holds nothing and is never used.
  bool is_abandoned = false;

  [[nodiscard]] bool has_majority_in(const std::set<NodeId>& nodes) const {
    return has_majority(replicas, nodes);
  }

  friend bool operator==(const ShardInfo&, const ShardInfo&) = default;
};

// The replicas that a shard had before `end_version`. A majority of them that has missed that
// version can confirm an older map. See server::MapConfirmer.
struct FormerReplicaSet {
  MapVersion end_version;
  std::vector<NodeId> replicas;

  friend bool operator==(const FormerReplicaSet&, const FormerReplicaSet&) = default;
};

struct ClusterMap {
  static constexpr size_t kMinimumEncodedFieldCount = 16;

  MapVersion version;
  // Keys of the directory name hash and of open tokens. The latter is never sent to clients.
  HashKey name_hash_key{};
  HashKey token_key{};
  uint16_t metadata_lane_count = 1;
  uint16_t data_lane_count = 1;
  // Shards 0 to session_shard_count - 1 are the home shards of sessions.
  uint32_t session_shard_count = 1;
  // Each vector is indexed by id.
  std::vector<NodeInfo> nodes;
  std::vector<ShardInfo> shards;
  std::vector<ChunkGroupInfo> chunk_groups;
  ShardInfo controller;
  ClusterId cluster_id;
  uint16_t replica_count = 3;
  // The number of shards and chunk groups that the controller maintains per active node.
  uint32_t shards_per_node = 1;
  uint32_t chunk_groups_per_node = 1;
  std::vector<Export> exports;
  // Sorted.
  std::vector<Revocation> revocations;
  // Every node that has not been removed supports this version. It never decreases.
  FeatureVersion feature_version = kFeatureVersion1;
  // Replaces the controller's choice of the code.
  std::optional<ErasureCode> erasure_code;
  SnapshotCatalog snapshot_catalog;
  // Changes before each forced recovery, which can lose the rows that say who caches what.
  uint64_t recovery_nonce = 0;
  // Rises with each change of `exports`.
  uint64_t export_change_count = 0;
  // For the capabilities of resent mutations. Oldest first.
  std::vector<FormerExport> former_exports;
  // Written by release 0.4.0, and not read.
  std::vector<ShardId> lost_shards;
  // True once every inode has the directories of its links. From feature version 4.
  bool has_link_directories = false;
  // No metadata shard has had a higher raft::get_recovery_epoch. From feature version 4.
  uint64_t maximum_recovery_epoch = 0;
  // True from a forced recovery until the link counts have been repaired. An inode without links
  // can have an entry meanwhile, so none is reclaimed. From feature version 4.
  bool awaits_link_repair = false;
  // Never changes. kCaseFolded in a cluster that was created with feature version 5.
  NameHashVersion name_hash_version = NameHashVersion::kCaseSensitive;
  // Each rise makes the shards discard their usage rows and count again. From feature version 5.
  uint64_t usage_generation = 0;
  // The last usage_generation that every shard has finished counting.
  uint64_t counted_usage_generation = 0;
  // Sorted by directory. From feature version 5.
  std::vector<Quota> quotas;
  // How long removed files can be restored. From feature version 5. It is 0, which turns the trash
  // off, until `reelfs trash set`, because a trash makes writes to a full cluster wait for minutes.
  // Turn it on unless the cluster is often full. See journal/design/trash.md.
  Duration trash_retention{};
  // Each stays until a majority of it has reported its end_version. From feature version 5.
  std::vector<FormerReplicaSet> former_replica_sets;

  // Returns nullptr for an unknown shard.
  [[nodiscard]] const ShardInfo* find_shard(ShardId shard) const {
    if (shard == kControllerShard) return &controller;
    return shard.value < shards.size() ? &shards[shard.value] : nullptr;
  }
  // Returns nullptr for an unknown node.
  [[nodiscard]] const NodeInfo* find_node(NodeId node) const {
    return node.value < nodes.size() ? &nodes[node.value] : nullptr;
  }
  [[nodiscard]] LaneIndex get_lane(ShardId shard) const {
    return LaneIndex(shard.value % metadata_lane_count);
  }
  // False while the totals of directories can be too low, or wrong after a forced recovery.
  [[nodiscard]] bool has_complete_usage() const {
    return usage_generation != 0 && counted_usage_generation == usage_generation &&
           !awaits_link_repair;
  }
  // How many disks of a shard may be older copies at one time without a loss of data.
  [[nodiscard]] size_t get_restored_disk_limit() const { return (replica_count - 1U) / 2; }

  friend bool operator==(const ClusterMap&, const ClusterMap&) = default;
};

using UnhealthyDisks = std::map<StorageTarget, DiskCondition>;

// One lane's current map. Do not keep the reference across a suspension.
class ClusterMapHolder {
 public:
  explicit ClusterMapHolder(std::shared_ptr<const ClusterMap> map) : map_(std::move(map)) {}

  [[nodiscard]] const ClusterMap& get_map() const { return *map_; }
  [[nodiscard]] std::shared_ptr<const ClusterMap> share_map() const { return map_; }
  void set_map(std::shared_ptr<const ClusterMap> map) { map_ = std::move(map); }
  // A hint from the controller, which is up to two report intervals old.
  [[nodiscard]] DiskCondition get_disk_condition(StorageTarget target) const {
    const auto disk = unhealthy_disks_.find(target);
    return disk == unhealthy_disks_.end() ? DiskCondition::kHealthy : disk->second;
  }
  void set_unhealthy_disks(UnhealthyDisks disks) { unhealthy_disks_ = std::move(disks); }

 private:
  std::shared_ptr<const ClusterMap> map_;
  UnhealthyDisks unhealthy_disks_;
};

}  // namespace reelfs
