#include "runtime/real/timer_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace reelfs {
namespace {

TEST(TimerQueueTest, UncancelledTimersExpireInDeadlineOrder) {
  TimerQueue queue;
  std::mt19937 random(1);
  std::vector<int> fired_deadlines;
  std::vector<std::pair<TimerId, int>> timers;
  for (int index = 0; index < 5000; ++index) {
    const int deadline = static_cast<int>(random() % 1000);
    timers.emplace_back(queue.add_timer(TimePoint(Duration(deadline)),
                                        [&, deadline] { fired_deadlines.push_back(deadline); }),
                        deadline);
    if (random() % 2 == 0) continue;
    std::swap(timers[random() % timers.size()], timers.back());
    ASSERT_TRUE(queue.remove_timer(timers.back().first));
    timers.pop_back();
  }
  while (Callback callback = queue.remove_expired_timer(TimePoint::max())) callback();

  std::vector<int> expected_deadlines(timers.size());
  std::ranges::transform(timers, expected_deadlines.begin(), &std::pair<TimerId, int>::second);
  std::ranges::sort(expected_deadlines);
  EXPECT_EQ(fired_deadlines, expected_deadlines);
}

TEST(TimerQueueTest, StaleIdDoesNotCancelTheNextTimerOfItsSlot) {
  TimerQueue queue;
  const TimerId stale_timer = queue.add_timer(TimePoint(1s), [] {});
  ASSERT_TRUE(queue.remove_expired_timer(TimePoint(1s)));
  queue.add_timer(TimePoint(2s), [] {});

  EXPECT_FALSE(queue.remove_timer(stale_timer));
  EXPECT_FALSE(queue.remove_timer(TimerId()));
  EXPECT_FALSE(queue.remove_expired_timer(TimePoint(1s)));
  EXPECT_EQ(queue.get_next_deadline(), TimePoint(2s));
}

}  // namespace
}  // namespace reelfs
