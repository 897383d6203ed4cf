#include <gmock/gmock.h>

#include "unit/raft/host_cluster.h"

namespace reelfs::raft {
namespace {

// Five nodes, of which 0, 1 and 2 are the voters of one group that node 0 leads.
class HostTest : public testing::Test {
 protected:
  static constexpr ShardId kShard{7};

  HostTest() { cluster_.bootstrap_group(kShard, {0, 1, 2}); }
  void TearDown() override { EXPECT_EQ(cluster_.get_violation(), ""); }

  void run_for(Duration duration) { cluster_.get_simulator().run_for(duration); }
  bool wait_for_convergence() {
    return cluster_.run_until([this] { return cluster_.has_converged(kShard); });
  }
  bool is_leader(size_t node) { return cluster_.get_host(node).find_group(kShard)->is_leader(); }
  Term get_term(size_t node) { return cluster_.get_status(node, kShard).term; }
  // The disk is failing for DiskMonitor::kHoldTime.
  void record_disk_error(size_t node) {
    cluster_.get_machine(node).get_data_disk().get_monitor().record_error("EIO");
  }
  void block_link(size_t source, size_t destination) {
    cluster_.get_network().block_link(cluster_.get_machine(source),
                                      cluster_.get_machine(destination));
  }
  void restore_disk(size_t node, const DiskImage& image) {
    cluster_.get_machine(node).cut_power();
    cluster_.get_machine(node).get_data_disk().restore_image(image);
    cluster_.start_node(node);
  }
  DiskImage copy_disk(size_t node) {
    return cluster_.get_machine(node).get_data_disk().copy_image();
  }
  // Commits entries until the leader has compacted everything that it holds now.
  void outgrow_log() {
    const size_t leader = *cluster_.find_leader(kShard);
    const LogIndex index = cluster_.get_status(leader, kShard).last_position.index;
    ASSERT_TRUE(cluster_.run_until([&] {
      cluster_.propose_payload(leader, kShard, std::string(200, 'x'));
      return cluster_.get_status(leader, kShard).base_index > index;
    }));
  }

