#include "fuse/nodes/node_table.h"

#include <gtest/gtest.h>

namespace reelfs::fuse {
namespace {

class NodeTableTest : public testing::Test {
 protected:
  KernelNodeId look_up_directory(KernelNodeId parent, const std::string& name, uint64_t inode) {
    return nodes_.add_lookup({parent, name}, {InodeId(inode), FileType::kDirectory});
  }

  NodeTable nodes_;
  KernelNodeId first_parent_ = look_up_directory(kRootNode, "first", 10);
  KernelNodeId second_parent_ = look_up_directory(kRootNode, "second", 11);
};

TEST_F(NodeTableTest, FileHasOneNodeUntilEveryLookupIsForgotten) {
  const KernelNodeId node =
      nodes_.add_lookup({first_parent_, "a"}, {InodeId(20), FileType::kRegular});
  EXPECT_EQ(nodes_.add_lookup({second_parent_, "b"}, {InodeId(20), FileType::kRegular}), node);
  nodes_.forget_lookups(node, 1);
  EXPECT_EQ(nodes_.get_node(node).inode, InodeId(20));
  nodes_.forget_lookups(node, 1);
  EXPECT_EQ(nodes_.find_node(node), nullptr);
}

TEST_F(NodeTableTest, RenameOverlapsEveryWalkThatStartsBeforeTheKernelHasFinishedIt) {
  const KernelNodeId node = look_up_directory(first_parent_, "shot", 20);
  nodes_.begin_rename(node);
  nodes_.begin_rename(node);
  nodes_.finish_rename(node);
  const RenameCount start_count = nodes_.get_rename_count();
  EXPECT_TRUE(nodes_.has_rename_since(node, start_count));
  nodes_.finish_rename(node);
  EXPECT_TRUE(nodes_.has_rename_since(node, start_count));
  EXPECT_FALSE(nodes_.has_rename_since(first_parent_, start_count));
  EXPECT_FALSE(nodes_.has_rename_since(node, nodes_.get_rename_count()));
}

TEST_F(NodeTableTest, RemotelyMovedDirectoryNeedsAMoveUntilItsLastLocationIsConfirmed) {
  const KernelNodeId node = look_up_directory(first_parent_, "shot", 20);
  EXPECT_EQ(look_up_directory(kRootNode, "shot", 20), node);
  const LocationVersion old_version = nodes_.get_directory(node).version;
  EXPECT_EQ(look_up_directory(second_parent_, "approved", 20), node);
  EXPECT_EQ(nodes_.get_directory(node).parent_inode, InodeId(11));
  nodes_.confirm_location(node, old_version);
  EXPECT_TRUE(nodes_.needs_move(InodeId(20), second_parent_));
  EXPECT_TRUE(nodes_.may_be_ancestor(first_parent_, node));
  nodes_.confirm_location(node, nodes_.get_directory(node).version);
  EXPECT_FALSE(nodes_.needs_move(InodeId(20), second_parent_));
  EXPECT_FALSE(nodes_.may_be_ancestor(first_parent_, node));
}

TEST_F(NodeTableTest, LoopOrReusedNameLeavesNoPath) {
  const KernelNodeId node = look_up_directory(first_parent_, "shot", 20);
  EXPECT_EQ(nodes_.find_path(node).value_or(KernelPath()).nodes,
            (std::vector{first_parent_, node}));
  nodes_.expect_location(InodeId(10), {node, "first"});
  EXPECT_FALSE(nodes_.find_path(node));
  look_up_directory(kRootNode, "second", 12);
  EXPECT_FALSE(nodes_.find_path(second_parent_));
}

TEST_F(NodeTableTest, LookupBelowAnAliasMovesNoDirectory) {
  const KernelNodeId node = look_up_directory(first_parent_, "shot", 20);
  const KernelNodeId alias =
      nodes_.add_alias({kRootNode, "first"}, {InodeId(10), FileType::kDirectory});
  const KernelNodeId child = look_up_directory(alias, "shot", 20);
  EXPECT_NE(child, node);
  EXPECT_EQ(look_up_directory(alias, "shot", 20), child);
  EXPECT_FALSE(nodes_.needs_move(InodeId(20), first_parent_));
}

TEST_F(NodeTableTest, LocallyExchangedDirectoriesKeepTheirNodes) {
  const KernelNodeId left = look_up_directory(first_parent_, "left", 20);
  const KernelNodeId right = look_up_directory(second_parent_, "right", 21);
  nodes_.apply_rename({{first_parent_, "left"}}, {{second_parent_, "right"}}, true);
  EXPECT_EQ(nodes_.get_directory(left).location.parent, second_parent_);
  EXPECT_EQ(nodes_.get_directory(right).location.parent, first_parent_);
  EXPECT_EQ(look_up_directory(second_parent_, "right", 20), left);
  EXPECT_EQ(look_up_directory(first_parent_, "left", 21), right);
}

TEST_F(NodeTableTest, ForgettingReplacedDirectoryKeepsItsSuccessor) {
  const KernelNodeId source = look_up_directory(first_parent_, "source", 20);
  const KernelNodeId replaced = look_up_directory(second_parent_, "target", 21);
  nodes_.apply_rename({{first_parent_, "source"}}, {{second_parent_, "target"}}, false);
  nodes_.forget_lookups(replaced, 1);
  nodes_.apply_rename({{second_parent_, "target"}}, {{kRootNode, "final"}}, false);
  EXPECT_EQ(nodes_.get_directory(source).location.parent, kRootNode);
}

TEST_F(NodeTableTest, RenameOfFileDoesNotMoveDirectoryThatHadItsName) {
  const KernelNodeId node = look_up_directory(first_parent_, "name", 20);
  nodes_.add_lookup({first_parent_, "name"}, {InodeId(21), FileType::kRegular});
  nodes_.apply_rename({{first_parent_, "name"}}, {{second_parent_, "file"}}, false);
  EXPECT_EQ(nodes_.get_directory(node).location.parent, first_parent_);
}

TEST_F(NodeTableTest, RenameMovesTheDirectoryThatItsOwnLookupFound) {
  const KernelNodeId moved_node = look_up_directory(first_parent_, "name", 20);
  const KernelNodeId other_node = look_up_directory(first_parent_, "name", 21);
  nodes_.apply_rename({{first_parent_, "name"}, InodeId(20)}, {{second_parent_, "name"}}, false);
  EXPECT_FALSE(nodes_.needs_move(InodeId(20), second_parent_));
  EXPECT_FALSE(nodes_.needs_move(InodeId(21), first_parent_));
  EXPECT_EQ(look_up_directory(second_parent_, "name", 20), moved_node);
  EXPECT_EQ(look_up_directory(first_parent_, "name", 21), other_node);
}

TEST(KernelFileSizeTest, ShortReadThatBeginsDuringARaiseCancelsIt) {
  KernelFileSize file_size;
  file_size.raise_size(10);
  file_size.observe_size(20);
  const SizeVersion raise_version = file_size.get_version();
  file_size.record_short_read(10, /*expected_size=*/10);
  EXPECT_FALSE(file_size.has_shrunk_since(raise_version));
  file_size.record_short_read(10, /*expected_size=*/20);
  EXPECT_TRUE(file_size.has_shrunk_since(raise_version));
  EXPECT_FALSE(file_size.needs_raise(20));
}

TEST(PageCacheStateTest, KeepsPagesOnlyAfterACompleteRefreshToTheSameVersion) {
  PageCacheState cache;
  const auto keeps_pages = [&cache](uint64_t version) {
    const auto refresh = cache.find_refresh(client::BaseVersion(version));
    return refresh && refresh->is_ready();
  };
  const Future<bool> completion;
  cache.record_refresh(client::BaseVersion(5), completion);
  EXPECT_FALSE(keeps_pages(5));
  completion.set_value(true);
  EXPECT_TRUE(keeps_pages(5));
  EXPECT_FALSE(keeps_pages(6));
  cache.record_refresh(client::BaseVersion(6), completion);
  EXPECT_FALSE(keeps_pages(5));
  cache.forget_refresh();
  EXPECT_FALSE(keeps_pages(6));
}

TEST(PageCacheStateTest, LateCompletionOfASupersededRefreshKeepsNoPages) {
  for (const client::BaseVersion version : {client::BaseVersion(5), client::BaseVersion(6)}) {
    PageCacheState cache;
    const Future<bool> superseded_completion;
    cache.record_refresh(client::BaseVersion(5), superseded_completion);
    cache.record_refresh(version, Future<bool>());
    superseded_completion.set_value(true);
    EXPECT_FALSE(cache.find_refresh(client::BaseVersion(5)).value_or(Future<bool>()).is_ready());
    EXPECT_FALSE(cache.find_refresh(version).value_or(superseded_completion).is_ready());
  }
}

}  // namespace
}  // namespace reelfs::fuse
