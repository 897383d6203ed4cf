// Elections that count unverified votes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/raft/core_cluster.h"

namespace reelfs::raft {
namespace {

using testing::HasSubstr;

constexpr std::string_view kTrustJointVotes = "raft.trust_joint_votes";

bool is_binding_vote_request(const CoreCluster::Packet& packet) {
  const auto* request = std::get_if<VoteRequest>(&packet.message.body);
  return request != nullptr && !request->is_pre_vote;
}

void tick_one_node(CoreCluster& cluster, size_t node, TickCount tick_count) {
  for (; tick_count > 0; --tick_count) {
    cluster.tick_node(node);
    cluster.drain_events();
  }
}

// Reboots node 0 and ticks it until it is a candidate. Returns its undelivered vote requests to
// `delayed_voters`.
std::map<size_t, CoreCluster::Packet> start_paused_campaign(
    CoreCluster& cluster, const std::set<size_t>& delayed_voters) {
  std::map<size_t, CoreCluster::Packet> requests;
  cluster.set_filter([&](const CoreCluster::Packet& packet) {
    if (!is_binding_vote_request(packet) || !delayed_voters.contains(packet.recipient)) return true;
    requests[packet.recipient] = packet;
    return false;
  });
  cluster.reboot_node(0);
  for (size_t node = 1; node < cluster.get_node_count(); ++node) cluster.start_node(node);
  while (requests.empty()) tick_one_node(cluster, 0, 1);
  cluster.connect_all();
  return requests;
}

void cut_power(CoreCluster& cluster, const std::set<size_t>& absent_nodes) {
  for (size_t node = 0; node < cluster.get_node_count(); ++node) {
    absent_nodes.contains(node) ? cluster.stop_node(node) : cluster.reboot_node(node);
  }
  cluster.get_packets().clear();
  cluster.connect_all();
}

bool commit_within(CoreCluster& cluster, TickCount tick_count) {
  cluster.run_ticks(tick_count);
  if (const std::optional<size_t> leader = cluster.find_leader())
    cluster.propose_entry(*leader, "new");
  cluster.drain_events();
  return cluster.is_committed("new");
}

// Node 0 pauses with the vote of node 1, which then commits in a later term with node 2. Node 2 is
// restored and grants the remaining vote.
std::string resume_candidate_beside_restored_disk(std::string_view planted_bug) {
  CoreCluster cluster(3);
  cluster.get_hooks().plant_bug(planted_bug);
  const CoreCluster::Disk image = cluster.get_disk(2);
  start_paused_campaign(cluster, {2});
  cluster.connect_only({1, 2});
  EXPECT_TRUE(cluster.run_campaign(1));
  cluster.propose_entry(1, "acknowledged");
  cluster.drain_events();
  EXPECT_TRUE(cluster.is_committed("acknowledged"));
  cluster.connect_only({0, 2});
  cluster.restore_disk(2, image);
  tick_one_node(cluster, 0, 5);
  return cluster.get_violation();
}

TEST(JointElectionTest, PausedCandidateDoesNotOverwriteAnEntryOfALaterTerm) {
  EXPECT_EQ(resume_candidate_beside_restored_disk(""), "");
  EXPECT_THAT(resume_candidate_beside_restored_disk(kTrustJointVotes),
              HasSubstr("two entries are committed"));
}

// Nodes 2 and 3 elect node 4. Each in turn is restored, votes for node 0 in the same term, and is
// verified again.
std::string restore_two_voters_in_turn(std::string_view planted_bug) {
  CoreCluster cluster(5, 5, /*seed=*/1, /*restored_disk_limit=*/1);
  cluster.get_hooks().plant_bug(planted_bug);
  const CoreCluster::Disk image = cluster.get_disk(2);
  const auto requests = start_paused_campaign(cluster, {2, 3, 4});
  cluster.connect_only({2, 3, 4});
  EXPECT_TRUE(cluster.run_campaign(4));
  cluster.get_hooks().set_path_probability("raft.skip_absent_voter_wait", 1);
  cluster.set_filter([](const CoreCluster::Packet& packet) {
    return packet.recipient != 0 || std::holds_alternative<VoteResponse>(packet.message.body);
  });
  for (const size_t node : {2, 3}) {
    EXPECT_TRUE(cluster.is_verified(2) && cluster.is_verified(3));
    cluster.restore_disk(node, image);
    cluster.deliver_packet(requests.at(node));
    cluster.drain_events();
    tick_one_node(cluster, 4, kElectionTicks);
  }
  return cluster.get_violation();
}

TEST(JointElectionTest, CandidateDoesNotAddUpTheVotesOfSuccessivelyRestoredDisks) {
  EXPECT_EQ(restore_two_voters_in_turn(""), "");
  EXPECT_THAT(restore_two_voters_in_turn(kTrustJointVotes), HasSubstr("two leaders"));
}

// Node 1 votes for node 4 and is restored. Nodes 0 to 3 elect node 0 in an earlier term. Node 3
// gets no entry from it, and then gives node 4 its third vote.
std::string elect_beside_absent_candidate(std::string_view planted_bug) {
  CoreCluster cluster(5, 5, /*seed=*/1, /*restored_disk_limit=*/1);
  cluster.get_hooks().plant_bug(planted_bug);
  const CoreCluster::Disk image = cluster.get_disk(1);
  const Term later_term(image.hard_state.term.value + 2);
  for (size_t node = 0; node < 5; ++node) cluster.start_node(node);
  cluster.set_filter([&](const CoreCluster::Packet& packet) {
    return !is_binding_vote_request(packet) ||
           (packet.recipient == 1 && packet.message.term == later_term);
  });
  while (cluster.get_core(1).get_term() < later_term) tick_one_node(cluster, 4, 1);
  cluster.restore_disk(1, image);
  cluster.reboot_node(0);
  cluster.get_hooks().set_path_probability("raft.skip_absent_voter_wait", 1);
  cluster.set_filter([](const CoreCluster::Packet& packet) {
    const bool is_append = std::holds_alternative<AppendRequest>(packet.message.body);
    return packet.recipient != 4 && (packet.recipient != 3 || !is_append);
  });
  EXPECT_TRUE(cluster.run_campaign(0));
  cluster.connect_only({3, 4});
  tick_one_node(cluster, 4, kIdleHeartbeatTicks);
  EXPECT_TRUE(cluster.is_leader(4));
  return cluster.get_violation();
}

TEST(JointElectionTest, WinnerCommitsNothingWhileAnAbsentCandidateCanStillWin) {
  EXPECT_EQ(elect_beside_absent_candidate(""), "");
  EXPECT_THAT(elect_beside_absent_candidate(kTrustJointVotes), HasSubstr("lacks the committed"));
}

// Five voters that allow for one restored disk. Node 0 leads.
class FiveVoterTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(cluster_.get_violation(), ""); }

