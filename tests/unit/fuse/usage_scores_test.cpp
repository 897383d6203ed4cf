#include "fuse/kernel_cache/usage_scores.h"

#include <gtest/gtest.h>

namespace reelfs::fuse {
namespace {

constexpr KernelNodeId kSearchedDirectory(7);

TEST(UsageScoresTest, BurstOfLookupsSelectsNoDirectory) {
  UsageScores scores;
  for (int count = 0; count < 1000; ++count) scores.record_lookup(kSearchedDirectory);
  for (int period = 0; period < 10; ++period) EXPECT_TRUE(scores.end_period().empty());
  EXPECT_TRUE(scores.is_empty());
}

TEST(UsageScoresTest, DirectoryIsSelectedUntilShortlyAfterItsLastLookup) {
  UsageScores scores;
  for (int period = 0; period < 100; ++period) {
    for (int count = 0; count < 50; ++count) scores.record_lookup(kSearchedDirectory);
    EXPECT_EQ(scores.end_period().size(), period == 0 ? 0 : 1);
  }
  for (int period = 0; period < 10; ++period)
    EXPECT_EQ(scores.end_period().size(), period < 4 ? 1 : 0);
  EXPECT_TRUE(scores.is_empty());
}

TEST(UsageScoresTest, NumberOfSelectedDirectoriesIsBounded) {
  UsageScores scores;
  size_t selected_count = 0;
  for (int period = 0; period < 5; ++period) {
    for (uint64_t id = 1; id < 5000; ++id) scores.record_lookup(KernelNodeId(id));
    selected_count = scores.end_period().size();
  }
  EXPECT_EQ(selected_count, UsageScores::kMaximumDirectoryCount);
}

}  // namespace
}  // namespace reelfs::fuse
