#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "controller/observation.h"
#include "controller/placement.h"

namespace reelfs::controller {

// A shard or a chunk group of the map that is being planned. It is moving while `leaving` is not
// empty, and its new member is then the last.
struct ReplicaSet {
  std::vector<NodeId>* members = nullptr;
  std::vector<NodeId>* leaving = nullptr;
  uint64_t byte_count = 0;
  // False while its content could not be copied.
  bool is_movable = false;
  // See compute_request_weights.
  double request_weight = 0;
  // The node that sends the content to a new member, if only one does.
  std::optional<NodeId> sender;
};

// Replaces members of one kind of replica set, one member of a set at a time.
class Balancer {
 public:
  Balancer(const ClusterMap& map, const Observation& observation, std::vector<ReplicaSet> sets,
           Placement::Layout layout, uint32_t maximum_moves_per_node);

  // Moves members off the nodes that are not active, the most endangered sets first.
  void evacuate_nodes();
  // Moves members to other failure domains or less loaded nodes. Each `round` examines a bounded
  // part of the sets.
  void rebalance_sets(uint64_t round);
  // Returns the members for an additional set.
  std::optional<std::vector<NodeId>> place_new_set();

 private:
  [[nodiscard]] bool is_active(NodeId node) const {
    return map_.nodes[node.value].state == NodeState::kActive;
  }
  [[nodiscard]] bool has_move_capacity(NodeId node) const {
    return incoming_move_counts_[node.value] < maximum_moves_per_node_;
  }
  [[nodiscard]] size_t count_silent_members(const ReplicaSet& set) const;
  [[nodiscard]] uint64_t compute_weight(const ReplicaSet& set) const;
  void evacuate_set(ReplicaSet& set);
  void rebalance_set(ReplicaSet& set);
  std::optional<NodeId> choose_replacement(const ReplicaSet& set, NodeId source,
                                           uint64_t load_limit);
  // Has no effect if `destination` has no capacity for another move.
  void start_move(ReplicaSet& set, NodeId source, NodeId destination);
  void count_move(const ReplicaSet& set);

  const ClusterMap& map_;
  const Observation& observation_;
  std::vector<ReplicaSet> sets_;
  uint32_t maximum_moves_per_node_;
  Placement placement_;
  // The weight of an empty, idle set. It stands for the data and the requests that it will get.
  uint64_t base_weight_ = 0;
  // The mean weight of a set, without its requests.
  uint64_t mean_size_weight_ = 0;
  // Indexed by NodeId.
  std::vector<uint32_t> incoming_move_counts_;
  std::vector<uint32_t> outgoing_move_counts_;
};

}  // namespace reelfs::controller
