// What a node reports about itself, to the controller and to administrators.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "chunk/chunk_usage.h"
#include "chunk/scrub_status.h"
#include "controller/health/node_health.h"
#include "raft/status.h"
#include "topology/cluster_map.h"
#include "topology/trash_pressure.h"
#include "topology/write_limit.h"

namespace reelfs::controller {

struct ReplicaStatus {
  raft::GroupStatus group;
  // True if the replica leads and serves requests.
  bool is_serving = false;
  // An estimate.
  uint64_t byte_count = 0;
  // Of a leader. From feature version 5.
  TrashSize trash;
  // Of the leader of the root's shard, while the map has_complete_usage. From feature version 5.
  uint64_t tree_inode_count = 0;
  // Of a leader: a background task that fails repeatedly, and its error. From feature version 5.
  std::string task_failure;
};

struct ChunkGroupSize {
  ChunkGroupId group;
  uint64_t byte_count = 0;
};

// The values are sent.
enum class DataDiskPhase : uint8_t {
  // Missing, broken or refused. DiskReport::cause says why.
  kUnavailable,
  // Its index is being read, or rebuilt from its segments.
  kLoading,
  kServing,
};

struct DataDiskStatus {
  // Zero for a path that has no disk of this node.
  DiskId id;
  // kMetadataDisk until the node's map has `id`.
  DiskIndex index;
  // Empty for a disk of the map that the node has not found.
  std::string path;
  DataDiskPhase phase = DataDiskPhase::kUnavailable;
  chunk::ChunkUsage usage;
  // Faulty unless the disk is serving.
  DiskReport report;
  // Ordered by group.
  std::vector<ChunkGroupSize> chunk_groups;
  // True for a disk of the map if every configured path has another disk.
  bool is_replaced = false;
  // The node whose data directory it is or was.
  std::optional<NodeId> former_node;
  chunk::ScrubStatus scrub;
  // See NodeStatus::file_system_id.
  uint64_t file_system_id = 0;
};

// The fields that speak of one disk describe kMetadataDisk.
struct NodeStatus {
  NodeId node;
  DiskId disk;
  MapVersion map_version;
  Duration uptime{};
  chunk::ChunkUsage disk_usage;
  // True for every faulty disk.
  bool is_disk_stalled = false;
  bool is_low_on_space = false;
  // Ordered by shard.
  std::vector<ReplicaStatus> replicas;
  // Ordered by group.
  std::vector<ChunkGroupSize> chunk_groups;
  // Since the node started: the file system operations that its gateways received, and the
  // requests that it received as a shard leader.
  uint64_t request_count = 0;
  uint64_t shard_request_count = 0;
  uint64_t connection_count = 0;
  // Those that the node holds.
  std::vector<std::string> floating_addresses;
  // See rpc::ClusterClock::get_own_clock_error.
  Duration clock_error{};
  DiskReport disk_report;
  // See raft::SpaceReserve::is_out_of_space.
  bool is_out_of_space = false;
  // The configured paths, and the other disks of the map that are not removed.
  std::vector<DataDiskStatus> data_disks;
  chunk::ScrubStatus scrub;
  // Equal for the disks that share a file system, or zero if unknown.
  uint64_t file_system_id = 0;
  // What its own disk needs. From feature version 4.
  WriteLimit write_limit;
  // From feature version 5.
  NodeHealth health;

  // The sums over the metadata disk and the data disks.
  [[nodiscard]] chunk::ChunkUsage sum_disk_usage() const;
  // Returns nullptr if the disk is not reported.
  [[nodiscard]] const DataDiskStatus* find_data_disk(DiskId id) const;
  [[nodiscard]] DiskCondition get_disk_condition() const {
    const bool lacks_report = is_disk_stalled && disk_report.condition == DiskCondition::kHealthy;
    return lacks_report ? DiskCondition::kStalled : disk_report.condition;
  }
};

// True if `status` is that of a leader whose committed voters are exactly on `nodes`.
[[nodiscard]] bool has_settled_on_nodes(const raft::GroupStatus& status, std::vector<NodeId> nodes);

}  // namespace reelfs::controller
