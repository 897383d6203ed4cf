#include "controller/placement/request_rates.h"

#include <algorithm>
#include <utility>

namespace reelfs::controller {
namespace {

constexpr uint64_t kDecayDivisor = 128;
// In a busy cluster, all requests together weigh this many times as much as all sizes.
constexpr double kMeanRequestWeight = 4;

uint64_t sum_rates(const RequestRates& rates) {
  uint64_t sum = 0;
  for (const auto& [shard, rate] : rates) sum += rate;
  return sum;
}

}  // namespace

void raise_peak_rates(RequestRates& peak_rates, const RequestRates& rates) {
  for (const auto& [shard, rate] : rates) peak_rates[shard] = std::max(peak_rates[shard], rate);
}

void decay_peak_rates(RequestRates& peak_rates) {
  for (auto& [shard, rate] : peak_rates) rate -= (rate + kDecayDivisor - 1) / kDecayDivisor;
  std::erase_if(peak_rates, [](const auto& entry) { return entry.second == 0; });
}

uint64_t find_highest_movable_rate(const ClusterMap& map, const RequestRates& rates) {
  std::vector<uint64_t> movable_rates(map.nodes.size());
  std::vector<uint64_t> busiest_shard_rates(map.nodes.size());
  for (const auto& [shard, rate] : rates) {
    if (shard.value >= map.shards.size()) continue;
    const size_t index = map.shards[shard.value].replicas.front().value;
    movable_rates[index] += std::min(busiest_shard_rates[index], rate);
    busiest_shard_rates[index] = std::max(busiest_shard_rates[index], rate);
  }
  return std::ranges::max(movable_rates);
}

bool BalancedRates::update_rates(const RequestRates& peak_rates, size_t node_count,
                                 bool is_node_overloaded, TimePoint now) {
  const bool has_hold_ended = now - update_time_ >= kHoldTime;
  const uint64_t peak_sum = sum_rates(peak_rates);
  const uint64_t balanced_sum = sum_rates(rates_);
  const bool is_due = is_node_overloaded ? has_hold_ended || node_count != node_count_ ||
                                               peak_sum > 2 * balanced_sum
                                         : has_hold_ended && 2 * peak_sum < balanced_sum;
  if (!is_due) return false;
  node_count_ = node_count;
  update_time_ = now;
  return std::exchange(rates_, peak_rates) != peak_rates;
}

std::vector<double> compute_request_weights(const ClusterMap& map, const RequestRates& rates,
                                            uint64_t busy_node_request_rate) {
  std::vector<double> weights(map.shards.size());
  double total_rate = 0;
  for (const auto& [shard, rate] : rates) {
    if (shard.value >= weights.size()) continue;
    weights[shard.value] = static_cast<double>(rate);
    total_rate += weights[shard.value];
  }
  const uint64_t node_count = std::ranges::count(map.nodes, NodeState::kActive, &NodeInfo::state);
  const auto busy_rate =
      static_cast<double>(std::max<uint64_t>(busy_node_request_rate * node_count, 1));
  const double scale =
      kMeanRequestWeight * static_cast<double>(weights.size()) / std::max(total_rate, busy_rate);
  for (double& weight : weights) weight *= scale;
  return weights;
}

}  // namespace reelfs::controller
