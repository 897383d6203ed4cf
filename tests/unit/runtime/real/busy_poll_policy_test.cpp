#include "runtime/real/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace reelfs {
namespace {

class BusyPollPolicyTest : public testing::Test {
 protected:
  // Alternates work and waits of the given durations. Returns whether the last wait polled.
  bool run_cycles(int count, Duration work, Duration wait) {
    bool has_polled = false;
    for (int cycle = 0; cycle < count; ++cycle) {
      now_ += work;
      has_polled = policy_.begin_wait(now_) > now_;
      now_ += wait;
      policy_.end_wait(now_);
    }
    return has_polled;
  }

  BusyPollPolicy policy_{500us};
  TimePoint now_{3600s};
};

TEST_F(BusyPollPolicyTest, PollsOnlyForCloseEvents) {
  EXPECT_FALSE(run_cycles(100, 50us, 50ms));
  EXPECT_TRUE(run_cycles(20, 50us, 200us));
  EXPECT_FALSE(run_cycles(2, 50us, 50ms));
}

TEST_F(BusyPollPolicyTest, NeverPollsForShortBursts) {
  run_cycles(1, 50us, 50ms);
  for (int burst = 0; burst < 100; ++burst) {
    EXPECT_FALSE(run_cycles(11, 10us, 20us));
    EXPECT_FALSE(run_cycles(1, 10us, 1500us));
  }
}

TEST_F(BusyPollPolicyTest, ResumesAfterOneSlowEvent) {
  run_cycles(100, 50us, 200us);
  run_cycles(1, 50us, 2ms);
  EXPECT_TRUE(run_cycles(3, 50us, 200us));
}

TEST_F(BusyPollPolicyTest, AMostlyBusyThreadPollsForLess) {
  run_cycles(100, 300us, 100us);
  EXPECT_EQ(policy_.begin_wait(now_), now_ + 125us);
  run_cycles(100, 50us, 200us);
  EXPECT_EQ(policy_.begin_wait(now_), now_ + 500us);
}

TEST_F(BusyPollPolicyTest, PausesAfterAnotherThreadHasTakenTheCore) {
  policy_.record_poll(now_, 20us);
  EXPECT_TRUE(run_cycles(100, 50us, 200us));
  policy_.record_poll(now_, 3ms);
  EXPECT_FALSE(run_cycles(100, 50us, 200us));
  EXPECT_TRUE(run_cycles(1000, 50us, 200us));
}

TEST_F(BusyPollPolicyTest, ALimitOfZeroNeverPolls) {
  policy_ = BusyPollPolicy(Duration());
  EXPECT_FALSE(run_cycles(100, 0us, 0us));
}

}  // namespace
}  // namespace reelfs
