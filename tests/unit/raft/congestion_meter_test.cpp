#include "raft/host/congestion_meter.h"

#include <gtest/gtest.h>

namespace reelfs::raft {
namespace {

constexpr Duration kTickInterval = 50ms;

class RoundTripMeterTest : public testing::Test {
 protected:
  // The peer's clock is an hour ahead, and it answers after 70 ms.
  void exchange_heartbeats(Duration round_trip) {
    Heartbeat request;
    own_.write_times(request, now_);
    peer_.record_times(request, now_ + 60min + round_trip / 2);
    Heartbeat answer;
    peer_.write_times(answer, now_ + 60min + round_trip / 2 + 70ms);
    now_ += round_trip + 70ms;
    own_.record_times(answer, now_);
  }

  TimePoint now_{1s};
  RoundTripMeter own_;
  RoundTripMeter peer_;
};

TEST_F(RoundTripMeterTest, IgnoresOneLongRoundTripAndForgetsASilentPeer) {
  EXPECT_EQ(own_.find_round_trip(now_), std::nullopt);
  exchange_heartbeats(2ms);
  exchange_heartbeats(800ms);
  EXPECT_EQ(own_.find_round_trip(now_), 2ms);
  exchange_heartbeats(600ms);
  EXPECT_EQ(own_.find_round_trip(now_), 600ms);
  EXPECT_EQ(own_.find_round_trip(now_ + 3s), std::nullopt);
}

TEST(TimeoutFactorTest, RisesOnlyWithMostPeersAndReturnsToOne) {
  EXPECT_EQ(compute_timeout_factor(1, {1s, 2ms}, kTickInterval), 1);
  EXPECT_EQ(compute_timeout_factor(1, {1s, 2ms, 100ms}, kTickInterval), 2);
  double factor = compute_timeout_factor(1, {1s, 1s}, kTickInterval);
  EXPECT_EQ(factor, 4);
  for (int count = 0; count < 14; ++count)
    factor = compute_timeout_factor(factor, {}, kTickInterval);
  EXPECT_EQ(factor, 1);
}

}  // namespace
}  // namespace reelfs::raft
