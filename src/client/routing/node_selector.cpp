#include "client/routing/node_selector.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/hash.h"

namespace reelfs::client {
namespace {

// Multiplication by an odd constant and a fold of the high bits, twice, mix every input bit.
uint64_t compute_weight(uint64_t seed, uint64_t address_hash) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t weight = (seed ^ address_hash) * kMultiplier;
  weight = (weight ^ (weight >> 32)) * kMultiplier;
  return weight ^ (weight >> 32);
}

}  // namespace

NodeSelector::NodeSelector(std::span<const std::string> addresses,
                           const std::string& preferred_address) {
  for (const std::string& address : addresses) find_or_add_node(address);
  if (!preferred_address.empty()) find_or_add_node(preferred_address).is_preferred = true;
  REELFS_CHECK(!nodes_.empty(), "a client needs at least one node address");
}

void NodeSelector::set_members(std::span<const std::string> addresses) {
  for (Node& node : nodes_) node.is_member = node.is_preferred;
  for (const std::string& address : addresses) {
    if (!address.empty()) find_or_add_node(address).is_member = true;
  }
  ++version_;
}

size_t NodeSelector::select_first_node(Route& route) const {
  if (route.lease_node_index && !is_suspected(*route.lease_node_index))
    return *route.lease_node_index;
  return select_best_node(route);
}

size_t NodeSelector::select_best_node(Route& route) const {
  if (route.selector_version != version_) {
    route.node_index = select_node(route, {}).value_or(0);
    route.selector_version = version_;
  }
  return route.node_index;
}

size_t NodeSelector::select_bulk_node(Route& route, size_t rank) const {
  std::vector<size_t> choices = {select_first_node(route)};
  if (nodes_[choices.front()].is_preferred) return choices.front();
  if (route.holder_index && is_usable(*route.holder_index)) return *route.holder_index;
  while (choices.size() <= rank) {
    const std::optional<size_t> index = select_node(route, choices);
    if (!index || !is_usable(*index)) break;
    choices.push_back(*index);
  }
  return choices[rank % choices.size()];
}

std::optional<size_t> NodeSelector::select_node(const Route& route,
                                                std::span<const size_t> excluded_indexes) const {
  const auto get_rank = [&](size_t index) {
    return std::tuple(!is_suspected(index), is_member(index) && !is_avoided(index),
                      rank_node(route, nodes_[index]));
  };
  std::optional<size_t> best_index;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (std::ranges::find(excluded_indexes, index) != excluded_indexes.end()) continue;
    if (!best_index || get_rank(index) > get_rank(*best_index)) best_index = index;
  }
  return best_index;
}

bool NodeSelector::is_home_node(const Route& route, size_t index) const {
  const auto get_rank = [&](const Node& node) { return rank_node(route, node); };
  return &*std::ranges::max_element(nodes_, {}, get_rank) == &nodes_[index];
}

std::tuple<bool, bool, uint64_t> NodeSelector::rank_node(const Route& route, const Node& node) {
  return {node.is_member, node.is_preferred, compute_weight(route.seed, node.address_hash)};
}

void NodeSelector::set_suspected(size_t index, bool is_suspected) {
  if (std::exchange(nodes_[index].is_suspected, is_suspected) != is_suspected) ++version_;
}

void NodeSelector::set_avoided(size_t index, bool is_avoided) {
  if (std::exchange(nodes_[index].is_avoided, is_avoided) != is_avoided) ++version_;
}

std::optional<size_t> NodeSelector::find_node(const std::string& address) const {
  const auto node = std::ranges::find(nodes_, compute_keyed_hash({}, address), &Node::address_hash);
  if (node == nodes_.end()) return std::nullopt;
  return node - nodes_.begin();
}

NodeSelector::Node& NodeSelector::find_or_add_node(const std::string& address) {
  if (const std::optional<size_t> index = find_node(address)) return nodes_[*index];
  return nodes_.emplace_back(
      Node{.address = address, .address_hash = compute_keyed_hash({}, address)});
}

}  // namespace reelfs::client
