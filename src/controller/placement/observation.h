#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/health/node_status.h"
#include "controller/placement/request_rates.h"

namespace reelfs::controller {

struct NodeObservation {
  // The node's last report if it is recent, and otherwise nullptr.
  const NodeStatus* status = nullptr;
  // The time since its last report to the present leader of the controller shard.
  Duration silence{};
  // For how long each failed disk has been reported as such. See record_disk_failures.
  std::map<DiskId, Duration> disk_failure_durations;
};

// What the controller knows about the cluster when it plans.
struct Observation {
  // Returns nullptr if no node reports that it leads `shard`.
  [[nodiscard]] const ReplicaStatus* find_leader(ShardId shard) const {
    const auto leader = leaders.find(shard);
    return leader == leaders.end() ? nullptr : leader->second;
  }
  [[nodiscard]] bool is_alive(NodeId node) const { return nodes[node.value].status != nullptr; }
  // Indexed by NodeId, with nullptr for a silent node.
  [[nodiscard]] std::vector<const NodeStatus*> list_statuses() const {
    std::vector<const NodeStatus*> statuses;
    statuses.reserve(nodes.size());
    for (const NodeObservation& node : nodes) statuses.push_back(node.status);
    return statuses;
  }

  // Appends the observation of the next node. `status` must outlive this object.
  void add_node(const NodeStatus* status, Duration silence) {
    nodes.push_back({status, silence});
    if (status == nullptr) return;
    for (const ReplicaStatus& replica : status->replicas) {
      if (!replica.is_serving) continue;
      const ReplicaStatus*& leader = leaders[replica.group.shard];
      if (leader == nullptr || leader->group.term < replica.group.term) leader = &replica;
    }
  }

  // Indexed by NodeId.
  std::vector<NodeObservation> nodes;
  std::map<ShardId, const ReplicaStatus*> leaders;
  // See HandoverMonitor.
  std::vector<Handover> finished_handovers;
  // See GroupSchedule.
  bool is_group_planning_due = true;
  RequestRates balanced_rates;
  std::set<NodeId> slow_nodes;
  // The added shards that may lack the fence of an expired session. See copy_session_fences.
  std::set<ShardId> unfenced_shards;
};

}  // namespace reelfs::controller
