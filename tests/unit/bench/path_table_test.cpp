#include "bench/path_table.h"

#include <gtest/gtest.h>

namespace reelfs::bench {
namespace {

// An agent still verifies a frame whose removal has failed on a crashed mount.
TEST(PathTableTest, PathOfARemovedEntryIsAnError) {
  const InodeId frame(1000);
  const EntryName entry{kRootInode, "frame"};
  PathTable table;
  table.add_entry(entry, frame);
  EXPECT_EQ(table.get_path(frame, {}).value(), "/frame");
  table.remove_entry(entry);
  EXPECT_TRUE(has_error(table.get_path(frame, {}), ErrorCode::kUnavailable));
  EXPECT_EQ(table.find_shot(frame), std::nullopt);
}

}  // namespace
}  // namespace reelfs::bench
