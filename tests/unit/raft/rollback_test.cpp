// A restarted replica cannot tell a current disk from a restored one.
#include <gmock/gmock.h>

#include "unit/raft/core_cluster.h"

namespace reelfs::raft {
namespace {

// Commits an entry on nodes 0 and 1, loses node 0, and rolls node 1 back to before the entry.
void roll_back_the_only_surviving_copy(CoreCluster& cluster) {
  const CoreCluster::Disk image = cluster.get_disk(1);
  cluster.connect_only({0, 1});
  cluster.propose_entry(0, "acknowledged");
  cluster.drain_events();
  ASSERT_TRUE(cluster.is_committed("acknowledged"));
  cluster.stop_node(0);
  cluster.restore_disk(1, image);
  cluster.connect_all();
  cluster.run_ticks(100);
}

TEST(RollbackTest, GroupWaitsForTheMissingVoterAndNamesIt) {
  CoreCluster cluster(3);
  roll_back_the_only_surviving_copy(cluster);
  EXPECT_FALSE(cluster.find_leader());
  for (const size_t node : {1, 2}) {
    EXPECT_EQ(cluster.get_core(node).get_status().awaited_voters,
              std::vector{cluster.get_member(0)});
  }
  cluster.reboot_node(0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_leader(0) && cluster.is_verified(1); }));
  EXPECT_EQ(cluster.get_violation(), "");
}

TEST(RollbackTest, TrustingARestoredDiskLosesACommittedEntry) {
  CoreCluster cluster(3);
  cluster.get_hooks().plant_bug("raft.trust_restored_disk");
  roll_back_the_only_surviving_copy(cluster);
  EXPECT_THAT(cluster.get_violation(), testing::HasSubstr("lacks the committed"));
}

TEST(RollbackTest, ProcessRestartKeepsTheVote) {
  CoreCluster cluster(3);
  cluster.stop_node(0);
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find_leader().has_value(); }));
}

TEST(RollbackTest, LeaderResendsEntriesThatARestoredFollowerHadAcknowledged) {
  CoreCluster cluster(3);
  const CoreCluster::Disk image = cluster.get_disk(1);
  const LogIndex index = cluster.propose_entry(0, "acknowledged");
  cluster.drain_events();
  cluster.restore_disk(1, image);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_verified(1); }));
  EXPECT_GT(cluster.get_core(1).get_log().get_durable_index(), index);
  EXPECT_TRUE(cluster.is_leader(0));
}

TEST(RollbackTest, VerifiedFlagIsReportedOnlyAfterItIsDurable) {
  CoreCluster cluster(3);
  const Progress& progress =
      *cluster.get_core(0).get_leader()->find_follower(cluster.get_member(2));
  cluster.reboot_node(2);
  // Node 2 stores the verifying entry before that entry commits.
  cluster.set_disk_stalled(1, true);
  cluster.run_ticks(5);
  cluster.set_disk_stalled(2, true);
  cluster.set_disk_stalled(1, false);
  cluster.run_ticks(5);
  ASSERT_TRUE(cluster.is_verified(2));
  EXPECT_FALSE(progress.is_verified);
  cluster.set_disk_stalled(2, false);
  cluster.drain_events();
  EXPECT_TRUE(progress.is_verified);
}

TEST(RollbackTest, LearnerReceivesOnlyCommittedEntries) {
  CoreCluster cluster(3);
  cluster.replace_disk(2);
  cluster.set_disk_stalled(1, true);
  cluster.run_ticks(10);
  const LogState& leader_log = cluster.get_core(0).get_log();
  ASSERT_LT(leader_log.get_commit_index(), leader_log.get_last_index());
  EXPECT_EQ(cluster.get_core(2).get_log().get_last_index(), leader_log.get_commit_index());
}

TEST(RollbackTest, UnverifiedReplicaCountsTowardNoCommitOrRead) {
  CoreCluster cluster(3);
  cluster.stop_node(2);
  cluster.reboot_node(1);
  cluster.propose_entry(0, "entry");
  cluster.start_read(0);
  cluster.run_ticks(kCheckQuorumTicks + 1);
  EXPECT_FALSE(cluster.is_committed("entry"));
  EXPECT_EQ(cluster.get_confirmed_read_count(), 0);
  EXPECT_FALSE(cluster.is_verified(1));
  EXPECT_FALSE(cluster.is_leader(0));
}

