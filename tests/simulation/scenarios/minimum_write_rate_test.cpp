// Metadata disks that are below their margin, so that each shard has the minimum write rate.
// The disks are resized, which makes these states independent of the order of messages.
#include <gtest/gtest-spi.h>

#include "admin/snapshots.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

class MinimumWriteRateTest : public ClusterTest {
 protected:
  static constexpr size_t kFileCount = 100;
  static constexpr uint64_t kDiskBytes = uint64_t{48} << 20;

  // Each inode's row needs about 15 s of the minimum rate.
  void SetUp() override {
    ClusterOptions options = make_options(3);
    options.node.log.retained_segment_count = 2;
    start_cluster(options);
    for (size_t index = 0; index < kFileCount; ++index) {
      inodes_.push_back(run_client(publish_file(fmt::format("/{}", index), 0)).value());
      ASSERT_TRUE(is_ok(run_client(session_->call(SetExtendedAttributeRequest{
          .inode = inodes_.back(), .name = "user.large", .value = std::string(60 << 10, 'x')}))));
      ASSERT_TRUE(is_ok(run_client(session_->call(
          SetExtendedAttributeRequest{.inode = inodes_.back(), .name = "user.empty"}))));
    }
    simulator_.run_for(10s);
  }

  // The margin is about 3 MiB, and a compaction needs 1.5 MiB.
  void leave_available_bytes(uint64_t byte_count) {
    SimulatedDisk& disk = cluster_->get_host(NodeId(2)).get_data_disk();
    const uint64_t filler_bytes = kDiskBytes - byte_count - disk.get_used_bytes();
    ASSERT_TRUE(is_ok(
        disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(filler_bytes)));
    disk.set_capacity(kDiskBytes);
    simulator_.run_for(5s);
  }

  // Removing an attribute logs all others of its inode.
  Task<Status> rewrite_rows(size_t row_count) {
    for (const InodeId inode : std::span(inodes_).first(row_count)) {
      CO_RETURN_IF_ERROR(co_await session_->call(SetExtendedAttributeRequest{
          .inode = inode, .name = "user.empty", .mode = ExtendedAttributeMode::kRemove}));
    }
    co_return Status();
  }
  Future<Status> start_rewrites() {
    return start_on_loop(client_->process.get_main_loop(), rewrite_rows(kFileCount));
  }

  std::vector<InodeId> inodes_;
};

TEST_F(MinimumWriteRateTest, NewDataGetsItsErrorWhileALargeStepHasUsedTheCredit) {
  leave_available_bytes(500 << 10);
  ASSERT_TRUE(is_ok(run_client(rewrite_rows(1))));
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(has_error(run_client(publish_file("/new", 1)), ErrorCode::kNoSpace));
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 4000);
}

// The random seeds allow 10 s for a call.
TEST_F(MinimumWriteRateTest, ChangesContinueBesideOneFullDisk) {
  leave_available_bytes(500 << 10);
  ASSERT_TRUE(is_ok(run_client(rewrite_rows(1))));
  const auto change =
      start_on_loop(client_->process.get_main_loop(),
                    session_->set_attributes({.inode = inodes_.front(), .mode = 0600}));
  ASSERT_TRUE(simulator_.run_until([&] { return change.is_ready(); }, 10s));
  EXPECT_TRUE(is_ok(simulator_.run_task(change.get_value())));
}

TEST_F(MinimumWriteRateTest, LargeCopyForASnapshotLeavesTheMargin) {
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::create_snapshot(cluster_->get_admin_connection(), "daily"))));
  leave_available_bytes(2 << 20);
  EXPECT_TRUE(has_error(run_client(rewrite_rows(1)), ErrorCode::kNoSpace));
}

TEST_F(MinimumWriteRateTest, NewDirectoryOfAnotherShardIsRemovedBesideASnapshot) {
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::create_snapshot(cluster_->get_admin_connection(), "daily"))));
  inodes_ = {run_client(publish_file("/new", 0)).value()};
  for (const auto& [name, size] : {std::pair("user.large", 60 << 10), std::pair("user.empty", 0)}) {
    ASSERT_TRUE(is_ok(run_client(session_->call(SetExtendedAttributeRequest{
        .inode = inodes_[0], .name = name, .value = std::string(size, 'x')}))));
  }
  EntryName entry{kRootInode, "d"};
  while (get_home_shard(run_client(session_->create_directory({}, entry)).value().inode) ==
         kRootShard)
    entry.name += 'd';
  leave_available_bytes(2 << 20);
  ASSERT_TRUE(is_ok(run_client(rewrite_rows(1))));
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(is_ok(run_client(session_->remove_entry({}, entry, RemoveKind::kDirectory))));
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 4000);
}

TEST_F(MinimumWriteRateTest, NewLeaderAwaitsTheRateBeforeALargeCopy) {
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::create_snapshot(cluster_->get_admin_connection(), "daily"))));
  // The rate covers a row and its copy in about 1.5 s.
  leave_available_bytes(7 << 20);
  const NodeId leader = collect_status().shards[get_home_shard(inodes_[0]).value].leader.value();
  const Duration start_time = simulator_.get_time();
  cluster_->shut_down_node(leader);
  cluster_->start_node(leader);
  ASSERT_TRUE(is_ok(run_client(rewrite_rows(1))));
  EXPECT_GT((simulator_.get_time() - start_time) / 1ms, 1000);
}

// The random seeds allow about one second for each such row.
TEST_F(MinimumWriteRateTest, KnownIssueWritesToSmallDisksFinish) {
  leave_available_bytes(2 << 20);
  const Future<Status> rewrites = start_rewrites();
  const bool are_rewrites_finished =
      simulator_.run_until([&] { return rewrites.is_ready(); }, kFileCount * 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_rewrites_finished), "are_rewrites_finished");
}

// Rewrites continue at the minimum rate although no compaction can free the rows that they replace.
TEST_F(MinimumWriteRateTest, KnownIssueWritesLeaveSpaceOnSmallDisks) {
  leave_available_bytes(500 << 10);
  start_rewrites();
  const bool is_reserve_used = simulator_.run_until(
      [&] { return simulator_.get_hooks().get_coverage_count("raft.log.reserve_released") > 0; },
      10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_reserve_used), "is_reserve_used");
}

}  // namespace
}  // namespace reelfs::simulation
