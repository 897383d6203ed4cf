#include "gateway/activity.h"

#include <algorithm>
#include <numeric>

namespace reelfs::gateway {
namespace {

constexpr size_t kMaximumRateCount = 128;

template <typename Key>
void merge_rates(std::map<Key, double>& rates, const std::map<Key, double>& other_rates) {
  for (const auto& [key, rate] : other_rates) rates[key] += rate;
  if (rates.size() <= kMaximumRateCount) return;
  const auto ranking = rank_rates(rates, kMaximumRateCount);
  rates = {ranking.begin(), ranking.end()};
}

}  // namespace

void OperationCounters::merge_counters(const OperationCounters& other) {
  std::ranges::transform(latency_buckets, other.latency_buckets, latency_buckets.begin(),
                         std::plus());
  total_latency += other.total_latency;
  failure_count += other.failure_count;
}

uint64_t OperationCounters::count_calls() const {
  return std::reduce(latency_buckets.begin(), latency_buckets.end());
}

void Activity::merge_activity(const Activity& other) {
  for (const auto& [method, counters] : other.operations) {
    operations[method].merge_counters(counters);
  }
  merge_rates(directory_rates, other.directory_rates);
  merge_rates(client_rates, other.client_rates);
}

}  // namespace reelfs::gateway
