// How shards react to rows that the test stores directly.
#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "admin/row_scan.h"
#include "metadata/content/content_rows.h"
#include "metadata/messages.h"
#include "metadata/session/reclamation_cycle_log.h"
#include "unit/admin/fsck_fixture.h"

namespace reelfs::admin {
namespace {

class ReplicaRowsTest : public FsckTest {
 protected:
  NodeId get_root_leader() { return collect_status().shards.front().leader.value(); }
  // Returns the node, which leads the root's shard.
  NodeId store_divergent_inode() {
    const NodeId leader = get_root_leader();
    store_row(leader, kRootShard, metadata::make_inode_key(kDivergentInode),
              encode_value(metadata::InodeRow()));
    return leader;
  }
  bool is_divergent_inode_served() {
    return run_client(session_->call(GetAttributesRequest{kDivergentInode})).has_value();
  }

  static constexpr InodeId kDivergentInode{777'777};
  static constexpr Duration kComparisonDelay = 10min + 20s;
};

TEST_F(ReplicaRowsTest, LeaderWithDivergentRowsResigns) {
  const NodeId leader = get_root_leader();
  const InodeId inode(777'777);
  store_row(leader, kRootShard, metadata::make_inode_key(inode),
            encode_value(metadata::InodeRow()));
  ASSERT_TRUE(is_ok(run_client(session_->call(GetAttributesRequest{inode}))));
  simulator_.run_for(10min + 20s);
  EXPECT_NE(get_root_leader(), leader);
  EXPECT_TRUE(
      has_error(run_client(session_->call(GetAttributesRequest{inode})), ErrorCode::kStaleInode));
  EXPECT_EQ(collect_status().divergent_replicas.size(), 1);
}

TEST_F(ReplicaRowsTest, DivergenceOutlastsRestartsUntilTheRowsAreEqual) {
  const NodeId node = store_divergent_inode();
  simulator_.run_for(kComparisonDelay);
  cluster_->get_host(node).cut_power();
  cluster_->start_node(node);
  simulator_.run_for(30s);
  EXPECT_FALSE(is_divergent_inode_served());
  EXPECT_EQ(collect_status().divergent_replicas.size(), 1);

  store_row_on_all_replicas(kRootShard, metadata::make_inode_key(kDivergentInode),
                            encode_value(metadata::InodeRow()));
  simulator_.run_for(kComparisonDelay);
  EXPECT_EQ(get_root_leader(), node);
  EXPECT_TRUE(collect_status().divergent_replicas.empty());
}

// The check is expected to fail, because a read consults no other replica's rows.
TEST_F(ReplicaRowsTest, KnownIssueDivergentRowIsNotServedBeforeAComparison) {
  store_divergent_inode();
  const bool is_served = is_divergent_inode_served();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_served), "is_served");
}

TEST_F(ReplicaRowsTest, KnownIssueChangeOfADivergentRowIsNotCommitted) {
  const NodeId leader = store_divergent_inode();
  static_cast<void>(
      run_client(session_->call(SetAttributesRequest{.inode = kDivergentInode, .mode = 0600})));
  cluster_->get_host(leader).kill_process();
  const bool is_served = is_divergent_inode_served();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_served), "is_served");
}

TEST_F(ReplicaRowsTest, RecoveryIssuesNoNumberAgainWhenFewRemain) {
  const auto reserve_inodes = [&] {
    return simulator_.run_task(
        node_process_.get_main_loop(),
        connection_->get_router().call_leader(kRootShard, metadata::ReserveInodesRequest()));
  };
  const NodeId survivor = get_root_leader();
  // Writes back the cached counter, which would replace the stored one.
  simulator_.run_for(1min);
  constexpr uint64_t kRemainingRangeCount = 1024;
  store_row_on_all_replicas(
      kRootShard, metadata::Key(metadata::Table::kInodeCounter),
      encode_value((uint64_t{1} << kInodeCounterBits) -
                   (kRemainingRangeCount * metadata::ReserveInodesRequest::kCount)));
  ASSERT_TRUE(is_ok(cluster_->get_store(survivor).flush_to_disk()));
  cluster_->get_host(survivor).kill_process();
  cluster_->start_node(survivor);
  simulator_.run_for(10s);
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(is_ok(reserve_inodes()));

  cluster_->get_host(survivor).kill_process();
  std::vector<InodeId> discarded_ranges;
  while (const Result<InodeId> first = reserve_inodes()) discarded_ranges.push_back(*first);
  ASSERT_GT(discarded_ranges.size(), 20);
  std::vector<NodeId> lost_nodes{NodeId(0), NodeId(1), NodeId(2)};
  std::erase(lost_nodes, survivor);
  for (const NodeId node : lost_nodes) cluster_->get_host(node).kill_process();
  cluster_->start_node(survivor);
  simulator_.run_for(5s);
  const auto plans = plan_recovery(collect_status(), lost_nodes).value();
  for (const RecoveryPlan& plan : plans)
    ASSERT_TRUE(is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
  const Result<InodeId> first = reserve_inodes();
  ASSERT_TRUE(is_ok(first));
  EXPECT_GE(first->value, discarded_ranges.back().value + metadata::ReserveInodesRequest::kCount);
}

// The check is expected to fail: a file's inode is always on the shard of its first entry.
TEST_F(ReplicaRowsTest, KnownIssueCreateSucceedsAfterAShardHasUsedItsInodeNumbers) {
  simulator_.run_for(1min);
  store_row_on_all_replicas(kRootShard, metadata::Key(metadata::Table::kInodeCounter),
                            encode_value(uint64_t{1} << kInodeCounterBits));
  cluster_->get_host(get_root_leader()).kill_process();
  const bool is_exhausted =
      has_error(run_client(session_->create_entry({.entry = {kRootInode, "frame"}, .mode = 0644})),
                ErrorCode::kNoSpace);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_exhausted), "is_exhausted");
}

