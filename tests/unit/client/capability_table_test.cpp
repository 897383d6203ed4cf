#include "client/session/capability_table.h"

#include <gtest/gtest.h>

namespace reelfs::client {
namespace {

TEST(CapabilityTableTest, EvictsOnlyOldInodesThatAreNotInUse) {
  constexpr InodeId kDirectory{1};
  constexpr InodeId kFileInUse{2};
  constexpr InodeId kUnusedFile{3};
  constexpr InodeId kUnusedDirectory{4};
  CapabilityTable table;
  table.enable_eviction([&] { return std::vector{kDirectory, kFileInUse}; }, 10);
  for (InodeId inode = kDirectory; inode.value <= 30; inode = inode.get_next()) {
    const FileType type = inode == kDirectory || inode == kUnusedDirectory ? FileType::kDirectory
                                                                           : FileType::kRegular;
    table.record_capabilities(
        Attributes{.inode = inode, .type = type, .capability = Capability(inode.value)});
  }
  EXPECT_EQ(table.find_inode(kDirectory), Capability(1));
  EXPECT_EQ(table.find_inode(kFileInUse), Capability(2));
  EXPECT_EQ(table.find_inode(kUnusedFile), Capability());
  EXPECT_EQ(table.find_inode(kUnusedDirectory), Capability());
  EXPECT_EQ(table.find_inode(InodeId(21)), Capability(21));
}

}  // namespace
}  // namespace reelfs::client
