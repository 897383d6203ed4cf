// The size of a node's log is bounded, whatever keeps one of its groups from compacting.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/raft/host_cluster.h"

namespace reelfs::raft {
namespace {

// Node 0 leads two groups, whose other voters are nodes 1 and 2.
class LogSizeTest : public testing::Test {
 protected:
  static constexpr ShardId kFirstShard{1};
  static constexpr ShardId kSecondShard{2};
  // Entries are overdue after 672 KiB. The rest is written while the groups react.
  static constexpr uint64_t kLogByteLimit = uint64_t{1} << 20;

  LogSizeTest() {
    for (const ShardId shard : {kFirstShard, kSecondShard})
      cluster_.bootstrap_group(shard, {0, 1, 2});
  }
  void TearDown() override { EXPECT_EQ(cluster_.get_violation(), ""); }

  // Commits up to 200 KiB/s in each of `shards`.
  void write_entries(const std::vector<ShardId>& shards, Duration duration) {
    const Duration end_time = cluster_.get_simulator().get_time() + duration;
    while (cluster_.get_simulator().get_time() < end_time) {
      for (const ShardId shard : shards)
        ASSERT_TRUE(cluster_.commit_payload(shard, std::string(4096, 'x')));
      cluster_.get_simulator().run_for(20ms);
      for (size_t node = 0; node < cluster_.get_node_count(); ++node)
        peak_log_bytes_ = std::max(peak_log_bytes_, cluster_.measure_log_bytes(node));
    }
  }
  void write_until_backlog(ShardId shard = kFirstShard) {
    ASSERT_TRUE(cluster_.run_until([&] {
      if (const std::optional<size_t> leader = cluster_.find_leader(shard))
        cluster_.propose_payload(*leader, shard, std::string(250, 'x'));
      return cluster_.get_coverage_count("raft.log_backlog") > 0;
    }));
    // The replicas notice it at their next tick.
    cluster_.get_simulator().run_for(100ms);
  }
  bool run_and_check_convergence() {
    cluster_.get_simulator().run_for(1min);
    return cluster_.has_converged(kFirstShard) && cluster_.has_converged(kSecondShard);
  }
  // Node 2 needs a snapshot of kFirstShard, which takes 16 times `chunk_delay`.
  void start_slow_transfer(Duration chunk_delay) {
    cluster_.get_machine(2).kill_process();
    write_entries({kFirstShard}, 1s);
    cluster_.find_replica(0, kFirstShard)->set_snapshot_chunk_delay(chunk_delay);
    cluster_.start_node(2);
  }

