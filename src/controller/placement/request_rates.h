// The request load of shards, as the controller balances it. See journal/design/placement.md.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

// Requests per second at the leader. An absent shard has none.
using RequestRates = std::map<ShardId, uint64_t>;

// The controller balances peaks that decay slowly, so that a load which comes and goes, or which
// alternates between shards, does not move them back and forth.
void raise_peak_rates(RequestRates& peak_rates, const RequestRates& rates);
// Called once per load interval. 88 calls halve the rates.
void decay_peak_rates(RequestRates& peak_rates);

// Returns the highest rate of which moves could relieve one node. That excludes the node's busiest
// shard, which would load any other node as much.
[[nodiscard]] uint64_t find_highest_movable_rate(const ClusterMap& map, const RequestRates& rates);

// The rates that the controller balances. They change rarely, because each move of a leader
// delays its shard's requests, empties its row cache and gives a lane more followers to send to.
class BalancedRates {
 public:
  static constexpr Duration kHoldTime = 5min;

  BalancedRates() = default;
  BalancedRates(RequestRates rates, size_t node_count, TimePoint now)
      : rates_(std::move(rates)), node_count_(node_count), update_time_(now) {}

  // If `is_node_overloaded`, takes `peak_rates` after kHoldTime, or if their sum has doubled, or if
  // nodes were added. Otherwise takes them only after kHoldTime and if their sum has halved.
  // Returns whether the rates have changed.
  bool update_rates(const RequestRates& peak_rates, size_t node_count, bool is_node_overloaded,
                    TimePoint now);
  [[nodiscard]] const RequestRates& get_rates() const { return rates_; }

 private:
  RequestRates rates_;
  size_t node_count_ = 0;
  TimePoint update_time_;
};

// Returns the weight of each shard's requests, indexed by ShardId, in multiples of the mean weight
// that a shard has for its size. Below `busy_node_request_rate` per node the weights fall to 0.
[[nodiscard]] std::vector<double> compute_request_weights(const ClusterMap& map,
                                                          const RequestRates& rates,
                                                          uint64_t busy_node_request_rate);

}  // namespace reelfs::controller
