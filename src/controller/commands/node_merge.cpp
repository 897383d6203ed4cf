#include "controller/commands/node_merge.h"

#include <algorithm>

#include "base/codec.h"
#include "controller/placement/group_membership.h"
#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

bool contains_node(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

Status check_merge_arguments(const ClusterMap& map, const NodeInfo& node, const NodeInfo& target) {
  const auto refuse = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "node {} cannot be merged into node {}: {}",
                      node.id, target.id, cause);
  };
  if (map.replica_count == 1) return refuse("replica_count is 1");
  if (node.id == target.id) return refuse("they are the same");
  if (node.state == NodeState::kRemoved) return refuse("it has been removed");
  if (!node.data_disks.empty()) return refuse("it has data disks");
  // The copy of its replicas may have outlasted the timeout. It is active again after its report.
  if (target.state == NodeState::kDead)
    return make_error(ErrorCode::kNotEmpty, "node {} is dead", target.id);
  if (!target.accepts_shards()) return refuse("the latter is not active");
  if (node.failure_domain.empty() || node.failure_domain != target.failure_domain)
    return refuse("they are in different failure domains");
  return {};
}

Status check_directory_is_listed(const Observation& observation, NodeId node, NodeId target) {
  const NodeStatus* status = observation.nodes[target.value].status;
  if (status != nullptr &&
      std::ranges::count(status->data_disks, node, &DataDiskStatus::former_node) > 0)
    return {};
  return make_error(ErrorCode::kNotEmpty, "node {} does not report the data directory of node {}",
                    target, node);
}

Status check_ready_to_finish(const ClusterMap& map, NodeId node, NodeId target) {
  const auto has_replica = [&](const ShardInfo& shard) {
    return !shard.is_abandoned &&
           (contains_node(shard.replicas, node) || contains_node(shard.leaving_replicas, node));
  };
  const auto shard_count =
      std::ranges::count_if(map.shards, has_replica) + (has_replica(map.controller) ? 1 : 0);
  if (shard_count > 0)
    return make_error(ErrorCode::kNotEmpty, "node {} still has {} shard replicas", node,
                      shard_count);
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (!group.is_encoded() && contains_node(group.members, node) &&
        contains_node(group.members, target)) {
      return make_error(ErrorCode::kNotEmpty, "nodes {} and {} both have a copy of chunk group {}",
                        node, target, group.id);
    }
  }
  return {};
}

// Otherwise the planner would move the group back to metadata disks.
void move_to_bulk_class(ChunkGroupInfo& group) {
  if (group.is_encoded()) return;
  group.storage_class = StorageClass::kBulkReplicated;
  group.is_closed = false;
}

}  // namespace

DiskId make_adopted_disk_id(ClusterId cluster, NodeId node, MapVersion directory_version) {
  return DiskId(compute_keyed_hash(
      {}, encode_value(std::array{cluster.value, uint64_t{node.value}, directory_version.value})));
}

Status prepare_node_merge(ClusterMap& map, const Observation& observation, NodeId node,
                          NodeId target) {
  for (const NodeId id : {node, target}) {
    if (map.find_node(id) == nullptr)
      return make_error(ErrorCode::kNotFound, "node {} does not exist", id);
  }
  NodeInfo& info = map.nodes[node.value];
  if (info.is_merged_into(target)) return {};
  RETURN_IF_ERROR(check_merge_arguments(map, info, map.nodes[target.value]));
  RETURN_IF_ERROR(check_directory_is_listed(observation, node, target));
  info.merge_target = target;
  return {};
}

Status finish_node_merge(ClusterMap& map, const Observation& observation, NodeId node,
                         NodeId target) {
  RETURN_IF_ERROR(prepare_node_merge(map, observation, node, target));
  if (map.nodes[node.value].is_merged_into(target)) return {};
  RETURN_IF_ERROR(check_ready_to_finish(map, node, target));
  record_coverage("controller.node_merged");
  map.nodes[node.value].state = NodeState::kRemoved;
  std::vector<DataDiskInfo>& disks = map.nodes[target.value].data_disks;
  disks.push_back({make_adopted_disk_id(map.cluster_id, node)});
  for (ChunkGroupInfo& group : map.chunk_groups) {
    if (contains_node(group.members, node)) move_to_bulk_class(group);
    rename_target(group, {node, kMetadataDisk}, {target, DiskIndex(disks.size())});
  }
  return {};
}

bool is_merge_unfinished(const ClusterMap& map) {
  if (std::ranges::none_of(map.nodes,
                           [](const NodeInfo& node) { return node.merge_target.has_value(); }))
    return false;
  std::set<std::string_view> machines;
  return std::ranges::any_of(map.nodes, [&](const NodeInfo& node) {
    return node.state != NodeState::kRemoved && !node.failure_domain.empty() &&
           !machines.insert(node.failure_domain).second;
  });
}

void register_former_data_directories(ClusterMap& map, const Observation& observation) {
  for (NodeInfo& node : map.nodes) {
    if (!observation.is_alive(node.id) || node.state == NodeState::kRemoved) continue;
    for (const DataDiskStatus& disk : observation.nodes[node.id.value].status->data_disks) {
      if (disk.former_node != node.id || disk.phase == DataDiskPhase::kUnavailable ||
          std::ranges::count(node.data_disks, disk.id, &DataDiskInfo::id) > 0) {
        continue;
      }
      node.data_disks.push_back({disk.id});
      const StorageTarget metadata_disk{node.id, kMetadataDisk};
      const StorageTarget data_disk{node.id, DiskIndex(node.data_disks.size())};
      for (ChunkGroupInfo& group : map.chunk_groups) {
        const std::vector<StorageTarget> members = group.list_member_targets();
        rename_target(group, metadata_disk, data_disk);
        for (size_t index = 0; index < members.size(); ++index) {
          if (members[index] != metadata_disk) continue;
          move_to_bulk_class(group);
          // The new metadata disk has acknowledged chunks since the node started.
          append_leaving_member(group, metadata_disk, index);
        }
      }
    }
  }
}

}  // namespace reelfs::controller
