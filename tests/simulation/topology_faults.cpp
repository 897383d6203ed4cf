#include "simulation/topology_faults.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/maintenance.h"
#include "controller/placement/placement.h"
#include "topology/erasure_policy.h"

namespace reelfs::simulation {
namespace {

std::vector<NodeId> list_unretired_nodes(const FaultContext& context) {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < context.cluster.get_node_count(); node = node.get_next()) {
    if (node != context.retired_node) nodes.push_back(node);
  }
  return nodes;
}

// True if `nodes` can hold all copies of a chunk within the limit for each rack.
bool satisfies_rack_limit(const SimulatedCluster& cluster, const std::vector<NodeId>& nodes) {
  const size_t rack_count = std::max<size_t>(cluster.get_rack_count(), 1);
  const size_t rack_limit =
      rack_count == 2 ? cluster.get_replica_count() - 1
                      : controller::get_rack_limit(cluster.get_replica_count(), rack_count);
  std::vector<size_t> node_counts(rack_count);
  const size_t copy_count = std::ranges::count_if(
      nodes, [&](NodeId node) { return ++node_counts[node.value % rack_count] <= rack_limit; });
  return copy_count >= cluster.get_replica_count();
}

std::vector<NodeId> choose_rack(const FaultContext& context) {
  const size_t rack_count = context.cluster.get_rack_count();
  std::vector<NodeId> nodes = list_unretired_nodes(context);
  if (rack_count < 3 || !satisfies_rack_limit(context.cluster, nodes)) return {};
  const size_t rack = context.get_random().generate_below(rack_count);
  spdlog::info("the fault affects rack {}", rack);
  record_coverage("fault.rack_failed");
  std::erase_if(nodes, [&](NodeId node) { return node.value % rack_count != rack; });
  return nodes;
}

Task<> log_drain_result(Task<Status> request) {
  const Status status = co_await request;
  spdlog::info("the drain request returned: {}", status ? "ok" : describe_error(status.error()));
  if (status) record_coverage("fault.drain_started");
}

void send_drain_request(FaultContext& context, Task<Status> request) {
  context.has_requested_drain = true;
  context.cluster.get_simulator().get_test_process().get_main_loop().spawn_task(
      log_drain_result(std::move(request)));
}

}  // namespace

void isolate_rack(FaultContext& context) { context.partition_nodes(choose_rack(context)); }

void cut_rack_power(FaultContext& context) {
  for (const NodeId node : choose_rack(context)) context.cluster.get_host(node).cut_power();
}

void start_node_drain(FaultContext& context) {
  context.voter_count = context.cluster.get_replica_count();
  send_drain_request(context, admin::set_node_state(context.cluster.get_admin_connection(),
                                                    context.choose_node(), NodeState::kDraining));
}

void start_disk_drain(FaultContext& context) {
  admin::ClusterConnection& connection = context.cluster.get_admin_connection();
  const NodeId node = context.choose_node();
  const size_t disk_count = connection.get_map().find_node(node)->data_disks.size();
  if (disk_count == 0) return;
  const StorageTarget disk{node, DiskIndex(context.get_random().generate_between(1, disk_count))};
  send_drain_request(context, admin::set_disk_state(connection, disk, NodeState::kDraining));
}

void cancel_drains(const FaultContext& context, const ClusterMap& map) {
  Simulator& simulator = context.cluster.get_simulator();
  admin::ClusterConnection& connection = context.cluster.get_admin_connection();
  for (const NodeInfo& node : map.nodes) {
    if (node.id == context.retired_node) continue;
    if (node.state == NodeState::kDraining) {
      static_cast<void>(
          simulator.run_task(admin::set_node_state(connection, node.id, NodeState::kActive)));
    }
    for (size_t index = 0; index < node.data_disks.size(); ++index) {
      if (node.data_disks[index].state != NodeState::kDraining) continue;
      static_cast<void>(simulator.run_task(
          admin::set_disk_state(connection, {node.id, DiskIndex(index + 1)}, NodeState::kActive)));
    }
  }
}

ClusterMap make_map_with_drain(const FaultContext& context, NodeId node) {
  ClusterMap map = context.cluster.get_admin_connection().get_map();
  map.nodes[node.value].state = NodeState::kDraining;
  return map;
}

bool can_retire_node(const FaultContext& context, NodeId node) {
  std::vector<NodeId> nodes = list_unretired_nodes(context);
  std::erase(nodes, node);
  return satisfies_rack_limit(context.cluster, nodes);
}

bool lacks_machine_for_stripes(const admin::ClusterStatus& status) {
  const ErasurePolicy policy(*status.map);
  return status.map->erasure_code && !policy.get_code() &&
         std::ranges::any_of(status.chunk_groups, [&](const admin::ChunkGroupHealth& health) {
           const ChunkGroupInfo& group = status.map->chunk_groups[health.group.value];
           return group.is_encoded() && health.member_bytes > 0 && !policy.is_group_spread(group);
         });
}

bool has_space_for_all_copies(const FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  const auto is_full = [&](const SimulatedDisk& disk) {
    return std::ranges::count(context.full_disks, &disk) > 0;
  };
  std::vector<NodeId> nodes = list_unretired_nodes(context);
  std::erase_if(nodes, [&](NodeId node) {
    if (is_full(cluster.get_host(node).get_data_disk())) return true;
    for (size_t position = 0; position < cluster.get_data_disk_count(node); ++position) {
      if (!is_full(cluster.get_data_disk(node, position))) return false;
    }
    return cluster.get_data_disk_count(node) > 0;
  });
  // Two racks share the copies evenly, as far as each has the nodes for that.
  for (size_t rack = 0; rack < 2 && cluster.get_rack_count() == 2; ++rack) {
    const auto count_rack_nodes = [rack](const std::vector<NodeId>& candidates) -> size_t {
      return std::ranges::count_if(candidates,
                                   [rack](NodeId node) { return node.value % 2 == rack; });
    };
    if (count_rack_nodes(nodes) <
        std::min<size_t>(cluster.get_replica_count() / 2,
                         count_rack_nodes(list_unretired_nodes(context)))) {
      return false;
    }
  }
  return satisfies_rack_limit(cluster, nodes);
}

}  // namespace reelfs::simulation
