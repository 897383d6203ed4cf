#pragma once

#include <set>
#include <span>
#include <vector>

#include "topology/cluster_map.h"

namespace reelfs::controller {

// Chooses preferred leaders. Idle shards even out the number that each node leads, and busy ones
// the requests of the nodes and of their lanes, of which one can saturate alone. A slow node leads
// only the shards that have no other replica.
class LeaderBalancer {
 public:
  // See compute_request_weights. The arguments must outlive this object.
  LeaderBalancer(const ClusterMap& map, std::span<const double> request_weights,
                 const std::set<NodeId>& slow_nodes);

  // Moves the least loaded replica of each of `shards`, which are in the map, to the front.
  void rebalance_leaders(std::span<ShardInfo* const> shards);
  // The same for a shard that is about to be added.
  void place_leader(ShardInfo& shard);

 private:
  struct Load {
    int shard_count = 0;
    double request_weight = 0;
  };

  // Returns whether a leader has changed.
  bool rebalance_once(std::span<ShardInfo* const> shards, double change_penalty);
  // Requires that the load of `shard` is not counted. Returns whether its leader has changed.
  bool choose_leader(ShardInfo& shard, double change_penalty);
  void add_load(const ShardInfo& shard, int sign);
  [[nodiscard]] double get_request_weight(ShardId shard) const {
    return shard.value < request_weights_.size() ? request_weights_[shard.value] : 0;
  }
  [[nodiscard]] size_t get_lane_index(ShardId shard, NodeId node) const {
    return size_t{node.value} * map_.metadata_lane_count + map_.get_lane(shard).value;
  }
  // Lower is better. Requires that the load of `shard` is not counted.
  [[nodiscard]] std::pair<int64_t, int> compute_cost(const ShardInfo& shard, NodeId node,
                                                     double change_penalty) const;

  const ClusterMap& map_;
  std::span<const double> request_weights_;
  const std::set<NodeId>& slow_nodes_;
  std::vector<Load> node_loads_;
  std::vector<Load> lane_loads_;
};

}  // namespace reelfs::controller
