// The part of Balancer that reacts to full disks.
#include <algorithm>

#include "controller/placement/balancer.h"
#include "runtime/test_hooks.h"

namespace reelfs::controller {

void Balancer::move_sets_off_full_nodes() {
  for (ReplicaSet& set : sets_) {
    if (!set.is_movable) continue;
    // A move finishes before the next starts, unless its destination has become full.
    std::vector<NodeId> sources = set.is_changing() ? set.pending_members : *set.members;
    std::erase_if(sources, [&](NodeId node) { return !space_.is_full(node); });
    std::ranges::sort(sources, {}, [&](NodeId node) { return space_.get_remaining_bytes(node); });
    for (const NodeId source : sources) {
      if (const std::optional<NodeId> destination = choose_node_with_more_space(set, source)) {
        record_coverage("controller.move_off_full_node");
        start_move(set, source, *destination);
        break;
      }
      if (should_drop_voter(set, source)) {
        record_coverage("controller.drop_full_voter");
        remove_member(set, source);
        break;
      }
    }
  }
}

// Lack of space never puts more copies into one failure domain.
std::optional<NodeId> Balancer::choose_node_with_more_space(const ReplicaSet& set, NodeId source) {
  // Such a shard takes no new data until it has a member with any space.
  const bool is_blocked_shard =
      !space_.is_cluster_full() &&
      std::ranges::all_of(*set.members, [&](NodeId node) { return space_.is_full(node); });
  std::vector<NodeId> others = *set.members;
  std::erase(others, source);
  const size_t conflict_limit = placement_.count_domain_conflicts(source, others);
  return choose_replacement(set, source, kNoLoadLimit, [&](NodeId node) {
    return (is_blocked_shard || space_.can_hold(node, set.byte_count)) &&
           placement_.count_domain_conflicts(node, others) <= conflict_limit;
  });
}

// The voter would otherwise use up its reserve, and could then not even apply deletions. grow_sets
// adds a voter again when a node has space.
bool Balancer::should_drop_voter(const ReplicaSet& set, NodeId node) const {
  const auto working_count = std::ranges::count_if(
      *set.members, [&](NodeId member) { return placement_.is_candidate(member); });
  const NodeStatus& status = *observation_.nodes[node.value].status;
  // A node that does not vote yet adds no fault tolerance, so it leaves at once.
  if (!status.is_out_of_space && !status.write_limit.is_below_margin &&
      std::ranges::count(set.pending_members, node) == 0) {
    return false;
  }
  // Such a voter acknowledges nothing, and its old rows occupy the space that its snapshot needs.
  if (status.is_out_of_space && std::ranges::count(set.outdated_members, node) > 0)
    return 2 * working_count > map_.replica_count;
  return !space_.is_cluster_full() && working_count >= map_.replica_count;
}

}  // namespace reelfs::controller
