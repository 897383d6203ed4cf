#include "controller/placement/leader_balancer.h"

#include <algorithm>
#include <cmath>

namespace reelfs::controller {
namespace {

// The requests of any other node count this much more than those of the preferred leader. Every
// change that requests cause thus has a gain that exceeds the noise of the rates.
constexpr double kLeaderChangePenalty = 1.2;
// Applies to the other shards once one leader changes. Otherwise some would remain just below
// kLeaderChangePenalty, where any noise changes them.
constexpr double kFollowingChangePenalty = 1.1;
constexpr int kMaximumPassCount = 4;

}  // namespace

LeaderBalancer::LeaderBalancer(const ClusterMap& map, std::span<const double> request_weights,
                               const std::set<NodeId>& slow_nodes)
    : map_(map),
      request_weights_(request_weights),
      slow_nodes_(slow_nodes),
      node_loads_(map.nodes.size()),
      lane_loads_(map.nodes.size() * map.metadata_lane_count) {
  for (const ShardInfo& shard : map.shards) {
    if (!shard.is_abandoned) add_load(shard, 1);
  }
}

void LeaderBalancer::rebalance_leaders(std::span<ShardInfo* const> shards) {
  for (int pass = 0; pass < kMaximumPassCount; ++pass) {
    if (!rebalance_once(shards, pass == 0 ? kLeaderChangePenalty : kFollowingChangePenalty)) return;
  }
}

void LeaderBalancer::place_leader(ShardInfo& shard) { choose_leader(shard, kLeaderChangePenalty); }

bool LeaderBalancer::rebalance_once(std::span<ShardInfo* const> shards, double change_penalty) {
  bool has_changed = false;
  for (ShardInfo* shard : shards) {
    add_load(*shard, -1);
    has_changed |= choose_leader(*shard, change_penalty);
  }
  return has_changed;
}

bool LeaderBalancer::choose_leader(ShardInfo& shard, double change_penalty) {
  const auto leader = std::ranges::min_element(shard.replicas, {}, [&](NodeId node) {
    return std::pair(slow_nodes_.contains(node), compute_cost(shard, node, change_penalty));
  });
  std::iter_swap(shard.replicas.begin(), leader);
  add_load(shard, 1);
  return leader != shard.replicas.begin();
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
std::pair<int64_t, int> LeaderBalancer::compute_cost(const ShardInfo& shard, NodeId node,
                                                     double change_penalty) const {
  const Load& node_load = node_loads_[node.value];
  const Load& lane_load = lane_loads_[get_lane_index(shard.id, node)];
  double request_cost =
      get_request_weight(shard.id) *
      (node_load.request_weight + map_.metadata_lane_count * lane_load.request_weight);
  if (node != shard.replicas.front()) request_cost *= change_penalty;
  return {node_load.shard_count + std::llround(request_cost), lane_load.shard_count};
}

}  // namespace reelfs::controller
