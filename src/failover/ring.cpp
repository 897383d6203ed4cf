#include "failover/ring.h"

#include <algorithm>
#include <map>
#include <set>

namespace reelfs::failover {

Ring::Ring(const ClusterMap& map) {
  std::set<std::string> hosts;
  std::map<std::string_view, size_t> domain_sizes;
  std::map<std::pair<size_t, std::string_view>, NodeId> ordered_nodes;
  for (const NodeInfo& node : map.nodes) {
    if (node.state == NodeState::kRemoved) continue;
    if (!hosts.insert(node.address.substr(0, node.address.rfind(':'))).second) continue;
    ordered_nodes[{domain_sizes[node.failure_domain]++, node.failure_domain}] = node.id;
  }
  for (const auto& [position, node] : ordered_nodes) nodes_.push_back(node);
}

std::vector<NodeId> Ring::list_candidates(Ipv4Address address) const {
  const size_t home_index = address.value % nodes_.size();
  const size_t rotation = address.value / nodes_.size();
  const size_t successor_count = std::min(kMaximumSuccessorCount, nodes_.size() - 1);
  std::vector<NodeId> candidates{nodes_[home_index]};
  for (size_t rank = 0; rank < successor_count; ++rank) {
    const size_t distance = 1 + ((rotation + rank) % successor_count);
    candidates.push_back(nodes_[(home_index + distance) % nodes_.size()]);
  }
  return candidates;
}

std::optional<NodeId> Ring::find_first_running_node(
    Ipv4Address address, const std::function<bool(NodeId)>& is_node_silent) const {
  for (size_t distance = 0; distance < nodes_.size(); ++distance) {
    const NodeId node = nodes_[(address.value + distance) % nodes_.size()];
    if (!is_node_silent(node)) return node;
  }
  return std::nullopt;
}

std::vector<NodeId> Ring::list_neighbors(NodeId node) const {
  const size_t own_index = std::ranges::find(nodes_, node) - nodes_.begin();
  std::vector<NodeId> neighbors;
  for (size_t distance = 1; own_index < nodes_.size() && distance < nodes_.size(); ++distance) {
    if (std::min(distance, nodes_.size() - distance) > kMaximumSuccessorCount) continue;
    neighbors.push_back(nodes_[(own_index + distance) % nodes_.size()]);
  }
  return neighbors;
}

}  // namespace reelfs::failover
