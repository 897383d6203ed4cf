#include "controller/leader_balancer.h"

#include <algorithm>
#include <cmath>

namespace reelfs::controller {
namespace {

// The requests of any other node count this much more than those of the preferred leader. Every
// change that requests cause thus has a gain that exceeds the noise of the rates.
constexpr double kLeaderChangePenalty = 1.2;

}  // namespace

LeaderBalancer::LeaderBalancer(const ClusterMap& map, std::span<const double> request_weights,
                               const std::set<NodeId>& slow_nodes)
    : map_(map),
      request_weights_(request_weights),
      slow_nodes_(slow_nodes),
      node_loads_(map.nodes.size()),
      lane_loads_(map.nodes.size() * map.metadata_lane_count) {
  for (const ShardInfo& shard : map.shards) add_load(shard, 1);
}

void LeaderBalancer::rebalance_leader(ShardInfo& shard) {
  add_load(shard, -1);
  place_leader(shard);
}

void LeaderBalancer::place_leader(ShardInfo& shard) {
  const auto leader = std::ranges::min_element(shard.replicas, {}, [&](NodeId node) {
    return std::pair(slow_nodes_.contains(node), compute_cost(shard, node));
  });
  std::iter_swap(shard.replicas.begin(), leader);
  add_load(shard, 1);
}

void LeaderBalancer::add_load(const ShardInfo& shard, int sign) {
  const NodeId node = shard.replicas.front();
  for (Load* load : {&node_loads_[node.value], &lane_loads_[get_lane_index(shard.id, node)]}) {
    load->shard_count += sign;
    load->request_weight += sign * get_request_weight(shard.id);
  }
}

// The first element is what the shard would add to the sum of the squares of all shard counts and
// request weights. Every change lowers that sum, so the changes end.
std::pair<int64_t, int> LeaderBalancer::compute_cost(const ShardInfo& shard, NodeId node) const {
  const Load& node_load = node_loads_[node.value];
  const Load& lane_load = lane_loads_[get_lane_index(shard.id, node)];
  double request_cost =
      get_request_weight(shard.id) *
      (node_load.request_weight + map_.metadata_lane_count * lane_load.request_weight);
  if (node != shard.replicas.front()) request_cost *= kLeaderChangePenalty;
  return {node_load.shard_count + std::llround(request_cost), lane_load.shard_count};
}

}  // namespace reelfs::controller
