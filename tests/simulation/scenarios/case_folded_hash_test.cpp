#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

using CaseFoldedHashTest = FileSystemTest;

TEST_F(CaseFoldedHashTest, EightSpellingsAreSeparateEntriesOfOneBucket) {
  const InodeId directory = client_.create_directory(kRootInode, "shot");
  std::map<std::string, InodeId> files;
  for (const char* name : {"comp", "Comp", "cOmp", "coMp", "comP", "COmp", "coMP", "COMP"})
    files[name] = client_.create_file(directory, name);
  split_directory(directory);
  for (const auto& [name, inode] : files) EXPECT_EQ(client_.find_inode(directory, name), inode);
  EXPECT_EQ(client_.find_inode(directory, "CoMp"), InodeId());
  EXPECT_TRUE(has_error(client_.run_task(session_.create_entry({.entry = {directory, "CoMp"}})),
                        ErrorCode::kNoSpace));
}

TEST_F(CaseFoldedHashTest, RenamesWithinOneBucketKeepEveryInode) {
  const InodeId directory = client_.create_directory(kRootInode, "comp");
  const InodeId first_file = client_.create_file(kRootInode, "Comp");
  client_.create_file(kRootInode, "cOmp");
  const auto rename_entry = [&](const char* source, const char* destination, RenameMode mode) {
    return is_ok(client_.run_task(
        session_.rename_entry({}, {kRootInode, source}, {kRootInode, destination}, mode)));
  };
  EXPECT_TRUE(rename_entry("comp", "COMP", RenameMode::kNoReplace));
  EXPECT_TRUE(rename_entry("Comp", "cOmp", RenameMode::kReplace));
  EXPECT_TRUE(rename_entry("cOmp", "COMP", RenameMode::kExchange));
  EXPECT_EQ(client_.list_names(kRootInode), (std::multiset<std::string>{"COMP", "cOmp"}));
  EXPECT_EQ(client_.find_inode(kRootInode, "COMP"), first_file);
  EXPECT_EQ(client_.find_inode(kRootInode, "cOmp"), directory);
}

}  // namespace
}  // namespace reelfs::simulation
