// The health of a cluster, derived from what its nodes say about themselves.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_connection.h"
#include "chunk/inspection.h"
#include "controller/capacity/capacity.h"
#include "server/requests.h"

namespace reelfs::admin {

// Ordered by severity.
enum class Health : uint8_t {
  // Every shard and chunk group is fully replicated and verified.
  kHealthy,
  // Everything is served, with less redundancy than configured or while replicas move.
  kDegraded,
  // Some shard has no leader, or too few members of some chunk group serve.
  kUnavailable,
};

// A problem of severity kHealthy needs attention but costs no redundancy.
struct Problem {
  Health severity = Health::kDegraded;
  std::string cause;
  std::string remedy;
  std::vector<ShardId> shards;
  std::vector<ChunkGroupId> chunk_groups;
};

struct ShardHealth {
  ShardId shard;
  std::optional<NodeId> leader;
  // The voters that answer, are verified and keep up with the leader.
  std::vector<NodeId> current_replicas;
  // The members that answer the administrator, but not the leader.
  std::vector<NodeId> disconnected_replicas;
  // The leader's voters, or without a leader the replicas that the map names.
  std::vector<NodeId> voters;
  // Without a leader: the nodes whose return would end the wait.
  std::vector<NodeId> awaited_nodes;
  // How many of `awaited_nodes` may stay absent.
  size_t dispensable_node_count = 0;
  // How many of `awaited_nodes` suffice if they return verified, as after a restart without a
  // reboot.
  size_t missing_verified_count = 0;
  uint64_t byte_count = 0;
  // Empty without a leader.
  raft::Configuration configuration;
};

struct ChunkGroupHealth {
  ChunkGroupId group;
  // The members that serve and have every chunk.
  std::vector<StorageTarget> complete_copies;
  // The most that one disk reports.
  uint64_t member_bytes = 0;
};

// Of the shards that answer.
struct TrashStatus {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t stored_bytes = 0;
  // True while files expire early, because space is short.
  bool is_under_pressure = false;
};

struct ClusterStatus {
  Health health = Health::kHealthy;
  // The most severe first.
  std::vector<Problem> problems;
  std::shared_ptr<const ClusterMap> map;
  // Indexed by NodeId. The error says why a node did not answer.
  std::vector<Result<controller::NodeStatus>> nodes;
  // Ordered by id, so the controller shard is the last. Abandoned shards are omitted.
  std::vector<ShardHealth> shards;
  std::vector<ChunkGroupHealth> chunk_groups;
  std::vector<server::DivergentReplica> divergent_replicas;
  // Of the nodes that answer.
  controller::ClusterCapacity capacity;
  TrashStatus trash;

  // False while `capacity` assumes fewer copies than the cluster stores.
  [[nodiscard]] bool is_capacity_known() const;
  // Returns nullptr for a metadata disk, and unless the node has reported the disk.
  [[nodiscard]] const controller::DataDiskStatus* find_data_disk(StorageTarget target) const;
  [[nodiscard]] bool is_serving(StorageTarget target) const;
  // The highest age among the disks that serve, and whether all of them have a complete pass.
  [[nodiscard]] chunk::ScrubStatus find_oldest_scrub() const;
  // Returns nullopt for a disk that `map` lacks.
  [[nodiscard]] std::optional<NodeState> get_disk_state(NodeId node, DiskId disk) const;
};

// Asks every node, in parallel.
Task<ClusterStatus> collect_status(ClusterConnection& connection);
// The part of collect_status that has no I/O.
[[nodiscard]] ClusterStatus evaluate_status(
    std::shared_ptr<const ClusterMap> map, std::vector<Result<controller::NodeStatus>> nodes,
    const std::vector<chunk::DegradedGroup>& degraded_groups,
    std::vector<server::DivergentReplica> divergent_replicas = {});

[[nodiscard]] std::string_view get_health_name(Health health);
[[nodiscard]] std::string_view get_disk_state_name(std::optional<NodeState> state);
// The condition of a disk that serves, and otherwise its phase.
[[nodiscard]] std::string_view get_data_disk_condition_name(const controller::DataDiskStatus& disk);
// Each result ends with a newline.
[[nodiscard]] std::string format_disk_table(const ClusterStatus& status);
[[nodiscard]] std::string format_status_text(const ClusterStatus& status);
[[nodiscard]] std::string format_status_json(const ClusterStatus& status);

}  // namespace reelfs::admin
