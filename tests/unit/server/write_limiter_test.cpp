#include "server/write_limiter.h"

#include <gtest/gtest.h>

namespace reelfs::server {
namespace {

TEST(WriteLimiterTest, FullDiskReportsNoSpaceUntilItHasTheRecoveryMargin) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  WriteLimiter limiter{TimePoint()};
  limiter.record_space({.low_space_bytes = 1024 * kMebibyte}, TimePoint());
  EXPECT_EQ(limiter.update_reported_bytes(5 * kMebibyte), 5 * kMebibyte);
  EXPECT_EQ(limiter.update_reported_bytes(3 * kMebibyte), 0);
  EXPECT_EQ(limiter.update_reported_bytes(131 * kMebibyte), 0);
  EXPECT_EQ(limiter.update_reported_bytes(132 * kMebibyte), 132 * kMebibyte);
  EXPECT_EQ(limiter.update_reported_bytes(5 * kMebibyte), 5 * kMebibyte);
}

TEST(WriteLimiterTest, DiskThatIsLowOnSpaceReportsItsMarginBeforeWritesReachIt) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  const auto is_below_margin = [&](uint64_t usable_mib, uint64_t mib_per_second) {
    WriteLimiter limiter{TimePoint()};
    limiter.record_replicas(std::vector<controller::ReplicaStatus>(1), TimePoint());
    for (uint64_t second = 1; second <= 60; ++second) {
      limiter.record_space({.usable_bytes = usable_mib * kMebibyte,
                            .low_space_bytes = 1024 * kMebibyte,
                            .written_bytes = second * mib_per_second * kMebibyte},
                           TimePoint() + std::chrono::seconds(second));
    }
    EXPECT_FALSE(limiter.get_own_limit().is_margin_exhausted);
    return limiter.get_own_limit().is_below_margin;
  };
  EXPECT_TRUE(is_below_margin(1000, 20));
  EXPECT_FALSE(is_below_margin(1000, 10));
  EXPECT_FALSE(is_below_margin(520, 0));
  EXPECT_FALSE(is_below_margin(1100, 100));
}

TEST(WriteLimiterTest, GrowthIsSuspendedOnceWritesHaveUsedAnEighthOfTheMargin) {
  // The margin is 1,600 KiB.
  const auto is_suspended = [](std::initializer_list<std::pair<uint64_t, uint64_t>> samples) {
    WriteLimiter limiter{TimePoint()};
    limiter.record_replicas(std::vector<controller::ReplicaStatus>(1), TimePoint());
    for (const auto& [usable_kib, written_kib] : samples) {
      limiter.record_space({.usable_bytes = usable_kib << 10,
                            .low_space_bytes = 3200 << 10,
                            .written_bytes = written_kib << 10},
                           TimePoint());
    }
    return limiter.get_own_limit().is_growth_suspended;
  };
  EXPECT_TRUE(is_suspended({{1600, 5000}, {1390, 5210}}));
  // A compaction has freed the space again.
  EXPECT_FALSE(is_suspended({{1600, 5000}, {1390, 5210}, {1450, 5300}}));
  // Another program has taken the space.
  EXPECT_FALSE(is_suspended({{1600, 5000}, {1000, 5100}}));
  EXPECT_FALSE(is_suspended({{1600, 5000}, {100, 5000}, {50, 6000}}));
}

}  // namespace
}  // namespace reelfs::server
