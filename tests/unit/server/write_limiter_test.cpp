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

}  // namespace
}  // namespace reelfs::server
