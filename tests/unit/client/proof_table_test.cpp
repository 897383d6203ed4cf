#include "client/session/proof_table.h"

#include <gtest/gtest.h>

namespace reelfs::client {
namespace {

TEST(ProofTableTest, EvictsOnlyOldInodesThatAreNotInUse) {
  constexpr InodeId kDirectory{1};
  constexpr InodeId kFileInUse{2};
  constexpr InodeId kUnusedFile{3};
  constexpr InodeId kUnusedDirectory{4};
  ProofTable table;
  table.enable_eviction([&] { return std::vector{kDirectory, kFileInUse}; }, 10);
  for (InodeId inode = kDirectory; inode.value <= 30; inode = inode.get_next()) {
    const FileType type = inode == kDirectory || inode == kUnusedDirectory ? FileType::kDirectory
                                                                           : FileType::kRegular;
    table.record_proofs(Attributes{.inode = inode, .type = type, .proof = Proof(inode.value)});
  }
  EXPECT_EQ(table.find_inode(kDirectory), Proof(1));
  EXPECT_EQ(table.find_inode(kFileInUse), Proof(2));
  EXPECT_EQ(table.find_inode(kUnusedFile), Proof());
  EXPECT_EQ(table.find_inode(kUnusedDirectory), Proof());
  EXPECT_EQ(table.find_inode(InodeId(21)), Proof(21));
}

}  // namespace
}  // namespace reelfs::client
