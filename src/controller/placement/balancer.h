#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "controller/capacity/space_budget.h"
#include "controller/placement/observation.h"
#include "controller/placement/placement.h"

namespace reelfs::controller {

// A shard of the map that is being planned.
struct ReplicaSet {
  [[nodiscard]] bool is_changing() const { return !pending_members.empty() || !leaving->empty(); }
  std::vector<NodeId>* members = nullptr;
  std::vector<NodeId>* leaving = nullptr;
  uint64_t byte_count = 0;
  // False while its content could not be copied.
  bool is_movable = false;
  // See compute_request_weights.
  double request_weight = 0;
  // The node that sends the content to a new member, if only one does.
  std::optional<NodeId> sender;
  // The members that are not voters yet.
  std::vector<NodeId> pending_members;
  // The members that can catch up only through a snapshot.
  std::vector<NodeId> outdated_members;
  // The members that have received the shard. Such a learner may wait for a second one, whose move
  // it must not prevent by counting as a move itself.
  std::vector<NodeId> copied_members;
};

// Adds, removes and replaces the replicas of shards. A shard grows or shrinks in one step, because
// a rack can have half of an even number of voters.
class Balancer {
 public:
  // Each set should have `member_count` members.
  Balancer(const ClusterMap& map, const Observation& observation, std::vector<ReplicaSet> sets,
           size_t member_count, uint32_t maximum_moves_per_node);

  // Removes members from each set that has too many.
  void shrink_sets();
  // Adds members to the sets that have too few.
  void grow_sets();
  // Moves members off the nodes that are not active, and pending ones off failed disks, the most
  // endangered sets first.
  void evacuate_nodes();
  // Moves members to nodes with more space. A voter that is out of space, and that no node can
  // replace, is removed if replica_count others work.
  void move_sets_off_full_nodes();
  // Moves members to other failure domains or less loaded nodes. Each `round` examines a bounded
  // part of the sets.
  void rebalance_sets(uint64_t round);
  // Returns the members for an additional set.
  std::optional<std::vector<NodeId>> place_new_set();

 private:
  using NodeFilter = std::function<bool(NodeId)>;
  static constexpr uint64_t kNoLoadLimit = std::numeric_limits<uint64_t>::max();

  // Ordered by urgency. A move waits only for those that are at least as urgent.
  enum MoveKind : uint8_t { kRepair, kDrain, kRebalance, kMoveKindCount };
  [[nodiscard]] bool is_active(NodeId node) const {
    return map_.nodes[node.value].accepts_shards();
  }
  [[nodiscard]] bool has_move_capacity(NodeId node, MoveKind kind) const {
    return incoming_move_counts_[node.value][kind] < maximum_moves_per_node_;
  }
  [[nodiscard]] MoveKind classify_move(NodeId source) const;
  // False if a change of `set` that is not urgent should wait.
  [[nodiscard]] bool can_start_optional_change(const ReplicaSet& set) const;
  // Returns the member that shares the most failure domains, and then has the highest load.
  [[nodiscard]] NodeId find_worst_member(const ReplicaSet& set) const;
  // Appends nodes up to member_count_, or none if the candidates do not suffice. Below
  // replica_count, appends any one node that has space.
  std::vector<NodeId> complete_members(const std::vector<NodeId>& members, uint64_t byte_count);
  [[nodiscard]] size_t count_silent_members(const ReplicaSet& set) const;
  [[nodiscard]] uint64_t compute_weight(const ReplicaSet& set) const;
  [[nodiscard]] bool has_failed_disk(NodeId node) const;
  [[nodiscard]] std::optional<NodeId> find_evacuation_source(const ReplicaSet& set) const;
  void evacuate_set(ReplicaSet& set);
  void rebalance_set(ReplicaSet& set);
  std::optional<NodeId> choose_replacement(const ReplicaSet& set, NodeId source,
                                           uint64_t load_limit, const NodeFilter& is_allowed);
  std::optional<NodeId> choose_node_with_more_space(const ReplicaSet& set, NodeId source);
  [[nodiscard]] bool should_drop_voter(const ReplicaSet& set, NodeId node) const;
  void remove_member(ReplicaSet& set, NodeId node);
  // Has no effect if `destination` has no capacity for another move.
  void start_move(ReplicaSet& set, NodeId source, NodeId destination);
  void count_move(const ReplicaSet& set, NodeId destination);

  const ClusterMap& map_;
  const Observation& observation_;
  std::vector<ReplicaSet> sets_;
  size_t member_count_;
  uint32_t maximum_moves_per_node_;
  Placement placement_;
  SpaceBudget space_;
  // The weight of an empty, idle set. It stands for the data and the requests that it will get.
  uint64_t base_weight_ = 0;
  // The mean weight of a set, without its requests.
  uint64_t mean_size_weight_ = 0;
  // Indexed by NodeId. The count of a kind includes the more urgent kinds.
  std::vector<std::array<uint32_t, kMoveKindCount>> incoming_move_counts_;
  std::vector<uint32_t> outgoing_move_counts_;
};

}  // namespace reelfs::controller
