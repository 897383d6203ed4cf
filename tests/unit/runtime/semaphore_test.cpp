#include "runtime/semaphore.h"

#include "runtime/concurrency_limit.h"
#include "support/simulated_test.h"

namespace reelfs {
namespace {

using SemaphoreTest = SimulatedTest;

CO_TEST_F(SemaphoreTest, SmallRequestDoesNotOvertakeLargeOne) {
  Semaphore semaphore(4);
  Semaphore::Permit permit = co_await semaphore.acquire(3);
  const auto large = start_on_loop(get_simulated_loop(), semaphore.acquire(100));
  const auto small = start_on_loop(get_simulated_loop(), semaphore.acquire(1));
  EXPECT_FALSE(co_await small.wait_for(1s));
  permit.release_units();
  permit = co_await large.take_value();
  EXPECT_FALSE(co_await small.wait_for(1s));
  permit = {};
  EXPECT_TRUE(co_await small.wait_for(1s));
}

CO_TEST_F(SemaphoreTest, CancelledWaiterKeepsNoUnits) {
  Semaphore semaphore(2);
  Semaphore::Permit permit = co_await semaphore.acquire(1);
  TaskScope scope;
  scope.spawn_task(semaphore.acquire(2));
  const auto next = start_on_loop(get_simulated_loop(), semaphore.acquire(1));
  scope.cancel_tasks();
  co_await next.take_value();

  scope.spawn_task(semaphore.acquire(2));
  permit.release_units();
  EXPECT_EQ(semaphore.get_available_count(), 0);
  scope.cancel_tasks();
  EXPECT_EQ(semaphore.get_available_count(), 2);
}

CO_TEST_F(SemaphoreTest, WaitForAllWithLimitStartsTasksInRounds) {
  const auto get_start_time = []() -> Task<TimePoint> {
    const TimePoint start_time = get_loop().get_time();
    co_await sleep_for(1s);
    co_return start_time;
  };
  std::vector<Task<TimePoint>> tasks;
  while (tasks.size() < 5) tasks.push_back(get_start_time());
  const std::vector<TimePoint> times = co_await wait_for_all_with_limit(std::move(tasks), 2);
  for (size_t index = 0; index < times.size(); ++index) {
    EXPECT_EQ((times[index] - times.front()) / 1s, index / 2);
  }
}

}  // namespace
}  // namespace reelfs