// A leader that fails while it shortens the orphan pages leaves some inodes on two of them.
TEST_F(ReplicaRowsTest, InlineDataThatAFullClusterOfRelease040HasKeptIsFreed) {
  const auto list_values = [&](const metadata::Key& prefix) {
    std::vector<Bytes> values;
    const auto add_row = [&](const storage::Row& row) {
      values.push_back(row.value);
      return true;
    };
    EXPECT_TRUE(is_ok(simulator_.run_task(
        visit_rows(cluster_->get_admin_connection(), kRootShard, prefix, 5s, add_row))));
    return values;
  };
  const InodeId truncated = run_client(publish_file("/truncated", 1000)).value();
  const InodeId removed = run_client(publish_file("/removed", 1000)).value();
  simulator_.run_for(5s);
  for (const InodeId inode : {truncated, removed}) {
    const metadata::Key key = metadata::make_inode_key(inode);
    auto row = storage::decode_row<metadata::InodeRow>(list_values(key).at(0));
    row.is_partly_reclaimed = inode == removed;
    row.has_truncated_inline_row = true;
    row.size = row.allocated_bytes = row.inline_size = 300;
    store_row_on_all_replicas(kRootShard, key, encode_value(row));
    store_row_on_all_replicas(kRootShard,
                              metadata::Key(metadata::Table::kTruncatedInlineRow, inode.value),
                              encode_value(rpc::Empty()));
  }
  const NodeId leader = get_root_leader();
  cluster_->get_host(leader).kill_process();
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "removed"}))));
  simulator_.run_for(1min);
  const std::vector<Bytes> contents = list_values(metadata::Key(metadata::Table::kInlineData));
  ASSERT_EQ(contents.size(), 1);
  EXPECT_EQ(contents[0].size(), 300);
  published_files_.erase("/removed");
  published_files_.at("/truncated").resize(300);
  EXPECT_TRUE(is_ok(run_client(read_published_files())));
}

TEST_F(ReplicaRowsTest, OpenFileOnTwoOrphanPagesIsNotReclaimed) {
  struct CycleRow {
    uint64_t page_count = 0;
    std::vector<metadata::session::AwaitedReports> awaited_reports;
  };
  const EntryName entry{kRootInode, "published"};
  const InodeId inode =
      client_->process
          .adopt_object(
              run_client(session_->create_file({}, entry, {.is_anonymous = true})).value())
          .get_inode();
  ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, inode, entry))));
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, entry))));
  // The reports of this cycle are complete, and older than the open.
  const std::vector orphans{InodeId(777'777), InodeId(777'778), InodeId(777'779), inode};
  for (const uint64_t page : {0, 1}) {
    store_row_on_all_replicas(kRootShard, metadata::Key(metadata::Table::kOrphanPage, page),
                              encode_value(orphans));
  }
  store_row_on_all_replicas(kRootShard, metadata::Key(metadata::Table::kReclamationCycle),
                            encode_value(CycleRow{.page_count = 2}));
  cluster_->get_host(get_root_leader()).kill_process();
  simulator_.run_for(20s);
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("session.reclamation_cycle_inherited"), 0);
  EXPECT_TRUE(is_ok(run_client(session_->call(GetAttributesRequest{inode}))));
}

}  // namespace
}  // namespace reelfs::admin
