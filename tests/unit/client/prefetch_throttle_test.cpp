#include "client/cache/prefetch_throttle.h"

#include <gtest/gtest.h>

namespace reelfs::client {
namespace {

class PrefetchThrottleTest : public testing::Test {
 protected:
  // Tries one prefetch after each miss, and returns how many were admitted.
  int count_prefetches(int miss_count, Duration interval, bool are_used) {
    int prefetch_count = 0;
    for (int index = 0; index < miss_count; ++index) {
      throttle_.record_miss(now_ += interval);
      if (!throttle_.try_admit_prefetch(now_)) continue;
      ++prefetch_count;
      if (are_used) throttle_.record_used_prefetch(now_);
    }
    return prefetch_count;
  }

  PrefetchThrottle throttle_;
  TimePoint now_;
};

TEST_F(PrefetchThrottleTest, OccasionalMissesAdmitNothing) {
  EXPECT_EQ(count_prefetches(1000, 20ms, /*are_used=*/true), 0);
}

TEST_F(PrefetchThrottleTest, SlowMissesAreABurstOnlyIfTheyFollowEachOther) {
  const auto has_burst = [&](Duration interval) {
    for (int index = 0; index < 2 * PrefetchThrottle::kBurstMissCount; ++index) {
      const TimePoint start_time = now_ + interval;
      now_ = start_time + 30ms;
      // Concurrent waits count once.
      for (int count = 0; count < 2; ++count) throttle_.record_wait(start_time, now_);
      throttle_.record_miss(now_);
    }
    return throttle_.try_admit_prefetch(now_);
  };
  EXPECT_FALSE(has_burst(20ms));
  EXPECT_TRUE(has_burst(1ms));
}

TEST_F(PrefetchThrottleTest, BurstOutlastsAWaitButNoIdleTime) {
  ASSERT_GT(count_prefetches(PrefetchThrottle::kBurstMissCount, 1ms, /*are_used=*/false), 0);
  const TimePoint start_time = now_;
  now_ += 2 * PrefetchThrottle::kBurstRetention;
  throttle_.record_wait(start_time, now_);
  EXPECT_TRUE(throttle_.try_admit_prefetch(now_));
  EXPECT_FALSE(throttle_.try_admit_prefetch(now_ + PrefetchThrottle::kBurstRetention));
}

TEST_F(PrefetchThrottleTest, FetchTimeoutFollowsTheWaitsWithinItsLimits) {
  const auto measure_timeout = [&](Duration wait) {
    for (int index = 0; index < 100; ++index, now_ += wait)
      throttle_.record_wait(now_, now_ + wait);
    return std::chrono::round<std::chrono::milliseconds>(throttle_.get_fetch_timeout());
  };
  EXPECT_EQ(measure_timeout(10s), PrefetchThrottle::kMaximumFetchTimeout);
  EXPECT_EQ(measure_timeout(15ms), 60ms);
  EXPECT_EQ(measure_timeout(100us), PrefetchThrottle::kMinimumFetchTimeout);
}

TEST_F(PrefetchThrottleTest, UnusedPrefetchesAreLimitedAndUsedOnesResume) {
  constexpr int kMissCount = 100 * PrefetchThrottle::kMissesPerCredit;
  EXPECT_GE(count_prefetches(kMissCount, 1ms, /*are_used=*/false),
            PrefetchThrottle::kMaximumCredits);
  EXPECT_EQ(count_prefetches(kMissCount, 1ms, /*are_used=*/false), 100);
  EXPECT_GT(count_prefetches(kMissCount, 1ms, /*are_used=*/true),
            kMissCount - PrefetchThrottle::kMissesPerCredit);
}

}  // namespace
}  // namespace reelfs::client
