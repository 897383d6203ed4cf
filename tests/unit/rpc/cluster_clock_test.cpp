#include "rpc/cluster_clock.h"

#include "support/simulated_test.h"

namespace reelfs::rpc {
namespace {

constexpr Duration kDay = std::chrono::days(1);

class ClusterClockTest : public SimulatedTest {
 protected:
  // Each peer's clock is ahead of the own one by its entry of `errors`.
  Task<> receive_samples(std::vector<Duration> errors, Duration duration = 5s) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      for (size_t index = 0; index < errors.size(); ++index) {
        clock_.get_peer_clock(std::to_string(index))
            .record_sample(get_loop().get_wall_time() + errors[index], get_loop().get_time());
      }
      co_await sleep_for(100ms);
    }
  }
  Duration get_correction() { return clock_.get_time() - get_loop().get_wall_time(); }
  void shift_own_clock(Duration offset) {
    simulator_.get_test_process().get_host().shift_wall_clock(offset);
  }

  ClusterClock clock_{get_loop()};
};

CO_TEST_F(ClusterClockTest, FollowsTheLeadingClockWithinTheTolerance) {
  co_await receive_samples({kDay, -kDay, 20ms, -30ms});
  EXPECT_EQ(get_correction(), 20ms);
  EXPECT_EQ(clock_.get_own_clock_error(), 0s);
  const WallTime time = clock_.get_time();
  EXPECT_GT(clock_.get_time(), time);
}

CO_TEST_F(ClusterClockTest, OwnWrongClockIsIgnoredAndReported) {
  co_await receive_samples({0s, 0s});
  shift_own_clock(kDay);
  EXPECT_EQ(get_correction(), -kDay);
  EXPECT_EQ(clock_.get_own_clock_error(), kDay);
}

CO_TEST_F(ClusterClockTest, OfTwoClocksTheOneThatSteppedIsIgnored) {
  co_await receive_samples({-kDay});
  EXPECT_EQ(get_correction(), 0s);
  co_await receive_samples({0s});
  shift_own_clock(-kDay);
  EXPECT_EQ(get_correction(), kDay);
}

CO_TEST_F(ClusterClockTest, StepsBackWhenAllClocksAreCorrected) {
  co_await receive_samples({0s, 0s});
  EXPECT_EQ(get_correction(), 0s);
  shift_own_clock(-kDay);
  co_await receive_samples({0s, 0s});
  EXPECT_EQ(get_correction(), 0s);
}

CO_TEST_F(ClusterClockTest, FramesThatWaitedDuringAPauseAreNoClockError) {
  co_await receive_samples({0s, 0s});
  co_await sleep_for(100s);
  co_await receive_samples({-100s, -100s}, 100ms);
  EXPECT_EQ(get_correction(), 0s);
}

CO_TEST_F(ClusterClockTest, ExtremeSamplesAreIgnored) {
  clock_.get_peer_clock("first").record_sample(WallTime::min(), get_loop().get_time());
  clock_.get_peer_clock("second").record_sample(WallTime::max(), get_loop().get_time());
  co_await sleep_for(1s);
  EXPECT_EQ(get_correction(), 0s);
}

}  // namespace
}  // namespace reelfs::rpc
