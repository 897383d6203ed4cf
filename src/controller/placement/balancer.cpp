#include "controller/placement/balancer.h"

#include <algorithm>
#include <utility>

#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

constexpr size_t kSetsPerRebalancingRound = 256;
constexpr int kWeightLimitIterationCount = 4;
constexpr double kMaximumShareOfNodeLoad = 1.0 / 3;
constexpr Duration kStalledDestinationTimeout = 30s;

// The followers of one very busy set have less to do than its leader. The limit keeps such a set
// from displacing all others from their nodes. It depends on the weights that it lowers.
void limit_request_weights(const ClusterMap& map, std::vector<ReplicaSet>& sets) {
  const auto node_count = std::ranges::count(map.nodes, NodeState::kActive, &NodeInfo::state);
  for (int iteration = 0; iteration < kWeightLimitIterationCount; ++iteration) {
    double total_weight = 0;
    for (const ReplicaSet& set : sets) {
      total_weight += (1 + set.request_weight) * static_cast<double>(set.members->size());
    }
    const double limit = kMaximumShareOfNodeLoad * total_weight /
                         static_cast<double>(std::max<int64_t>(node_count, 1));
    for (ReplicaSet& set : sets) set.request_weight = std::min(set.request_weight, limit);
  }
}

}  // namespace

Balancer::Balancer(const ClusterMap& map, const Observation& observation,
                   std::vector<ReplicaSet> sets, size_t member_count,
                   uint32_t maximum_moves_per_node)
    : map_(map),
      observation_(observation),
      sets_(std::move(sets)),
      member_count_(member_count),
      maximum_moves_per_node_(maximum_moves_per_node),
      placement_(map.nodes),
      space_(map, observation),
      incoming_move_counts_(map.nodes.size()),
      outgoing_move_counts_(map.nodes.size()) {
  for (const NodeInfo& node : map.nodes) {
    const NodeStatus* status = observation.nodes[node.id.value].status;
    placement_.set_candidate(node.id, is_active(node.id) && status != nullptr &&
                                          !space_.is_full(node.id) && !status->is_disk_stalled);
  }
  uint64_t total_bytes = 0;
  for (const ReplicaSet& set : sets_) total_bytes += set.byte_count;
  base_weight_ = compute_base_weight(total_bytes, sets_.size());
  mean_size_weight_ = base_weight_ + total_bytes / sets_.size();
  limit_request_weights(map, sets_);
  for (const ReplicaSet& set : sets_) {
    placement_.add_set(*set.members, compute_weight(set));
    for (const NodeId node : set.pending_members) {
      if (std::ranges::count(set.copied_members, node) == 0) count_move(set, node);
    }
    for (const NodeId node : *set.leaving) space_.remove_copy(node, set.byte_count);
  }
}

void Balancer::shrink_sets() {
  const auto is_working = [&](NodeId node) {
    return observation_.is_alive(node) && !observation_.nodes[node.value].status->is_disk_stalled;
  };
  for (ReplicaSet& set : sets_) {
    bool must_wait = set.is_changing();
    while (set.is_movable && set.members->size() > member_count_) {
      NodeId node = std::ranges::min(*set.members, {}, [&](NodeId member) {
        return std::pair(is_working(member), is_active(member));
      });
      if (std::exchange(must_wait, false) && is_active(node)) break;
      if (is_active(node) && is_working(node)) node = find_worst_member(set);
      record_coverage("controller.shrink_set");
      remove_member(set, node);
    }
  }
}

void Balancer::remove_member(ReplicaSet& set, NodeId node) {
  placement_.remove_weight(node, compute_weight(set));
  space_.remove_copy(node, set.byte_count);
  std::erase(*set.members, node);
  std::erase(set.pending_members, node);
  set.leaving->push_back(node);
}

void Balancer::grow_sets() {
  // An even number of voters tolerates no more failures than one less, so such sets go first.
  for (const size_t parity : {0, 1}) {
    for (ReplicaSet& set : sets_) {
      const size_t size = set.members->size();
      if (size >= member_count_ || size % 2 != parity || !can_start_optional_change(set)) continue;
      const std::vector<NodeId> members = complete_members(*set.members, set.byte_count);
      const std::span new_members = std::span(members).subspan(size);
      const auto has_capacity = [&](NodeId node) { return has_move_capacity(node, kRebalance); };
      if (!std::ranges::all_of(new_members, has_capacity)) continue;
      for (const NodeId node : new_members) {
        record_coverage("controller.grow_set");
        set.members->push_back(node);
        set.pending_members.push_back(node);
        placement_.add_last_member(*set.members, compute_weight(set));
        count_move(set, node);
      }
    }
  }
}