TEST(RollbackTest, WholeClusterPowerCutElectsTheBestLogOfAll) {
  CoreCluster cluster(5);
  const CoreCluster::Disk image = cluster.get_disk(0);
  cluster.connect_only({0, 1, 4});
  cluster.propose_entry(0, "acknowledged");
  cluster.drain_events();
  cluster.restore_disk(0, image);
  cluster.restore_disk(1, image);
  for (const size_t node : {2, 3, 4}) cluster.reboot_node(node);
  cluster.connect_only({0, 1, 2, 3});
  cluster.run_ticks(60);
  EXPECT_FALSE(cluster.find_leader());
  cluster.connect_all();
  cluster.run_ticks(20);
  EXPECT_EQ(cluster.find_leader(), 4);
  for (size_t node = 0; node < 5; ++node) EXPECT_TRUE(cluster.is_verified(node));
  EXPECT_EQ(cluster.get_violation(), "");
}

// B votes for E and is restored. If a round that merely confirms the leader A verified B, A would
// commit with B and C, and E would then win with the votes of B and D, without that entry.
TEST(RollbackTest, VerifyingEntryMustCommitWithoutTheReplicaThatForgotItsVote) {
  enum Node : uint8_t { kA, kB, kC, kD, kE };
  CoreCluster cluster(5);
  const CoreCluster::Disk image = cluster.get_disk(kB);
  std::optional<CoreCluster::Packet> delayed_request;
  cluster.set_filter([&](const CoreCluster::Packet& packet) {
    const auto* request = std::get_if<VoteRequest>(&packet.message.body);
    if (request != nullptr && !request->is_pre_vote && packet.recipient == kD) {
      delayed_request = packet;
      return false;
    }
    return packet.recipient != kA && packet.recipient != kC;
  });
  cluster.start_node(kB);
  cluster.start_node(kD);
  cluster.get_core(kE).suspect_leader();
  cluster.flush_node(kE);
  cluster.drain_events();
  ASSERT_EQ(cluster.get_disk(kB).hard_state.vote, cluster.get_member(kE));
  ASSERT_TRUE(delayed_request);
  cluster.restore_disk(kB, image);

  cluster.set_filter([](const CoreCluster::Packet& packet) {
    const bool is_append = std::holds_alternative<AppendRequest>(packet.message.body);
    return packet.recipient != kE && (packet.recipient != kD || !is_append);
  });
  cluster.propose_entry(kA, "entry");
  cluster.drain_events();
  cluster.start_read(kA);
  for (TickCount tick = 0; tick < 2 * kIdleHeartbeatTicks; ++tick) {
    cluster.tick_node(kA);
    cluster.drain_events();
  }
  EXPECT_EQ(cluster.get_confirmed_read_count(), 1);
  EXPECT_FALSE(cluster.is_verified(kB));
  EXPECT_FALSE(cluster.is_committed("entry"));

  cluster.connect_only({kD, kE});
  cluster.deliver_packet(*delayed_request);
  cluster.drain_events();
  EXPECT_TRUE(cluster.is_leader(kE));
  EXPECT_EQ(cluster.get_violation(), "");
}

TEST(RollbackTest, VerificationOfAnEarlierIncarnationIsIgnored) {
  CoreCluster cluster(3);
  const CoreCluster::Disk image = cluster.get_disk(1);
  std::vector<CoreCluster::Packet> recorded;
  cluster.set_filter([&](const CoreCluster::Packet& packet) {
    if (packet.recipient == 1) recorded.push_back(packet);
    return true;
  });
  cluster.reboot_node(1);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_verified(1); }));
  cluster.connect_all();
  cluster.restore_disk(1, image);
  for (const CoreCluster::Packet& packet : recorded) cluster.deliver_packet(packet);
  EXPECT_FALSE(cluster.is_verified(1));
}

TEST(RollbackTest, BootstrapRepeatedOnARestoredDiskJoinsTheExistingGroup) {
  CoreCluster cluster(3);
  cluster.propose_entry(0, "acknowledged");
  cluster.drain_events();
  cluster.restore_disk(0, {});
  cluster.get_core(0).bootstrap_group(cluster.get_core(1).get_status().configuration.voters);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_verified(0); }));
  EXPECT_EQ(cluster.get_violation(), "");
}

}  // namespace
}  // namespace reelfs::raft