  HostCluster cluster_{5};
};

TEST_F(HostTest, KilledLeaderIsReplacedBeforeAnyHeartbeatIsMissed) {
  cluster_.get_machine(0).kill_process();
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry", 300ms));
}

TEST_F(HostTest, SilentLeaderIsReplacedWithinASecond) {
  cluster_.get_machine(0).cut_power();
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry", 1s));
}

TEST_F(HostTest, IdleGroupsAddNoTrafficAndKeepTheirLeaders) {
  const auto count_idle_events = [this] {
    run_for(2s);
    const uint64_t start_count = cluster_.get_simulator().get_event_count();
    run_for(20s);
    return cluster_.get_simulator().get_event_count() - start_count;
  };
  const uint64_t single_group_count = count_idle_events();
  for (uint32_t shard = 100; shard < 150; ++shard) {
    cluster_.bootstrap_group(ShardId(shard), {0, 1, 2});
  }
  const Term term = get_term(0);
  EXPECT_LE(count_idle_events(), single_group_count * 21 / 20);
  for (const GroupStatus& status : cluster_.get_host(0).get_group_statuses()) {
    EXPECT_EQ(status.role, Role::kLeader);
    EXPECT_EQ(status.term, term);
  }
}

TEST_F(HostTest, ReadsOfManyGroupsSharePackets) {
  constexpr uint32_t kGroupCount = 50;
  for (uint32_t shard = 100; shard < 100 + kGroupCount; ++shard) {
    cluster_.bootstrap_group(ShardId(shard), {0, 1, 2});
  }
  cluster_.get_network().set_conditions({.minimum_delay = 2ms, .maximum_delay = 2ms});
  // A packet per read would be twice as many as node 0 can process.
  cluster_.get_machine(0).get_packet_queue().set_costs({.packet = 200us});
  std::vector<Future<Status>> reads;
  for (uint32_t index = 0; index < 1000; ++index) {
    reads.push_back(cluster_.start_read(0, ShardId(100 + (index % kGroupCount))));
    run_for(200us);
  }
  run_for(1s);
  const ReadRoundTimes times = cluster_.get_host(0).take_read_round_times();
  EXPECT_LT(times.total_time / times.round_count, 8ms);
}

TEST_F(HostTest, FrequentEntriesSharePacketsWithReads) {
  cluster_.get_network().set_conditions({.minimum_delay = 2ms, .maximum_delay = 2ms});
  // A packet per entry and follower would be twice as many as node 0 can process.
  cluster_.get_machine(0).get_packet_queue().set_costs({.packet = 200us});
  std::vector<Future<Status>> reads;
  while (reads.size() < 5000) {
    reads.push_back(cluster_.start_read(0, kShard));
    cluster_.propose_payload(0, kShard, "entry");
    run_for(200us);
    // The backlog of the first ticks has drained by now.
    if (reads.size() == 4000) static_cast<void>(cluster_.get_host(0).take_read_round_times());
  }
  run_for(1s);
  const ReadRoundTimes times = cluster_.get_host(0).take_read_round_times();
  EXPECT_LT(times.total_time / times.round_count, 10ms);
}

TEST_F(HostTest, InfrequentEntryDoesNotWaitForAReadRound) {
  run_for(2s);
  cluster_.get_network().set_conditions({.minimum_delay = 2ms, .maximum_delay = 2ms});
  const Future<Status> read = cluster_.start_read(0, kShard);
  run_for(200us);
  const LogIndex index = cluster_.propose_payload(0, kShard, "entry");
  run_for(6ms);
  EXPECT_GE(cluster_.get_status(0, kShard).commit_index, index);
}

TEST_F(HostTest, LoneReadsAvoidASlowFollower) {
  for (const size_t slow_node : {1, 2}) {
    PacketQueue& queue = cluster_.get_machine(slow_node).get_packet_queue();
    queue.set_costs({.packet = 5ms});
    for (int index = 0; index < 30; ++index) {
      const Future<Status> read = cluster_.start_read(0, kShard);
      run_for(100ms);
      const ReadRoundTimes times = cluster_.get_host(0).take_read_round_times();
      if (index >= 15) EXPECT_LT(times.total_time / times.round_count, 5ms) << slow_node;
    }
    queue.set_costs({});
  }
}

TEST_F(HostTest, IdleGroupRecoversFromLostMessages) {
  cluster_.get_network().set_conditions({.loss_probability = 1});
  cluster_.propose_payload(0, kShard, "entry");
  run_for(150ms);
  cluster_.get_network().set_conditions({});
  EXPECT_TRUE(wait_for_convergence());
  EXPECT_EQ(cluster_.get_history(kShard).applied_payloads.back(), "entry");
}

TEST_F(HostTest, PausedFollowerDoesNotSuspectItsLeader) {
  const Term term = get_term(0);
  for (const bool is_paused : {true, false}) {
    cluster_.get_machine(1).get_process()->set_paused(is_paused);
    run_for(5s);
  }
  EXPECT_EQ(get_term(1), term);
  EXPECT_TRUE(is_leader(0));
}

TEST_F(HostTest, LeaderWithAStoppedClockConfirmsNoStaleRead) {
  cluster_.get_machine(0).set_clock_rate(0);
  cluster_.get_network().isolate_host(cluster_.get_machine(0));
  ASSERT_TRUE(cluster_.commit_payload(kShard, "entry"));
  const Future<Status> read = cluster_.start_read(0, kShard);
  cluster_.get_network().heal_partitions();
  ASSERT_TRUE(cluster_.run_until([&] { return read.is_ready(); }));
  EXPECT_TRUE(has_error(read.take_ready_value(), ErrorCode::kNotLeader));
}

TEST_F(HostTest, IsolatedLeaderFailsItsReadsWithinASecond) {
  cluster_.get_network().isolate_host(cluster_.get_machine(0));
  const Future<Status> read = cluster_.start_read(0, kShard);
  ASSERT_TRUE(cluster_.run_until([&] { return read.is_ready(); }, 1s));
  EXPECT_TRUE(has_error(read.take_ready_value(), ErrorCode::kNotLeader));
}

TEST_F(HostTest, ReadsDoNotWaitForTheDisks) {
  for (const size_t node : {0, 1, 2}) cluster_.get_machine(node).set_disk_stalled(true);
  cluster_.propose_payload(0, kShard, "entry");
  const Future<Status> read = cluster_.start_read(0, kShard);
  ASSERT_TRUE(cluster_.run_until([&] { return read.is_ready(); }));
  EXPECT_TRUE(read.take_ready_value());
}

TEST_F(HostTest, LeaderThatCanSendButNotReceiveIsReplaced) {
  block_link(1, 0);
  block_link(2, 0);
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry", 2s));
}

TEST_F(HostTest, PartialPartitionCausesNoElection) {
  const Term term = get_term(0);
  block_link(0, 2);
  block_link(2, 0);
  run_for(10s);
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry"));
  EXPECT_EQ(get_term(1), term);
}

TEST_F(HostTest, NodeWithAStalledDiskGivesUpItsLeadership) {
  cluster_.get_machine(0).set_disk_stalled(true);
  cluster_.propose_payload(0, kShard, "entry");
  EXPECT_TRUE(cluster_.run_until([&] { return is_leader(1) || is_leader(2); }, 1s));
  EXPECT_EQ(cluster_.get_machine(0).get_data_disk().get_monitor().get_condition(),
            DiskCondition::kStalled);
}

TEST_F(HostTest, SlowDisksOnEveryNodeCauseNoElection) {
  const Term term = get_term(0);
  for (const size_t node : {0, 1, 2}) cluster_.get_machine(node).set_disk_stalled(true);
  for (int count = 0; count < 300; ++count) {
    cluster_.propose_payload(0, kShard, "entry");
    run_for(10ms);
  }
  for (const size_t node : {0, 1, 2}) cluster_.get_machine(node).set_disk_stalled(false);
  EXPECT_TRUE(wait_for_convergence());
  EXPECT_EQ(get_term(0), term);
}

TEST_F(HostTest, UnhealthyLeaderResignsOnlyForAHealthySuccessor) {
  const Term term = get_term(0);
  for (const size_t node : {2, 1, 0}) {
    record_disk_error(node);
    run_for(1s);
  }
  EXPECT_EQ(get_term(0), term);
  EXPECT_FALSE(cluster_.get_host(0).find_group(kShard)->has_healthy_successor());
  // The disk of node 2 recovers first.
  run_for(DiskMonitor::kHoldTime - 3s);
  EXPECT_TRUE(cluster_.run_until([&] { return is_leader(2); }, 300ms));
}

TEST_F(HostTest, UnhealthyDisksElectALeaderIfNoDiskIsHealthy) {
  for (const size_t node : {1, 2}) record_disk_error(node);
  run_for(1s);
  cluster_.get_machine(0).kill_process();
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry", 2s));
}

TEST_F(HostTest, LogThatCannotGrowCountsAsStalled) {
  SimulatedDisk& disk = cluster_.get_machine(0).get_data_disk();
  disk.set_capacity(0);
  cluster_.propose_payload(0, kShard, std::string(size_t{1} << 20, 'x'));
  EXPECT_TRUE(cluster_.run_until(
      [&] { return disk.get_monitor().get_condition() == DiskCondition::kStalled; }, 1s));
  disk.set_capacity(SimulatedDisk::kDefaultCapacity);
  run_for(5s);
  EXPECT_EQ(disk.get_monitor().get_condition(), DiskCondition::kHealthy);
}

TEST_F(HostTest, StalledLeaderIsReplacedByUnhealthyDisksThatMakeProgress) {
  for (const size_t node : {1, 2}) record_disk_error(node);
  cluster_.get_machine(0).set_disk_stalled(true);
  cluster_.propose_payload(0, kShard, "entry");
  EXPECT_TRUE(cluster_.run_until([&] { return is_leader(1) || is_leader(2); }, 6s));
}

TEST_F(HostTest, LeaderThatCannotApplyIsCongestedAndHandsOver) {
  cluster_.find_replica(0, kShard)->set_apply_blocked(true);
  Group& group = *cluster_.get_host(0).find_group(kShard);
  ASSERT_TRUE(cluster_.run_until([&] {
    cluster_.propose_payload(0, kShard, std::string(size_t{1} << 20, 'x'));
    return group.is_congested();
  }));
  EXPECT_TRUE(cluster_.run_until([&] { return is_leader(1) || is_leader(2); }));
  cluster_.find_replica(0, kShard)->set_apply_blocked(false);
  EXPECT_TRUE(wait_for_convergence());
}

TEST_F(HostTest, LeaderThatAppliesOnlyBetweenItsTicksKeepsItsTerm) {
  ListStateMachine& leader = *cluster_.find_replica(0, kShard);
  const Term term = get_term(0);
  for (int round = 0; round < 10 && is_leader(0); ++round) {
    leader.set_apply_blocked(true);
    cluster_.propose_payload(0, kShard, fmt::format("entry{}", round));
    run_for(410ms);
    leader.set_apply_blocked(false);
    run_for(3ms);
  }
  EXPECT_EQ(get_term(0), term);
}

TEST_F(HostTest, FollowerWithUnappliedEntriesDoesNotGetTheLeadership) {
  ListStateMachine& follower = *cluster_.find_replica(1, kShard);
  follower.set_apply_interval(100ms);
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(cluster_.commit_payload(kShard, fmt::format("entry{}", index)));
  run_for(3s);
  for (int attempt = 0; attempt < 100 && is_leader(0); ++attempt) {
    static_cast<void>(cluster_.get_host(0).find_group(kShard)->transfer_leadership(NodeId(1)));
    run_for(200ms);
  }
  EXPECT_THAT(follower.get_payloads(), testing::Contains("entry99"));
  EXPECT_TRUE(cluster_.run_until([&] { return is_leader(1); }));
}

TEST_F(HostTest, ElectedReplicaWithUnappliedEntriesTransfersTheLeadership) {
  cluster_.find_replica(1, kShard)->set_apply_interval(100ms);
  for (int index = 0; index < 300; ++index)
    ASSERT_TRUE(cluster_.commit_payload(kShard, fmt::format("entry{}", index)));
  // Only node 1 has the last entry, so only it can win.
  block_link(0, 2);
  ASSERT_TRUE(cluster_.commit_payload(kShard, "last"));
  cluster_.get_machine(0).kill_process();
  EXPECT_TRUE(cluster_.commit_payload(kShard, "after failover", 3s));
}

TEST_F(HostTest, GroupServesAfterABacklogOfAllReplicas) {
  for (const size_t node : {1, 2}) cluster_.find_replica(node, kShard)->set_apply_interval(100ms);
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(cluster_.commit_payload(kShard, fmt::format("entry{}", index)));
  run_for(3s);
  cluster_.get_machine(0).kill_process();
  EXPECT_TRUE(cluster_.commit_payload(kShard, "after failover", 9s));
}

TEST_F(HostTest, IdleReplicaResumesBlockedApplyBeforeTheNextTick) {
  ListStateMachine& follower = *cluster_.find_replica(1, kShard);
  // The rounds unblock the follower at different offsets from its ticks.
  for (int round = 0; round < 8; ++round) {
    const std::string payload = fmt::format("entry{}", round);
    follower.set_apply_blocked(true);
    ASSERT_TRUE(cluster_.commit_payload(kShard, payload));
    run_for(300ms + round * 7ms);
    ASSERT_THAT(follower.get_payloads(), testing::Not(testing::Contains(payload)));
    follower.set_apply_blocked(false);
    run_for(3ms);
    ASSERT_THAT(follower.get_payloads(), testing::Contains(payload));
  }
}

TEST_F(HostTest, FollowerThatCrashesAfterInstallingASnapshotRecovers) {
  cluster_.get_machine(2).kill_process();
  outgrow_log();
  cluster_.start_node(2);
  cluster_.get_simulator().get_hooks().arm_crash_point("raft.snapshot_committed");
  ASSERT_TRUE(cluster_.run_until([&] { return !cluster_.is_running(2); }));
  cluster_.start_node(2);
  EXPECT_TRUE(wait_for_convergence());
  EXPECT_EQ(cluster_.get_coverage_count("raft.install_snapshot"), 1);
}

TEST_F(HostTest, LogIsNotCompactedDuringASnapshotTransferOfSevenMinutes) {
  cluster_.get_machine(2).kill_process();
  outgrow_log();
  cluster_.find_replica(0, kShard)->set_snapshot_chunk_delay(25s);
  cluster_.start_node(2);
  for (int second = 0; second < 440; ++second) {
    cluster_.propose_payload(0, kShard, std::string(200, 'x'));
    run_for(1s);
  }
  EXPECT_TRUE(wait_for_convergence());
  EXPECT_EQ(cluster_.get_coverage_count("raft.install_snapshot"), 1);
}

TEST_F(HostTest, SnapshotTransferContinuesAfterPausesOfItsRecipient) {
  cluster_.get_machine(2).kill_process();
  outgrow_log();
  cluster_.find_replica(0, kShard)->set_snapshot_chunk_delay(1s);
  cluster_.start_node(2);
  for (int round = 0; round < 6; ++round) {
    run_for(4s);
    if (cluster_.get_coverage_count("raft.install_snapshot") > 0) break;
    cluster_.get_machine(2).get_process()->set_paused(true);
    for (int index = 0; index < 30; ++index) {
      cluster_.propose_payload(0, kShard, std::string(round == 0 ? 3000 : 10, 'x'));
      run_for(100ms);
    }
    cluster_.get_machine(2).get_process()->set_paused(false);
  }
  EXPECT_TRUE(cluster_.has_converged(kShard));
  EXPECT_EQ(cluster_.get_coverage_count("raft.install_snapshot"), 1);
}

TEST_F(HostTest, HungRecipientsDoNotDelaySnapshotTransfersToOthers) {
  const std::vector shards = {ShardId(1), ShardId(2), ShardId(3)};
  for (const ShardId shard : shards) cluster_.bootstrap_group(shard, {0, 1, 2, 3, 4});
  for (const size_t node : {3, 4}) cluster_.get_machine(node).kill_process();
  for (const ShardId shard : shards) ASSERT_TRUE(cluster_.commit_payload(shard, "missed"));
  outgrow_log();
  outgrow_log();
  cluster_.start_node(3);
  for (const ShardId shard : shards)
    cluster_.find_replica(3, shard)->set_snapshot_write_delay(60min);
  run_for(1s);
  cluster_.start_node(4);
  run_for(20s);
  EXPECT_EQ(cluster_.get_coverage_count("raft.install_snapshot"), shards.size());
  for (const ShardId shard : shards)
    EXPECT_EQ(cluster_.get_status(4, shard).applied_index,
              cluster_.get_status(0, shard).applied_index);
}

TEST_F(HostTest, GroupMovesAwayAndBackAndRemovedReplicasDisappear) {
  outgrow_log();
  ASSERT_TRUE(cluster_.set_target_nodes(0, kShard, {2, 3, 4}));
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_TRUE(cluster_.run_until([&] {
    return cluster_.find_replica(0, kShard) == nullptr &&
           cluster_.find_replica(1, kShard) == nullptr;
  }));
  cluster_.get_machine(0).kill_process();
  cluster_.start_node(0);
  ASSERT_TRUE(cluster_.set_target_nodes(*cluster_.find_leader(kShard), kShard, {0}));
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry"));
}

TEST_F(HostTest, ReplicaThatMissedItsRemovalIsRemovedByPosition) {
  cluster_.get_network().isolate_host(cluster_.get_machine(2));
  ASSERT_TRUE(cluster_.set_target_nodes(0, kShard, {0, 1, 3}));
  ASSERT_TRUE(wait_for_convergence());
  cluster_.call_on_node(2, [&] {
    cluster_.get_host(2).remove_group(kShard, {});
    EXPECT_NE(cluster_.find_replica(2, kShard), nullptr);
    cluster_.get_host(2).remove_group(kShard, cluster_.get_status(0, kShard).last_position);
  });
  // The messages that the partition delayed must not create the replica again.
  cluster_.get_network().heal_partitions();
  EXPECT_FALSE(cluster_.run_until([&] { return cluster_.find_replica(2, kShard) != nullptr; }, 2s));
}

TEST_F(HostTest, RecreatedReplicasDoNotElectAVoterThatMissedItsRemoval) {
  const auto count_replicas = [this] {
    return std::ranges::count_if(
        std::array{1, 2}, [this](size_t node) { return cluster_.find_replica(node, kShard); });
  };
  cluster_.get_machine(0).kill_process();
  ASSERT_TRUE(cluster_.commit_payload(kShard, "entry"));
  ASSERT_TRUE(cluster_.set_target_nodes(*cluster_.find_leader(kShard), kShard, {3, 4}));
  ASSERT_TRUE(wait_for_convergence());
  ASSERT_TRUE(cluster_.run_until([&] { return count_replicas() == 0; }));
  run_for(100ms);
  cluster_.get_network().set_conditions({.minimum_delay = 10ms, .maximum_delay = 10ms});
  ASSERT_TRUE(cluster_.set_target_nodes(*cluster_.find_leader(kShard), kShard, {1, 2, 3, 4}));
  ASSERT_TRUE(cluster_.run_until([&] { return count_replicas() == 2; }));
  for (const size_t node : {3, 4}) cluster_.get_machine(node).cut_power();
  cluster_.start_node(0);
  EXPECT_FALSE(cluster_.run_until([&] { return cluster_.find_leader(kShard).has_value(); }));
}

TEST_F(HostTest, EmptyDiskRejoinsAsANewMember) {
  outgrow_log();
  const Member old_member = cluster_.get_member(0);
  restore_disk(0, {});
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_FALSE(cluster_.get_status(0, kShard).configuration.has_member(old_member));
}

TEST_F(HostTest, ReplicaWhoseStateIsMissingIsRebuilt) {
  outgrow_log();
  ASSERT_TRUE(
      cluster_.run_until([&] { return cluster_.get_status(1, kShard).base_index.value > 0; }));
  run_for(10ms);
  DiskImage image = copy_disk(1);
  image.entries.erase(ListStateMachine::get_path(kShard));
  restore_disk(1, image);
  EXPECT_TRUE(wait_for_convergence());
  EXPECT_EQ(cluster_.get_coverage_count("raft.damaged_replica"), 1);
}

TEST_F(HostTest, WholeClusterPowerCutLosesNothingEvenIfADiskPredatesTheGroup) {
  const ShardId shard(8);
  const DiskImage image = copy_disk(0);
  cluster_.bootstrap_group(shard, {0, 1, 2});
  ASSERT_TRUE(cluster_.commit_payload(shard, "entry"));
  for (const size_t node : {1, 2}) cluster_.get_machine(node).cut_power();
  restore_disk(0, image);
  for (const size_t node : {1, 2}) cluster_.start_node(node);
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.has_converged(shard); }));
  EXPECT_THAT(cluster_.find_replica(0, shard)->get_payloads(), testing::Contains("entry"));
}

