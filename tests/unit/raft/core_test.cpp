#include <gmock/gmock.h>

#include "unit/raft/core_cluster.h"

namespace reelfs::raft {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST(CoreTest, BootstrapElectsTheCallerAndVerifiesEveryVoter) {
  for (const size_t voter_count : {1, 2, 3, 5}) {
    CoreCluster cluster(voter_count);
    ASSERT_TRUE(cluster.is_leader(0));
    cluster.propose_entry(0, "first");
    cluster.drain_events();
    EXPECT_TRUE(cluster.is_committed("first"));
    for (size_t node = 0; node < voter_count; ++node) EXPECT_TRUE(cluster.is_verified(node));
  }
}

TEST(CoreTest, EntryCommitsOnlyWhenAMajorityHasSyncedIt) {
  CoreCluster cluster(3);
  cluster.set_disk_stalled(1, true);
  cluster.set_disk_stalled(2, true);
  cluster.propose_entry(0, "entry");
  cluster.run_ticks(5);
  EXPECT_FALSE(cluster.is_committed("entry"));
  cluster.set_disk_stalled(2, false);
  cluster.drain_events();
  EXPECT_TRUE(cluster.is_committed("entry"));
}

TEST(CoreTest, FollowersCommitWithoutTheLeadersDisk) {
  CoreCluster cluster(3);
  cluster.set_disk_stalled(0, true);
  cluster.propose_entry(0, "entry");
  cluster.drain_events();
  EXPECT_TRUE(cluster.is_committed("entry"));
}

TEST(CoreTest, CommitCostsOneRequestAndOneResponsePerFollower) {
  CoreCluster cluster(3);
  size_t packet_count = 0;
  cluster.set_filter([&](const CoreCluster::Packet& /*packet*/) { return ++packet_count > 0; });
  cluster.propose_entry(0, "entry");
  cluster.drain_events();
  EXPECT_TRUE(cluster.is_committed("entry"));
  EXPECT_EQ(packet_count, 4);
}

TEST(CoreTest, UnacknowledgedBytesAreBounded) {
  CoreCluster cluster(3);
  cluster.set_disk_stalled(2, true);
  const std::string payload(size_t{64} << 10, 'x');
  for (int count = 0; count < 200; ++count) {
    cluster.propose_entry(0, payload);
    cluster.run_ticks(1);
  }
  EXPECT_LT(cluster.get_core(2).get_log().get_cached_byte_count(), 2 * kInFlightByteLimit);
  EXPECT_LE(cluster.get_core(0).get_log().get_cached_byte_count(), kEntryCacheByteLimit);
  cluster.set_disk_stalled(2, false);
  cluster.drain_events();
  EXPECT_EQ(cluster.get_core(2).get_log().get_durable_index(),
            cluster.get_core(0).get_log().get_last_index());
}

TEST(CoreTest, IsolatedFollowerDoesNotDisturbTheLeaderWhenItReturns) {
  CoreCluster cluster(3);
  const Term term = cluster.get_core(0).get_term();
  cluster.connect_only({0, 1});
  cluster.run_ticks(100);
  cluster.connect_all();
  cluster.run_ticks(30);
  EXPECT_TRUE(cluster.is_leader(0));
  EXPECT_EQ(cluster.get_core(2).get_term(), term);
}

TEST(CoreTest, LeaderWithoutQuorumStepsDownAndLosesItsUncommittedEntry) {
  CoreCluster cluster(3);
  cluster.connect_only({1, 2});
  cluster.propose_entry(0, "lost");
  cluster.run_ticks(kCheckQuorumTicks);
  EXPECT_FALSE(cluster.is_leader(0));
  ASSERT_TRUE(cluster.find_leader());
  const size_t leader = *cluster.find_leader();
  cluster.propose_entry(leader, "kept");
  cluster.connect_all();
  cluster.run_ticks(10);
  EXPECT_EQ(cluster.get_core(0).get_log().get_last_position(),
            cluster.get_core(leader).get_log().get_last_position());
  EXPECT_FALSE(cluster.is_committed("lost"));
  EXPECT_THAT(cluster.get_violation(), IsEmpty());
}

TEST(CoreTest, EntryOfAnEarlierTermCommitsOnlyWithAnEntryOfTheCurrentTerm) {
  CoreCluster cluster(3);
  cluster.connect_only({0});
  const LogIndex index = cluster.propose_entry(0, "earlier");
  cluster.drain_events();
  cluster.start_node(0);
  cluster.set_filter([](const CoreCluster::Packet& packet) {
    const auto* request = std::get_if<AppendRequest>(&packet.message.body);
    return request == nullptr || request->entries.empty() ||
           request->entries.back().type != EntryType::kNoOp;
  });
  ASSERT_TRUE(cluster.run_campaign(0));
  cluster.run_ticks(kIdleHeartbeatTicks);
  ASSERT_EQ(cluster.get_core(1).get_log().get_durable_index(), index);
  EXPECT_FALSE(cluster.is_committed("earlier"));
  cluster.connect_all();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_committed("earlier"); }));
}

