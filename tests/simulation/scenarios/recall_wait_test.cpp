// A transaction waits briefly for the recalls that it starts.
#include "simulation/scenarios/lease_fixture.h"

namespace reelfs::simulation {
namespace {

using RecallWaitTest = PathLeaseTest;

TEST_F(RecallWaitTest, MoveOfALeasedDirectoryTakesOneAttempt) {
  const uint64_t retry_count = get_coverage("metadata.plan_retried");
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {kRootInode, "shot"}))));
  EXPECT_EQ(get_coverage("metadata.plan_retried"), retry_count);
  EXPECT_GT(get_coverage("metadata.recall_awaited_with_locks"), 0);
  EXPECT_TRUE(has_error(reader_.run_task(walk_into_shot()), ErrorCode::kNotFound));
}

TEST_F(RecallWaitTest, OnlyTheFirstAttemptWaitsForAnUnreachableHolder) {
  simulator_.get_network().isolate_host(reader_.get_process().get_host());
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {kRootInode, "shot"}))));
  EXPECT_GT(get_coverage("metadata.plan_retried"), 10);
  EXPECT_EQ(get_coverage("metadata.recall_awaited_with_locks"), 1);
  simulator_.get_network().heal_partitions();
}

}  // namespace
}  // namespace reelfs::simulation
