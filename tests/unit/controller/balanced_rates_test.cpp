#include <gtest/gtest.h>

#include "controller/request_rates.h"

namespace reelfs::controller {
namespace {

TEST(BalancedRatesTest, ChangeOnlyAfterTheHoldTimeOrADoublingOrGrowth) {
  const TimePoint start;
  BalancedRates rates({{ShardId(1), 100}}, 3, start);
  EXPECT_FALSE(rates.update_rates({{ShardId(2), 200}}, 3, start + BalancedRates::kHoldTime - 1s));
  EXPECT_EQ(rates.get_rates(), (RequestRates{{ShardId(1), 100}}));
  const TimePoint later = start + BalancedRates::kHoldTime;
  EXPECT_TRUE(rates.update_rates({{ShardId(2), 200}}, 3, later));
  EXPECT_TRUE(rates.update_rates({{ShardId(2), 401}}, 3, later));
  EXPECT_TRUE(rates.update_rates({{ShardId(3), 400}}, 4, later));
  EXPECT_FALSE(rates.update_rates({{ShardId(4), 400}}, 4, later));
}

}  // namespace
}  // namespace reelfs::controller