  HostCluster cluster_{3};
  uint64_t peak_log_bytes_ = 0;
};

TEST_F(LogSizeTest, SlowTransferOfABusyGroupDoesNotPinTheLog) {
  start_slow_transfer(1s);
  write_entries({kFirstShard, kSecondShard}, 10s);
  EXPECT_LT(peak_log_bytes_, kLogByteLimit);
  EXPECT_TRUE(run_and_check_convergence());
}

TEST_F(LogSizeTest, SlowTransferOfAQuietGroupFinishesBesideABusyOne) {
  start_slow_transfer(1s);
  for (int second = 0; second < 20; ++second) {
    ASSERT_TRUE(cluster_.commit_payload(kFirstShard, std::string(2000, 'x')));
    write_entries({kSecondShard}, 1s);
  }
  EXPECT_LT(peak_log_bytes_, kLogByteLimit);
  EXPECT_EQ(cluster_.get_coverage_count("raft.install_snapshot"), 1);
  EXPECT_TRUE(cluster_.run_until([&] { return cluster_.has_converged(kFirstShard); }, 1s));
}

TEST_F(LogSizeTest, FollowerThatCannotApplyOneGroupStopsReceivingAll) {
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(true);
  write_entries({kFirstShard, kSecondShard}, 6s);
  EXPECT_LT(peak_log_bytes_, kLogByteLimit);
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(false);
  EXPECT_TRUE(run_and_check_convergence());
}

TEST_F(LogSizeTest, LeaderDoesNotResendToAFollowerWithABacklog) {
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(true);
  write_until_backlog();
  write_entries({kFirstShard}, 100ms);
  const uint64_t fetch_count = cluster_.get_coverage_count("raft.send_fetched_entries");
  const Term term = cluster_.get_status(2, kFirstShard).term;
  cluster_.get_simulator().run_for(5s);
  EXPECT_EQ(cluster_.get_coverage_count("raft.send_fetched_entries"), fetch_count);
  EXPECT_EQ(cluster_.get_status(2, kFirstShard).term, term);
  EXPECT_EQ(cluster_.get_status(2, kFirstShard).leader, NodeId(0));
}

TEST_F(LogSizeTest, QuorumWithASlowFollowerCommitsAtItsPace) {
  cluster_.get_machine(1).kill_process();
  cluster_.find_replica(2, kFirstShard)->set_apply_interval(100ms);
  write_entries({kFirstShard, kSecondShard}, 10s);
  EXPECT_GT(cluster_.get_coverage_count("raft.log_backlog"), 1);
  EXPECT_LT(peak_log_bytes_, kLogByteLimit);
}

TEST_F(LogSizeTest, NodeWithABacklogServesReadsButAcknowledgesNoEntry) {
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(true);
  write_until_backlog();
  cluster_.get_machine(1).kill_process();
  EXPECT_FALSE(cluster_.commit_payload(kSecondShard, "delayed", 5s));
  const Future<Status> read = cluster_.start_read(0, kSecondShard);
  ASSERT_TRUE(cluster_.run_until([&] { return read.is_ready(); }, 100ms));
  EXPECT_TRUE(read.take_ready_value());
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(false);
  EXPECT_TRUE(cluster_.commit_payload(kSecondShard, "entry", 2s));
}

TEST_F(LogSizeTest, NodeWithABacklogTransfersItsLeaderships) {
  cluster_.find_replica(0, kFirstShard)->set_apply_blocked(true);
  write_until_backlog();
  EXPECT_TRUE(
      cluster_.run_until([&] { return cluster_.find_leader(kSecondShard).value_or(0) != 0; }, 3s));
}

TEST_F(LogSizeTest, ShortBacklogChangesNoLeader) {
  const Term term = cluster_.get_status(0, kSecondShard).term;
  cluster_.find_replica(0, kFirstShard)->set_apply_blocked(true);
  write_until_backlog();
  cluster_.get_simulator().run_for(500ms);
  cluster_.find_replica(0, kFirstShard)->set_apply_blocked(false);
  EXPECT_TRUE(run_and_check_convergence());
  EXPECT_EQ(cluster_.get_status(0, kSecondShard).term, term);
}

TEST_F(LogSizeTest, NodeThatIsLowOnSpaceHasNoBacklog) {
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(true);
  write_until_backlog();
  cluster_.get_machine(1).kill_process();
  SimulatedDisk& disk = cluster_.get_machine(2).get_data_disk();
  disk.set_capacity(disk.get_used_bytes() + disk.get_used_bytes() / 10);
  EXPECT_TRUE(cluster_.commit_payload(kSecondShard, "deletion", 2s));
}

TEST_F(LogSizeTest, OnlyVoterIsCongestedDuringABacklog) {
  const ShardId shard(3);
  cluster_.bootstrap_group(shard, {2});
  const ListStateMachine& leader = *cluster_.find_replica(2, shard);
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(true);
  write_until_backlog();
  ASSERT_TRUE(cluster_.commit_payload(shard, "entry"));
  EXPECT_TRUE(leader.was_congested_at_last_commit());
  cluster_.find_replica(2, kFirstShard)->set_apply_blocked(false);
  EXPECT_TRUE(cluster_.run_until([&] { return !leader.was_congested_at_last_commit(); }, 1s));
}

TEST_F(LogSizeTest, RemovalOfAReplicaEndsItsBacklog) {
  cluster_.find_replica(2, kFirstShard)->set_apply_interval(1s);
  write_until_backlog();
  ASSERT_TRUE(cluster_.set_target_nodes(0, kFirstShard, {0, 1}));
  ASSERT_TRUE(cluster_.commit_payload(kSecondShard, "entry"));
  EXPECT_TRUE(run_and_check_convergence());
}

// Node 2 holds more uncommitted entries of a third group than its log copies.
class UncommittedEntriesTest : public LogSizeTest {
 protected:
  UncommittedEntriesTest() {
    const ShardId shard(3);
    cluster_.bootstrap_group(shard, {2, 1});
    cluster_.get_machine(1).kill_process();
    cluster_.propose_payload(2, shard, std::string(size_t{200} << 10, 'x'));
  }
};

TEST_F(UncommittedEntriesTest, GroupWithoutAQuorumBlocksNoOther) {
  write_entries({kSecondShard}, 6s);
  EXPECT_EQ(cluster_.get_coverage_count("raft.log_backlog"), 0);
}

TEST_F(UncommittedEntriesTest, PlantedBugBlocksAnotherGroup) {
  cluster_.get_simulator().get_hooks().plant_bug("raft.backlog_counts_uncommitted");
  write_until_backlog(kSecondShard);
  EXPECT_FALSE(cluster_.commit_payload(kSecondShard, "entry", 10s));
}

TEST_F(UncommittedEntriesTest, KnownIssueGroupThatIsTooLargeToCopyPinsTheLog) {
  write_entries({kSecondShard}, 6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(peak_log_bytes_, kLogByteLimit), "peak_log_bytes_");
}

}  // namespace
}  // namespace reelfs::raft
