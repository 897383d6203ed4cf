#include "runtime/real/real_process.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "runtime/real/run_on_loop.h"
#include "runtime/real/wait_until.h"
#include "runtime/wait_list.h"

namespace reelfs {
namespace {

class RealProcessTest : public testing::Test {
 protected:
  std::unique_ptr<RealProcess> process_ = *RealProcess::create({});
  EventLoop& loop_ = process_->create_loop("test");
};

Task<Duration> measure_sleep(Duration delay) {
  const TimePoint start = get_loop().get_time();
  co_await sleep_for(delay);
  co_return get_loop().get_time() - start;
}

void repost_until_set(const std::atomic<bool>& is_set) {
  if (!is_set) get_loop().post([&is_set] { repost_until_set(is_set); });
}

TEST_F(RealProcessTest, DeferredCallbackRunsAfterNestedPosts) {
  std::vector<int> order;
  std::promise<void> completion;
  run_on_loop(loop_, [&] {
    loop_.defer([&] {
      order.push_back(3);
      completion.set_value();
    });
    loop_.post([&] {
      order.push_back(1);
      loop_.post([&] { order.push_back(2); });
    });
  });
  completion.get_future().wait();
  process_->stop_threads();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST_F(RealProcessTest, ShortTimerFiresWhileALongTimerIsArmed) {
  run_on_loop(loop_, [&] { loop_.start_timer(Duration::max(), [] { ADD_FAILURE(); }); });
  EXPECT_GE(run_task_on_loop(loop_, measure_sleep(5ms)), 5ms);
  EXPECT_GE(run_task_on_loop(loop_, measure_sleep(100us)), 100us);
}

TEST_F(RealProcessTest, EndlessPostingDoesNotStarveTimers) {
  std::atomic<bool> has_fired = false;
  run_on_loop(loop_, [&] {
    loop_.start_timer(1ms, [&] { has_fired = true; });
    repost_until_set(has_fired);
  });
  EXPECT_TRUE(wait_until([&] { return has_fired.load(); }));
  process_->stop_threads();
}

TEST_F(RealProcessTest, PostsFromManyThreadsAllRun) {
  constexpr int kThreadCount = 4;
  constexpr int kPostCount = 20000;
  int run_count = 0;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < kPostCount; ++index) {
        loop_.post_from_any_thread([&] { ++run_count; });
      }
    });
  }
  threads.clear();
  EXPECT_EQ(run_on_loop(loop_, [&] { return run_count; }), kThreadCount * kPostCount);
}

TEST_F(RealProcessTest, BlockingWorkRunsOutsideTheLoop) {
  WorkerPool& pool = process_->create_worker_pool("pool", 2);
  const auto get_thread_id = [] { return std::this_thread::get_id(); };
  EXPECT_NE(run_task_on_loop(loop_, run_blocking(pool, get_thread_id)),
            run_on_loop(loop_, get_thread_id));
}

TEST_F(RealProcessTest, SecretsDiffer) {
  EXPECT_NE(process_->generate_secret(), process_->generate_secret());
}

}  // namespace
}  // namespace reelfs
