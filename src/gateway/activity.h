// What gateways have measured. The codec supports these types.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "rpc/method.h"

namespace reelfs::gateway {

// Bucket i counts the latencies below kFirstLatencyBound * 2^i that no earlier bucket counts. The
// last bucket has no bound.
inline constexpr Duration kFirstLatencyBound = 32us;
inline constexpr size_t kLatencyBucketCount = 20;

constexpr std::chrono::duration<double> get_latency_bound(size_t bucket_index) {
  return kFirstLatencyBound * (int64_t{1} << bucket_index);
}

struct OperationCounters {
  void merge_counters(const OperationCounters& other);
  [[nodiscard]] uint64_t count_calls() const;

  std::array<uint64_t, kLatencyBucketCount> latency_buckets{};
  Duration total_latency{};
  // The calls that the cluster could not serve. An answer such as ENOENT is not a failure.
  uint64_t failure_count = 0;
};

struct Activity {
  // Adds `other`, and keeps the highest rates.
  void merge_activity(const Activity& other);

  // Since the node started.
  std::map<MethodId, OperationCounters> operations;
  // Estimated requests per second over the last few seconds. A client is "credential@host".
  std::map<InodeId, double> directory_rates;
  std::map<std::string, double> client_rates;
};

// Returns the `limit` highest of `rates`, the highest first.
template <typename Key>
std::vector<std::pair<Key, double>> rank_rates(const std::map<Key, double>& rates, size_t limit) {
  std::vector<std::pair<Key, double>> ranking(std::min(rates.size(), limit));
  std::partial_sort_copy(
      rates.begin(), rates.end(), ranking.begin(), ranking.end(),
      [](const auto& left, const auto& right) { return left.second > right.second; });
  return ranking;
}

}  // namespace reelfs::gateway
