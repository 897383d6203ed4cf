#include "client/routing/leader_locator.h"

#include <gtest/gtest.h>

namespace reelfs::client {
namespace {

// Returns how many of 2,560 requests to one directory make its layout due.
int count_layout_fetches(LeaderLocator& locator, bool is_mutation, Duration request_interval) {
  int fetch_count = 0;
  for (int index = 0; index < 2560; ++index) {
    const TimePoint now = TimePoint() + index * request_interval;
    if (locator.locate_entry({kRootInode, "frame"}, is_mutation, now).is_layout_due) ++fetch_count;
  }
  return fetch_count;
}

TEST(LeaderLocator, FetchesLayoutOftenOnlyWhileUnsplitDirectoryChangesQuickly) {
  LeaderLocator locator;
  EXPECT_EQ(count_layout_fetches(locator, true, 1ms), 80);
  EXPECT_LE(count_layout_fetches(locator, false, 1ms), 12);
  EXPECT_LE(count_layout_fetches(locator, true, 10ms), 12);
  locator.store_layout(kRootInode, {{NameHash(), ShardId(0)}, {NameHash(7), ShardId(1)}});
  EXPECT_LE(count_layout_fetches(locator, true, 1ms), 12);
}

}  // namespace
}  // namespace reelfs::client