void Balancer::evacuate_nodes() {
  std::vector<ReplicaSet*> affected_sets;
  for (ReplicaSet& set : sets_) {
    if (set.is_movable && find_evacuation_source(set)) affected_sets.push_back(&set);
  }
  std::ranges::sort(affected_sets, std::greater(), [&](const ReplicaSet* set) {
    return std::pair(count_silent_members(*set), set - sets_.data());
  });
  for (ReplicaSet* set : affected_sets) evacuate_set(*set);
}

void Balancer::rebalance_sets(uint64_t round) {
  for (size_t step = 0; step < std::min(sets_.size(), kSetsPerRebalancingRound); ++step) {
    ReplicaSet& set = sets_[(round * kSetsPerRebalancingRound + step) % sets_.size()];
    if (can_start_optional_change(set)) rebalance_set(set);
  }
}

std::optional<std::vector<NodeId>> Balancer::place_new_set() {
  // The nodes that have space would be in too few failure domains.
  if (space_.is_cluster_full()) return std::nullopt;
  auto members = placement_.place_new_set(map_.replica_count, base_weight_);
  if (!members) return std::nullopt;
  members = complete_members(*members, 0);
  for (size_t size = map_.replica_count + 1; size <= members->size(); ++size) {
    placement_.add_last_member(std::span(*members).first(size), base_weight_);
  }
  return members;
}

Balancer::MoveKind Balancer::classify_move(NodeId source) const {
  if (is_active(source)) return space_.is_full(source) ? kDrain : kRebalance;
  return observation_.is_alive(source) ? kDrain : kRepair;
}

bool Balancer::can_start_optional_change(const ReplicaSet& set) const {
  // The senders are the busiest nodes.
  if (set.sender && outgoing_move_counts_[set.sender->value] >= maximum_moves_per_node_)
    return false;
  return set.is_movable && !set.is_changing() && count_silent_members(set) == 0;
}

NodeId Balancer::find_worst_member(const ReplicaSet& set) const {
  return std::ranges::max(*set.members, {}, [&](NodeId node) {
    return std::pair(placement_.count_domain_conflicts(node, *set.members),
                     placement_.get_load(node));
  });
}

std::vector<NodeId> Balancer::complete_members(const std::vector<NodeId>& members,
                                               uint64_t byte_count) {
  std::vector<NodeId> completed = members;
  if (members.size() < map_.replica_count) {
    const auto has_space = [&](NodeId node) { return space_.can_hold(node, byte_count); };
    if (const auto node = placement_.choose_node(members, kNoLoadLimit, has_space))
      completed.push_back(*node);
    return completed;
  }
  while (completed.size() < member_count_) {
    const std::optional<NodeId> node = placement_.choose_node(
        completed, kNoLoadLimit,
        [&](NodeId candidate) { return space_.can_hold_with_margin(candidate, byte_count); });
    if (!node || placement_.overloads_domain(*node, completed, member_count_)) return members;
    completed.push_back(*node);
  }
  return completed;
}

size_t Balancer::count_silent_members(const ReplicaSet& set) const {
  return std::ranges::count_if(*set.members,
                               [&](NodeId node) { return !observation_.is_alive(node); });
}

uint64_t Balancer::compute_weight(const ReplicaSet& set) const {
  return base_weight_ + set.byte_count +
         static_cast<uint64_t>(set.request_weight * static_cast<double>(mean_size_weight_));
}

bool Balancer::has_failed_disk(NodeId node) const {
  const NodeObservation& observed = observation_.nodes[node.value];
  if (observed.status == nullptr) return false;
  const auto stall = observed.disk_failure_durations.find(observed.status->disk);
  return observed.status->get_disk_condition() == DiskCondition::kFailing ||
         (stall != observed.disk_failure_durations.end() &&
          stall->second >= kStalledDestinationTimeout);
}