TEST(CoreTest, DeposedLeaderCannotConfirmAReadWithOldResponses) {
  CoreCluster cluster(3);
  std::vector<CoreCluster::Packet> recorded;
  cluster.set_filter([&](const CoreCluster::Packet& packet) {
    recorded.push_back(packet);
    return true;
  });
  cluster.start_read(0);
  cluster.drain_events();
  ASSERT_EQ(cluster.get_confirmed_read_count(), 1);
  cluster.connect_only({1, 2});
  ASSERT_TRUE(cluster.run_campaign(1));
  cluster.start_read(0);
  cluster.connect_all();
  for (const CoreCluster::Packet& packet : recorded) cluster.deliver_packet(packet);
  cluster.drain_events();
  EXPECT_EQ(cluster.get_confirmed_read_count(), 1);
  EXPECT_FALSE(cluster.is_leader(0));
}

TEST(CoreTest, SoleVoterLeadsOnlyAfterItsTermIsDurable) {
  CoreCluster cluster(1);
  cluster.start_node(0);
  cluster.set_disk_stalled(0, true);
  cluster.run_ticks(5);
  EXPECT_FALSE(cluster.is_leader(0));
  cluster.set_disk_stalled(0, false);
  cluster.drain_events();
  EXPECT_TRUE(cluster.is_leader(0));
}

TEST(CoreTest, FollowerBehindTheCompactedLogGetsASnapshot) {
  CoreCluster cluster(3);
  cluster.connect_only({0, 1});
  cluster.propose_entry(0, "compacted");
  cluster.drain_events();
  cluster.compact_log(0);
  const LogIndex last_index = cluster.propose_entry(0, "retained");
  cluster.connect_all();
  cluster.run_ticks(8);
  EXPECT_EQ(cluster.get_hooks().get_coverage_count("raft.install_snapshot"), 1);
  EXPECT_EQ(cluster.get_core(2).get_log().get_commit_index(), last_index);
}

TEST(CoreTest, TransferMovesTheLeadershipWithoutATimeout) {
  CoreCluster cluster(3);
  cluster.propose_entry(0, "entry");
  ASSERT_TRUE(cluster.get_core(0).get_leader()->start_transfer(NodeId(2)));
  cluster.drain_events();
  EXPECT_EQ(cluster.find_leader(), 2);
  EXPECT_TRUE(cluster.is_committed("entry"));
}

TEST(CoreTest, TransferToAFollowerThatLagsIsAbandoned) {
  CoreCluster cluster(3);
  cluster.set_disk_stalled(2, true);
  cluster.propose_entry(0, "entry");
  ASSERT_TRUE(cluster.get_core(0).get_leader()->start_transfer(NodeId(2)));
  cluster.run_ticks(kTransferTicks + 1);
  cluster.set_disk_stalled(2, false);
  cluster.run_ticks(5);
  EXPECT_TRUE(cluster.is_leader(0));
}