// The writes of the catch-up create the rollback marker again, so the next restart matches it.
TEST_F(HostTest, MatchingMarkerDoesNotVerifyARestoredReplica) {
  const DiskImage image = copy_disk(1);
  cluster_.get_machine(2).kill_process();
  ASSERT_TRUE(cluster_.commit_payload(kShard, "entry"));
  restore_disk(1, image);
  ASSERT_TRUE(
      cluster_.run_until([&] { return cluster_.get_status(1, kShard).leader.has_value(); }));
  run_for(20ms);
  cluster_.get_machine(0).kill_process();
  cluster_.get_machine(1).kill_process();
  cluster_.start_node(1);
  cluster_.start_node(2);
  run_for(5s);
  EXPECT_FALSE(cluster_.get_status(1, kShard).is_verified);
  EXPECT_FALSE(cluster_.find_leader(kShard));
  EXPECT_EQ(cluster_.get_status(2, kShard).awaited_voters.size(), 1);
}

TEST_F(HostTest, ForcedRecoveryRebuildsASurvivorThatWasAhead) {
  const auto force_recovery = [this] {
    return cluster_.call_on_node(2, [this] {
      return cluster_.get_host(2).find_group(kShard)->force_recovery(/*minimum_epoch=*/0);
    });
  };
  EXPECT_FALSE(force_recovery());
  cluster_.get_machine(2).kill_process();
  ASSERT_TRUE(cluster_.commit_payload(kShard, "lost"));
  run_for(500ms);
  cluster_.get_machine(1).get_process()->set_paused(true);
  restore_disk(0, {});
  cluster_.start_node(2);
  run_for(2s);
  cluster_.get_history(kShard) = {cluster_.find_replica(2, kShard)->get_payloads()};
  ASSERT_TRUE(force_recovery());
  ASSERT_TRUE(cluster_.commit_payload(kShard, "entry"));
  cluster_.get_machine(1).get_process()->set_paused(false);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_THAT(cluster_.find_replica(1, kShard)->get_payloads(),
              testing::Not(testing::Contains("lost")));
}

