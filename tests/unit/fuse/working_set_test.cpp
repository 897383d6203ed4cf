#include "fuse/kernel_cache/working_set.h"

#include <gtest/gtest.h>

namespace reelfs::fuse {
namespace {

class WorkingSetTest : public testing::Test {
 protected:
  // After a minute of idleness, makes the fills of the siblings 1 to `node_count` due, `interval`
  // apart. Returns the number of nodes in batches.
  size_t use_nodes(uint64_t node_count, Duration interval = 100us) {
    now_ += 1min;
    size_t batched_count = 0;
    for (uint64_t id = 1; id <= node_count; ++id)
      batched_count +=
          working_set_.record_due_fill(KernelNodeId(id), kRootNode, now_ += interval).size();
    return batched_count;
  }

  WorkingSet working_set_;
  TimePoint now_;
};

TEST_F(WorkingSetTest, SecondLaunchFillsTheRemainingNodesOnce) {
  EXPECT_EQ(use_nodes(300), 0);
  EXPECT_EQ(use_nodes(300), 300 - WorkingSet::kReusePathCount);
}

TEST_F(WorkingSetTest, FewPathsOrSlowUseStartNoBatch) {
  use_nodes(300);
  EXPECT_EQ(use_nodes(WorkingSet::kReusePathCount - 1), 0);
  EXPECT_EQ(use_nodes(300, 10ms), 0);
}

TEST_F(WorkingSetTest, DeepPathStartsNoBatch) {
  use_nodes(300);
  now_ += 1min;
  for (uint64_t id = 2; id < 100; ++id)
    EXPECT_TRUE(working_set_.record_due_fill(KernelNodeId(id), KernelNodeId(id - 1), now_).empty());
}

TEST_F(WorkingSetTest, UnusedNodesLeave) {
  use_nodes(300);
  for (uint64_t count = 0; count < WorkingSet::kMaximumBatchCountPerNode; ++count)
    EXPECT_GT(use_nodes(WorkingSet::kReusePathCount), 0);
  EXPECT_EQ(use_nodes(WorkingSet::kReusePathCount), 0);
}

TEST_F(WorkingSetTest, BatchIsBounded) {
  use_nodes(5000);
  EXPECT_LE(use_nodes(5000), WorkingSet::kMaximumNodeCount);
}

}  // namespace
}  // namespace reelfs::fuse