  CoreCluster cluster_{5, 5, /*seed=*/1, /*restored_disk_limit=*/1};
};

TEST_F(FiveVoterTest, OneDeadAndOneRebootedVoterCostOnlyAFailover) {
  cluster_.stop_node(0);
  cluster_.reboot_node(1);
  EXPECT_TRUE(commit_within(cluster_, 3 * kElectionTicks));
  EXPECT_TRUE(cluster_.is_verified(1));
}

TEST_F(FiveVoterTest, FourVotersElectAfterTheTimeoutAndKeepAnEntryThatOnlyOneHolds) {
  const CoreCluster::Disk image = cluster_.get_disk(1);
  cluster_.connect_only({0, 1, 4});
  cluster_.propose_entry(0, "acknowledged");
  cluster_.drain_events();
  ASSERT_TRUE(cluster_.is_committed("acknowledged"));
  cluster_.restore_disk(1, image);
  cut_power(cluster_, {0});
  cluster_.run_ticks(kAbsentVoterTicks - 1);
  EXPECT_FALSE(cluster_.find_leader());
  EXPECT_TRUE(commit_within(cluster_, 3 * kElectionTicks));
  EXPECT_EQ(cluster_.find_leader(), 4);
  for (const size_t node : {1, 2, 3, 4}) EXPECT_TRUE(cluster_.is_verified(node));
}

TEST_F(FiveVoterTest, ThreeUnverifiedVotersElectNobody) {
  cut_power(cluster_, {0, 1});
  cluster_.run_ticks(2 * kAbsentVoterTicks);
  EXPECT_FALSE(cluster_.find_leader());
}