TEST(CoreTest, GroupMovesToDisjointNodesIncludingItsLeader) {
  CoreCluster cluster(3, 6);
  ASSERT_TRUE(
      cluster.get_core(0).get_leader()->set_target_nodes({NodeId(3), NodeId(4), NodeId(5)}));
  cluster.run_ticks(80);
  ASSERT_TRUE(cluster.find_leader());
  const Configuration configuration =
      cluster.get_core(*cluster.find_leader()).get_status().configuration;
  EXPECT_THAT(
      configuration.voters,
      UnorderedElementsAre(cluster.get_member(3), cluster.get_member(4), cluster.get_member(5)));
  EXPECT_THAT(configuration.learners, IsEmpty());
  for (const size_t node : {0, 1, 2}) EXPECT_TRUE(cluster.get_core(node).get_removal());
  EXPECT_THAT(cluster.get_violation(), IsEmpty());
}

TEST(CoreTest, NewLeaderChangesNoMemberBeforeItHasCommittedInItsTerm) {
  CoreCluster cluster(3, 4);
  cluster.set_filter([](const CoreCluster::Packet& packet) {
    return packet.recipient != 0 && !std::holds_alternative<AppendRequest>(packet.message.body);
  });
  ASSERT_TRUE(cluster.run_campaign(1));
  EXPECT_TRUE(has_error(
      cluster.get_core(1).get_leader()->set_target_nodes({NodeId(1), NodeId(2), NodeId(3)}),
      ErrorCode::kUnavailable));
}

TEST(CoreTest, InvalidTargetNodesAreRefused) {
  CoreCluster cluster(3);
  Leader& leader = *cluster.get_core(0).get_leader();
  EXPECT_TRUE(has_error(leader.set_target_nodes({}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(
      has_error(leader.set_target_nodes({NodeId(1), NodeId(1)}), ErrorCode::kInvalidArgument));
}

TEST(CoreTest, LeaderReplacesAMemberWithANewDisk) {
  CoreCluster cluster(3);
  cluster.replace_disk(2);
  cluster.run_ticks(30);
  EXPECT_THAT(cluster.get_core(2).get_status().configuration.voters,
              ElementsAre(cluster.get_member(0), cluster.get_member(1), cluster.get_member(2)));
  EXPECT_TRUE(cluster.is_verified(2));
}

TEST(CoreTest, LostVotersThatLearnOnlyTheTermOfARecoveryElectNoLeader) {
  CoreCluster cluster(3);
  cluster.connect_only({0, 1});
  cluster.run_ticks(30);
  ASSERT_TRUE(cluster.get_core(2).force_recovery(/*minimum_epoch=*/0));
  cluster.propose_entry(2, "after the recovery");
  cluster.set_filter([](const CoreCluster::Packet& packet) {
    return packet.sender != 2 || std::holds_alternative<ReadResponse>(packet.message.body);
  });
  const Term term = cluster.get_core(2).get_term();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_core(0).get_term() == term; }));
  cluster.connect_only({0, 1});
  cluster.run_ticks(2 * kAbsentVoterTicks);
  EXPECT_EQ(cluster.get_violation(), "");
  EXPECT_THAT(cluster.get_core(0).get_status().awaited_voters, ElementsAre(cluster.get_member(2)));
}

TEST(CoreTest, OldRemovalNoticeDoesNotRemoveAMemberThatWasAddedAgain) {
  CoreCluster cluster(3);
  const LogPosition old_position = cluster.get_core(0).get_log().get_last_position();
  cluster.propose_entry(0, "later");
  cluster.drain_events();
  cluster.start_node(2);
  cluster.deliver_packet({0, 2, {old_position.term, RemovalNotice{old_position}}});
  EXPECT_FALSE(cluster.get_core(2).get_removal());
}

}  // namespace
}  // namespace reelfs::raft
