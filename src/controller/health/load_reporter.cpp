#include "controller/health/load_reporter.h"

#include <algorithm>
#include <deque>

#include "controller/requests.h"

namespace reelfs::controller {
namespace {

constexpr size_t kSustainedIntervalCount = 3;
constexpr int64_t kMinimumRoundCount = 50;
// A very slow lane completes few rounds. They count if they fill one part in this many of the time.
constexpr int kBusyTimeDivisor = 20;

RequestRates find_sustained_rates(const std::deque<RequestRates>& recent_rates) {
  RequestRates sustained_rates;
  for (auto [shard, lowest_rate] : recent_rates.back()) {
    for (const RequestRates& rates : recent_rates) {
      lowest_rate = rates.contains(shard) ? std::min(lowest_rate, rates.at(shard)) : 0;
    }
    if (lowest_rate > 0) sustained_rates[shard] = lowest_rate;
  }
  return sustained_rates;
}

}  // namespace

Task<> report_request_rates_forever(ShardRouter& router, ControllerOptions options,
                                    TakeRequestCounts take_request_counts) {
  std::deque<RequestRates> recent_rates(kSustainedIntervalCount);
  TimePoint start_time = get_loop().get_time();
  while (true) {
    co_await sleep_for(options.load_interval);
    const TimePoint now = get_loop().get_time();
    const Duration interval = now - std::exchange(start_time, now);
    recent_rates.pop_front();
    RequestRates& rates = recent_rates.emplace_back();
    for (const auto& [shard, count] : take_request_counts()) {
      rates[shard] = Duration(1s) * count / interval;
    }
    ReportRequestRatesRequest request{find_sustained_rates(recent_rates)};
    if (request.rates.empty()) continue;
    // The next report replaces a lost one.
    static_cast<void>(
        co_await router.call_leader(kControllerShard, std::move(request), options.report_interval));
  }
}

Task<> report_latency_forever(ShardRouter& router, ControllerOptions options, NodeId node,
                              raft::Host& host) {
  std::deque<Duration> recent_latencies(kSustainedIntervalCount);
  while (true) {
    co_await sleep_for(options.latency_interval);
    const auto [total_time, round_count] = host.take_read_round_times();
    recent_latencies.pop_front();
    const bool is_busy = round_count >= kMinimumRoundCount ||
                         total_time > options.latency_interval / kBusyTimeDivisor;
    recent_latencies.push_back(is_busy ? total_time / round_count : 0s);
    const Duration latency = std::ranges::min(recent_latencies);
    if (latency == 0s) continue;
    // The next report replaces a lost one.
    static_cast<void>(co_await router.call_leader(
        kControllerShard, ReportLatencyRequest{node, latency}, options.report_interval));
  }
}

}  // namespace reelfs::controller
