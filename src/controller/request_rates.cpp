#include "controller/request_rates.h"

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

bool BalancedRates::update_rates(const RequestRates& peak_rates, size_t node_count, TimePoint now) {
  if (now - update_time_ < kHoldTime && node_count == node_count_ &&
      sum_rates(peak_rates) <= 2 * sum_rates(rates_)) {
    return false;
  }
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
