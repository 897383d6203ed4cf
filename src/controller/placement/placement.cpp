#include "controller/placement/placement.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace reelfs::controller {
namespace {

// More than the other members of the largest set, so that no rack conflict outweighs a shared host.
constexpr size_t kInnerConflictWeight = 5;

constexpr uint64_t kMinimumBaseWeight = uint64_t{256} << 20;

}  // namespace

uint64_t compute_base_weight(uint64_t total_bytes, size_t set_count) {
  return std::max(kMinimumBaseWeight, total_bytes / std::max<size_t>(set_count, 1) / 4);
}

// Multiplicative hashing with the golden ratio, applied twice.
uint64_t mix_bits(uint64_t value) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  value *= kMultiplier;
  return (value ^ (value >> 32)) * kMultiplier;
}

Placement::Placement(const std::vector<NodeInfo>& nodes) {
  const std::vector<uint32_t> outer_domains = number_failure_domains(nodes, DomainLevel::kOuter);
  const std::vector<uint32_t> inner_domains = number_failure_domains(nodes, DomainLevel::kInner);
  std::set<uint32_t> active_domains;
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes_.push_back({.outer_domain = outer_domains[index], .inner_domain = inner_domains[index]});
    if (nodes[index].state == NodeState::kActive) active_domains.insert(outer_domains[index]);
  }
  // As in choose_voter_count.
  outer_domain_count_ = active_domains.size();
}

void Placement::add_set(std::span<const NodeId> members, uint64_t weight) {
  for (size_t size = 1; size <= members.size(); ++size)
    add_last_member(members.first(size), weight);
}

void Placement::add_last_member(std::span<const NodeId> members, uint64_t weight) {
  NodeLoad& node = nodes_[members.back().value];
  node.load += weight;
  for (const NodeId peer : members.first(members.size() - 1)) {
    node.peers.push_back(peer);
    nodes_[peer.value].peers.push_back(members.back());
  }
}

void Placement::move_weight(NodeId source, NodeId destination, uint64_t weight) {
  nodes_[source.value].load -= weight;
  nodes_[destination.value].load += weight;
}

std::optional<NodeId> Placement::choose_node(std::span<const NodeId> members, uint64_t load_limit,
                                             const std::function<bool(NodeId)>& is_allowed) {
  std::vector<int> shared_set_counts(nodes_.size());
  for (const NodeId member : members) {
    for (const NodeId peer : nodes_[member.value].peers) ++shared_set_counts[peer.value];
  }
  const uint64_t mean_load = get_mean_load();
  const uint64_t salt = ++choice_count_ << 32;
  std::optional<NodeId> best_node;
  std::tuple<size_t, bool, int, uint64_t, uint64_t> best_cost;
  for (NodeId node; node.value < nodes_.size(); node = node.get_next()) {
    const NodeLoad& entry = nodes_[node.value];
    if (!entry.is_candidate || entry.load >= load_limit) continue;
    if (std::ranges::find(members, node) != members.end() || (is_allowed && !is_allowed(node)))
      continue;
    const bool is_above_mean = entry.load > mean_load;
    const std::tuple cost(count_domain_conflicts(node, members), is_above_mean,
                          is_above_mean ? 0 : -shared_set_counts[node.value], entry.load,
                          mix_bits(salt + node.value));
    if (!best_node || cost < best_cost) {
      best_node = node;
      best_cost = cost;
    }
  }
  return best_node;
}

std::optional<std::vector<NodeId>> Placement::place_new_set(size_t member_count, uint64_t weight) {
  std::vector<NodeId> members;
  while (members.size() < member_count) {
    const std::optional<NodeId> node = choose_node(members);
    if (!node) return std::nullopt;
    members.push_back(*node);
  }
  add_set(members, weight);
  return members;
}

size_t Placement::count_domain_conflicts(NodeId node, std::span<const NodeId> members) const {
  const NodeLoad& own = nodes_[node.value];
  size_t conflict_count = 0;
  for (const NodeId member : members) {
    const NodeLoad& other = nodes_[member.value];
    if (member == node || other.outer_domain != own.outer_domain) continue;
    conflict_count += other.inner_domain == own.inner_domain ? kInnerConflictWeight : 1;
  }
  return conflict_count;
}

bool Placement::overloads_domain(NodeId node, std::span<const NodeId> members,
                                 size_t member_count) const {
  return count_domain_conflicts(node, members) >=
         std::min(kInnerConflictWeight, get_rack_limit(member_count, outer_domain_count_));
}

uint64_t Placement::get_mean_load() const {
  uint64_t total_load = 0;
  uint64_t candidate_count = 0;
  for (const NodeLoad& node : nodes_) {
    if (!node.is_candidate) continue;
    total_load += node.load;
    ++candidate_count;
  }
  return candidate_count == 0 ? 0 : total_load / candidate_count;
}

}  // namespace reelfs::controller
