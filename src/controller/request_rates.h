// The request load of shards, as the controller balances it. See journal/placement.md.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "topology/cluster_map.h"

namespace reelfs::controller {

// Requests per second at the leader. An absent shard has none.
using RequestRates = std::map<ShardId, uint64_t>;

// The controller balances peaks that decay slowly, so that a load which comes and goes, or which
// alternates between shards, does not move them back and forth.
void raise_peak_rates(RequestRates& peak_rates, const RequestRates& rates);
// Called once per load interval. 88 calls halve the rates.
void decay_peak_rates(RequestRates& peak_rates);

// Returns the weight of each shard's requests, indexed by ShardId, in multiples of the mean weight
// that a shard has for its size. Below `busy_node_request_rate` per node the weights fall to 0.
[[nodiscard]] std::vector<double> compute_request_weights(const ClusterMap& map,
                                                          const RequestRates& peak_rates,
                                                          uint64_t busy_node_request_rate);

}  // namespace reelfs::controller