TEST_F(FiveVoterTest, VoterThatAnswersWithABetterLogIsNotOutvoted) {
  cluster_.connect_only({0});
  cluster_.propose_entry(0, "entry");
  cluster_.drain_events();
  cut_power(cluster_, {});
  cluster_.set_filter([](const CoreCluster::Packet& packet) {
    return packet.sender != 0 || !std::holds_alternative<VoteRequest>(packet.message.body);
  });
  cluster_.run_ticks(2 * kAbsentVoterTicks);
  EXPECT_FALSE(cluster_.find_leader());
}

TEST_F(FiveVoterTest, HungVoterWithABetterLogCountsAsAbsent) {
  cluster_.connect_only({0});
  cluster_.propose_entry(0, "uncommitted");
  cluster_.drain_events();
  cut_power(cluster_, {});
  cluster_.set_disk_stalled(0, true);
  cluster_.get_core(0).set_can_lead(false);
  cluster_.run_ticks(kAbsentVoterTicks - 1);
  EXPECT_FALSE(cluster_.find_leader());
  EXPECT_EQ(cluster_.get_core(1).get_status().awaited_voters, std::vector{cluster_.get_member(0)});
  EXPECT_TRUE(commit_within(cluster_, 3 * kElectionTicks));
}

TEST_F(FiveVoterTest, HungVoterThatKnowsACommittedEntryIsNotOutvoted) {
  const CoreCluster::Disk image = cluster_.get_disk(1);
  cluster_.connect_only({0, 1, 2});
  cluster_.propose_entry(0, "acknowledged");
  cluster_.drain_events();
  cluster_.get_core(0).set_can_lead(false);
  for (const size_t node : {1, 2, 3, 4}) cluster_.restore_disk(node, image);
  cluster_.connect_all();
  EXPECT_FALSE(commit_within(cluster_, 2 * kAbsentVoterTicks));
}

// Nodes 0 to 2 hold the entry. After the power cut, none of them knows that it is committed.
TEST(HungVoterTest, AcknowledgedEntrySurvivesAnyHungVoterBesideAnyRestoredDisk) {
  for (size_t index = 0; index < 25; ++index) {
    const size_t hung_node = index / 5;
    const size_t restored_node = index % 5;
    SCOPED_TRACE(fmt::format("hung_node={} restored_node={}", hung_node, restored_node));
    CoreCluster cluster(5, 5, /*seed=*/1, /*restored_disk_limit=*/1);
    const CoreCluster::Disk image = cluster.get_disk(restored_node);
    cluster.connect_only({0, 1, 2});
    const LogIndex entry_index = cluster.propose_entry(0, "acknowledged");
    cluster.drain_events();
    ASSERT_TRUE(cluster.is_committed("acknowledged"));
    cluster.restore_disk(restored_node, image);
    cut_power(cluster, {});
    ASSERT_LT(cluster.get_core(hung_node).get_log().get_commit_index(), entry_index);
    cluster.set_disk_stalled(hung_node, true);
    cluster.get_core(hung_node).set_can_lead(false);
    EXPECT_TRUE(commit_within(cluster, 2 * kAbsentVoterTicks));
    EXPECT_EQ(cluster.get_violation(), "");
  }
}

TEST_F(FiveVoterTest, NobodyIsVerifiedUntilEveryElectorHoldsTheFirstEntry) {
  cut_power(cluster_, {0});
  cluster_.get_core(4).set_can_lead(false);
  cluster_.set_filter([](const CoreCluster::Packet& packet) {
    const auto* request = std::get_if<AppendRequest>(&packet.message.body);
    return packet.recipient != 4 || request == nullptr || request->entries.empty();
  });
  EXPECT_FALSE(commit_within(cluster_, 2 * kAbsentVoterTicks));
  ASSERT_TRUE(cluster_.find_leader());
  for (const size_t node : {1, 2, 3, 4}) EXPECT_FALSE(cluster_.is_verified(node));
  cluster_.connect_all();
  EXPECT_TRUE(commit_within(cluster_, kElectionTicks));
}

TEST_F(FiveVoterTest, WinnerThatLosesAnElectorStepsDownAndDoesNotRepeatTheTimeout) {
  cut_power(cluster_, {0});
  cluster_.get_core(4).set_can_lead(false);
  cluster_.set_filter([](const CoreCluster::Packet& packet) {
    return packet.recipient != 4 || !std::holds_alternative<AppendRequest>(packet.message.body);
  });
  cluster_.run_ticks(kAbsentVoterTicks - 1);
  ASSERT_TRUE(cluster_.run_until([this] { return cluster_.find_leader().has_value(); }));
  cluster_.stop_node(4);
  cluster_.run_ticks(kCheckQuorumTicks);
  EXPECT_FALSE(cluster_.find_leader());
  cluster_.start_node(4);
  cluster_.connect_all();
  EXPECT_TRUE(commit_within(cluster_, 3 * kElectionTicks));
}