TEST_F(HostTest, NodesThatReturnAfterAForcedRecoveryReportTheirDiscardedEntries) {
  for (const size_t node : {1, 2}) cluster_.get_machine(node).kill_process();
  run_for(2s);
  ASSERT_TRUE(cluster_.call_on_node(0, [this] {
    return cluster_.get_host(0).find_group(kShard)->force_recovery(/*minimum_epoch=*/0);
  }));
  ASSERT_TRUE(cluster_.commit_payload(kShard, "entry"));
  for (const size_t node : {1, 2}) cluster_.start_node(node);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(cluster_.get_coverage_count("raft.report_forced_recovery"), 2);
}

TEST_F(HostTest, LeaderResignsIfItsFollowersAnswerOnlyOnItsOwnConnections) {
  cluster_.get_network().block_new_connections(cluster_.get_machine(0));
  for (const size_t node : {1, 2}) {
    EXPECT_TRUE(is_leader(0));
    cluster_.get_machine(node).kill_process();
    cluster_.start_node(node);
    run_for(4s);
  }
  EXPECT_FALSE(is_leader(0));
  EXPECT_TRUE(cluster_.commit_payload(kShard, "entry"));
}

TEST_F(HostTest, FailingDiskThatAlsoHangsDoesNotCampaign) {
  cluster_.get_machine(2).set_disk_stalled(true);
  ASSERT_TRUE(cluster_.commit_payload(kShard, "entry"));
  run_for(1s);
  record_disk_error(2);
  cluster_.get_network().isolate_host(cluster_.get_machine(2));
  run_for(3s);
  EXPECT_EQ(cluster_.get_status(2, kShard).role, Role::kFollower);
}

TEST_F(HostTest, BootstrapRefusesVotersThatOmitTheNodeOrRepeatOne) {
  const auto bootstrap = [this](const std::vector<Member>& voters) {
    return cluster_.call_on_node(
        0, [&] { return cluster_.get_host(0).bootstrap_group(ShardId(8), voters); });
  };
  EXPECT_TRUE(has_error(bootstrap({cluster_.get_member(1)}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(bootstrap({cluster_.get_member(0), {NodeId(0), DiskId(1)}}),
                        ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace reelfs::raft
