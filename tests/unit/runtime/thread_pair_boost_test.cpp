#include "runtime/real/thread_pair_boost.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

#include "runtime/real/named_thread.h"

namespace reelfs {
namespace {

// Returns the number of CPUs and the nice value.
std::pair<int, int> read_scheduling(pid_t thread_id) {
  cpu_set_t cpus = {};
  sched_getaffinity(thread_id, sizeof(cpus), &cpus);
  return {CPU_COUNT(&cpus), getpriority(PRIO_PROCESS, thread_id)};
}

TEST(ThreadPairBoostTest, BoostEndsBeforeAThreadInheritsIt) {
  const auto original = read_scheduling(0);
  std::promise<pid_t> peer_id;
  std::promise<void> test_end;
  const std::jthread peer([&] {
    peer_id.set_value(gettid());
    test_end.get_future().wait();
  });
  const pid_t peer_thread_id = peer_id.get_future().get();
  const auto expected = begin_thread_pair_boost(peer_thread_id) ? std::pair(1, PRIO_MIN) : original;
  EXPECT_EQ(read_scheduling(0), expected);
  EXPECT_EQ(read_scheduling(peer_thread_id), expected);
  start_named_thread("child", [&] { EXPECT_EQ(read_scheduling(0), original); }).join();
  EXPECT_EQ(read_scheduling(0), original);
  EXPECT_EQ(read_scheduling(peer_thread_id), original);
  test_end.set_value();
}

}  // namespace
}  // namespace reelfs