// Prefers a member that does not work. Only the move of a working voter waits for other changes.
std::optional<NodeId> Balancer::find_evacuation_source(const ReplicaSet& set) const {
  std::optional<NodeId> source;
  for (const NodeId node : *set.members) {
    const bool is_pending = std::ranges::count(set.pending_members, node) > 0;
    if (is_active(node) && (!is_pending || !has_failed_disk(node))) continue;
    const bool is_working = observation_.is_alive(node) && !has_failed_disk(node) &&
                            map_.nodes[node.value].state != NodeState::kDead;
    if (!is_working || (!source && (is_pending || !set.is_changing()))) source = node;
  }
  return source;
}

void Balancer::evacuate_set(ReplicaSet& set) {
  const std::optional<NodeId> source = find_evacuation_source(set);
  std::optional<NodeId> destination =
      choose_replacement(set, source.value(), kNoLoadLimit,
                         [&](NodeId node) { return space_.can_hold(node, set.byte_count); });
  if (!destination) {
    destination = choose_replacement(set, *source, kNoLoadLimit, [](NodeId) { return true; });
  }
  if (destination) start_move(set, *source, *destination);
}

void Balancer::rebalance_set(ReplicaSet& set) {
  const auto count_conflicts = [&](NodeId node, NodeId source) {
    std::vector<NodeId> others = *set.members;
    std::erase(others, source);
    return placement_.count_domain_conflicts(node, others);
  };
  const auto has_space = [&](NodeId node) {
    return space_.can_hold_with_margin(node, set.byte_count);
  };
  const NodeId source = find_worst_member(set);
  const size_t conflict_count = count_conflicts(source, source);
  if (conflict_count > 0) {
    const std::optional<NodeId> destination =
        choose_replacement(set, source, kNoLoadLimit, has_space);
    if (destination && count_conflicts(*destination, source) < conflict_count) {
      start_move(set, source, *destination);
      return;
    }
  }
  // The margin exceeds the weight, so every move narrows the gap and none is undone.
  const uint64_t margin = compute_weight(set) + (base_weight_ + set.byte_count) / 2 +
                          placement_.get_mean_load() / kLoadToleranceDivisor;
  if (placement_.get_load(source) <= margin) return;
  const std::optional<NodeId> destination =
      choose_replacement(set, source, placement_.get_load(source) - margin, has_space);
  if (destination && count_conflicts(*destination, source) <= conflict_count) {
    start_move(set, source, *destination);
  }
}

std::optional<NodeId> Balancer::choose_replacement(const ReplicaSet& set, NodeId source,
                                                   uint64_t load_limit,
                                                   const NodeFilter& is_allowed) {
  std::vector<NodeId> others = *set.members;
  std::erase(others, source);
  const bool was_candidate = placement_.set_candidate(source, false);
  std::optional<NodeId> destination = placement_.choose_node(others, load_limit, is_allowed);
  const MoveKind kind = classify_move(source);
  if (destination && !has_move_capacity(*destination, kind)) {
    // A node that is as safe, and not above the mean load, is better than a wait for the best one.
    const std::optional<NodeId> alternative = placement_.choose_node(
        others, std::min(load_limit, placement_.get_mean_load() + 1),
        [&](NodeId node) { return has_move_capacity(node, kind) && is_allowed(node); });
    if (alternative && placement_.count_domain_conflicts(*alternative, others) ==
                           placement_.count_domain_conflicts(*destination, others)) {
      destination = alternative;
    }
  }
  placement_.set_candidate(source, was_candidate);
  return destination;
}

void Balancer::start_move(ReplicaSet& set, NodeId source, NodeId destination) {
  if (!has_move_capacity(destination, classify_move(source))) return;
  record_coverage("controller.start_move");
  placement_.move_weight(source, destination, compute_weight(set));
  space_.remove_copy(source, set.byte_count);
  std::erase(*set.members, source);
  set.members->push_back(destination);
  std::erase(*set.leaving, destination);
  set.leaving->push_back(source);
  std::erase(set.pending_members, source);
  set.pending_members.push_back(destination);
  count_move(set, destination);
}

void Balancer::count_move(const ReplicaSet& set, NodeId destination) {
  MoveKind kind = kRebalance;
  for (const NodeId source : *set.leaving) kind = std::min(kind, classify_move(source));
  for (uint32_t& count : std::span(incoming_move_counts_[destination.value]).subspan(kind)) {
    ++count;
  }
  space_.add_copy(destination, set.byte_count);
  if (set.sender) ++outgoing_move_counts_[set.sender->value];
}

}  // namespace reelfs::controller