TEST(JointElectionTest, GroupThatAllowsForTwoRestoredDisksNeedsAllFiveVoters) {
  CoreCluster cluster(5, 5, /*seed=*/1, /*restored_disk_limit=*/2);
  cut_power(cluster, {0});
  EXPECT_FALSE(commit_within(cluster, 2 * kAbsentVoterTicks));
  cluster.reboot_node(0);
  EXPECT_TRUE(commit_within(cluster, 3 * kElectionTicks));
}

// Node 2 reboots while its former and its new disk are both voters, as release 0.3.0 stored it.
void interrupt_disk_replacement(CoreCluster& cluster) {
  cluster.get_hooks().plant_bug("raft.skip_transitions");
  const auto has_four_voters = [&] {
    return cluster.get_core(0).get_log().get_configuration().voters.size() == 4;
  };
  cluster.set_filter([&](const CoreCluster::Packet& packet) {
    return !has_four_voters() || packet.recipient != 2;
  });
  cluster.replace_disk(2);
  EXPECT_TRUE(cluster.run_until(has_four_voters));
  cluster.reboot_node(2);
  cluster.connect_all();
}

TEST(JointElectionTest, NodeMayRebootWhileBothOfItsDisksAreVoters) {
  CoreCluster cluster(3);
  interrupt_disk_replacement(cluster);
  EXPECT_TRUE(commit_within(cluster, kCheckQuorumTicks + 5 * kElectionTicks));
  EXPECT_EQ(cluster.get_core(0).get_log().get_configuration().voters.size(), 3);
  EXPECT_EQ(cluster.get_violation(), "");
}

TEST(JointElectionTest, NewDiskDoesNotStandInForAnotherUnverifiedVoter) {
  CoreCluster cluster(3);
  interrupt_disk_replacement(cluster);
  cluster.reboot_node(1);
  EXPECT_FALSE(commit_within(cluster, 2 * kAbsentVoterTicks));
}

TEST(JointElectionTest, UnanimousElectionDoesNotWaitForASnapshotTransfer) {
  CoreCluster cluster(3);
  cluster.stop_node(2);
  cluster.propose_entry(0, "compacted");
  cluster.drain_events();
  cluster.compact_log(0);
  cluster.drain_events();
  cut_power(cluster, {});
  ASSERT_TRUE(cluster.run_campaign(0));
  EXPECT_TRUE(commit_within(cluster, 0));
  EXPECT_EQ(cluster.get_hooks().get_coverage_count("raft.install_snapshot"), 0);
}

// Nodes 0, 1 and 4 commit with five voters, while nodes 2 and 3 know of only four. Together with
// the restored node 1 they are a majority of those four.
TEST(JointElectionTest, ThreeOfFourVotersElectNobodyWhileTheGroupGrowsToFive) {
  CoreCluster cluster(4, 5, /*seed=*/1, /*restored_disk_limit=*/1);
  const CoreCluster::Disk image = cluster.get_disk(1);
  const auto has_five_voters = [&] {
    return cluster.get_core(0).get_log().get_configuration().voters.size() == 5;
  };
  cluster.set_filter([&](const CoreCluster::Packet& packet) {
    return !has_five_voters() || (packet.recipient != 2 && packet.recipient != 3);
  });
  ASSERT_TRUE(cluster.get_core(0).get_leader()->set_target_nodes(
      {NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4)}));
  ASSERT_TRUE(cluster.run_until(has_five_voters));
  cluster.propose_entry(0, "acknowledged");
  cluster.drain_events();
  ASSERT_TRUE(cluster.is_committed("acknowledged"));
  cluster.restore_disk(1, image);
  cut_power(cluster, {0, 4});
  EXPECT_FALSE(commit_within(cluster, 2 * kAbsentVoterTicks));
  cluster.reboot_node(4);
  EXPECT_TRUE(commit_within(cluster, 2 * kAbsentVoterTicks));
}

}  // namespace
}  // namespace reelfs::raft
