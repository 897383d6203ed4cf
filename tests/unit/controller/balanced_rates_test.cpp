#include <gtest/gtest.h>

#include "controller/placement/request_rates.h"
#include "unit/controller/map_fixtures.h"

namespace reelfs::controller {
namespace {

TEST(BalancedRatesTest, ChangeOnlyAfterTheHoldTimeOrADoublingOrGrowth) {
  const TimePoint start;
  BalancedRates rates({{ShardId(1), 100}}, 3, start);
  EXPECT_FALSE(
      rates.update_rates({{ShardId(2), 200}}, 3, true, start + BalancedRates::kHoldTime - 1s));
  EXPECT_EQ(rates.get_rates(), (RequestRates{{ShardId(1), 100}}));
  const TimePoint later = start + BalancedRates::kHoldTime;
  EXPECT_TRUE(rates.update_rates({{ShardId(2), 200}}, 3, true, later));
  EXPECT_TRUE(rates.update_rates({{ShardId(2), 401}}, 3, true, later));
  EXPECT_TRUE(rates.update_rates({{ShardId(3), 400}}, 4, true, later));
  EXPECT_FALSE(rates.update_rates({{ShardId(4), 400}}, 4, true, later));
}

TEST(BalancedRatesTest, OnlyFallWhileNoNodeIsOverloaded) {
  const TimePoint start;
  const TimePoint later = start + BalancedRates::kHoldTime;
  BalancedRates rates({{ShardId(1), 100}}, 3, start);
  EXPECT_FALSE(rates.update_rates({{ShardId(1), 49}}, 3, false, start));
  EXPECT_FALSE(rates.update_rates({{ShardId(2), 900}}, 4, false, later));
  EXPECT_FALSE(rates.update_rates({{ShardId(1), 50}}, 3, false, later));
  EXPECT_TRUE(rates.update_rates({{ShardId(1), 49}}, 3, false, later));
}

TEST(BalancedRatesTest, MovableRateExcludesTheBusiestShardOfEachNode) {
  const ClusterMap map = create_initial_map(make_specification(3)).value();
  RequestRates rates;
  for (const ShardInfo& shard : map.shards) rates[shard.id] = 100;
  rates[ShardId(5)] = 50'000;
  EXPECT_EQ(find_highest_movable_rate(map, rates), 100 * (map.shards_per_node - 1));
}

}  // namespace
}  // namespace reelfs::controller
