#include "gateway/activity_meter.h"

#include "protocol/namespace_operations.h"
#include "support/simulated_test.h"

namespace reelfs::gateway {
namespace {

using ActivityMeterTest = SimulatedTest;

Task<Result<rpc::Empty>> fail_after_delay(Duration delay, ErrorCode code) {
  co_await sleep_for(delay);
  co_return make_error(code);
}

CO_TEST_F(ActivityMeterTest, FindsPeriodicHotDirectoryAmongManyAndForgetsIt) {
  constexpr InodeId kHotDirectory{7};
  ActivityMeter meter;
  // 100,000 requests per second, of which every fourth is for the hot directory.
  for (uint64_t index = 0; index < 300'000; ++index) {
    const InodeId directory = index % 4 == 0 ? kHotDirectory : InodeId(index + 100);
    meter.count_request(LookupRequest{.entry = {directory}}, "worker", "10.0.0.1:4000");
    if (index % 10'000 == 9'999) co_await sleep_for(100ms);
  }
  Activity activity = meter.get_activity();
  EXPECT_LE(activity.directory_rates.size(), 2 * TopCounter<InodeId>::kCapacity);
  EXPECT_NEAR(activity.directory_rates[kHotDirectory], 25'000, 5'000);
  EXPECT_NEAR(activity.client_rates["worker@10.0.0.1"], 100'000, 5'000);
  activity.directory_rates.erase(kHotDirectory);
  for (const auto& [directory, rate] : activity.directory_rates) EXPECT_LT(rate, 1'000);

  co_await sleep_for(5s);
  EXPECT_TRUE(meter.get_activity().directory_rates.empty());
}

CO_TEST_F(ActivityMeterTest, BucketsLatenciesAndCountsOnlyServiceFailures) {
  constexpr MethodId kMethod = LookupRequest::kMethod;
  ActivityMeter meter;
  std::ignore = co_await meter.measure_call(kMethod, fail_after_delay(100ms, ErrorCode::kNotFound));
  std::ignore = co_await meter.measure_call(kMethod, fail_after_delay(1min, ErrorCode::kTimeout));
  const OperationCounters counters = meter.get_activity().operations.at(kMethod);
  EXPECT_EQ(counters.latency_buckets[12], 1U);
  EXPECT_EQ(get_latency_bound(12), std::chrono::duration<double>(131072us));
  EXPECT_EQ(counters.latency_buckets.back(), 1U);
  EXPECT_EQ(counters.failure_count, 1U);
}

}  // namespace
}  // namespace reelfs::gateway
