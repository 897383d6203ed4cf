#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <bit>

#include "unit/raft/core_cluster.h"

namespace reelfs::raft {
namespace {

void request_target_nodes(CoreCluster& cluster, const std::vector<size_t>& nodes) {
  ASSERT_TRUE(cluster.get_core(0).get_leader()->set_target_nodes(
      std::vector<NodeId>(nodes.begin(), nodes.end())));
}

// Repeats the change that `start_change` begins, and disconnects `failed_nodes` after each number
// of packets in turn, until the change finishes before the failure.
void expect_quorum_at_every_step(size_t voter_count, const std::set<size_t>& failed_nodes,
                                 const std::function<void(CoreCluster&)>& start_change,
                                 size_t node_count = 6) {
  constexpr TickCount kChangeTicks = 16;
  bool is_interrupted = true;
  for (size_t packet_limit = 0; is_interrupted; ++packet_limit) {
    CoreCluster cluster(voter_count, node_count, /*seed=*/1, /*restored_disk_limit=*/1);
    const Configuration original = cluster.get_core(0).get_log().get_configuration();
    size_t packet_count = 0;
    cluster.set_filter([&](const CoreCluster::Packet& packet) {
      return ++packet_count <= packet_limit ||
             (!failed_nodes.contains(packet.sender) && !failed_nodes.contains(packet.recipient));
    });
    start_change(cluster);
    cluster.run_ticks(kChangeTicks);
    is_interrupted = packet_count > packet_limit;
    if (!is_interrupted) {
      const Configuration& changed = cluster.get_core(1).get_log().get_configuration();
      ASSERT_TRUE(changed.voters != original.voters && changed.learners.empty() &&
                  !changed.is_transitional());
    }
    for (const size_t node : failed_nodes) cluster.stop_node(node);
    ASSERT_TRUE(cluster.run_until([&] {
      if (const std::optional<size_t> leader = cluster.find_leader())
        cluster.propose_entry(*leader, "new");
      return cluster.is_committed("new");
    })) << "packet_limit="
        << packet_limit;
    ASSERT_EQ(cluster.get_violation(), "");
  }
}

TEST(MembershipChangeTest, NodeMayFailAtEveryStepOfItsRebuild) {
  expect_quorum_at_every_step(3, {2}, [](CoreCluster& cluster) { cluster.replace_disk(2); });
}

TEST(MembershipChangeTest, RackMayFailAtEveryStepOfAMoveWithinIt) {
  expect_quorum_at_every_step(
      5, {3, 4, 5}, [](CoreCluster& cluster) { request_target_nodes(cluster, {0, 1, 2, 3, 5}); });
  expect_quorum_at_every_step(
      5, {0, 4, 5}, [](CoreCluster& cluster) { request_target_nodes(cluster, {1, 2, 3, 4, 5}); });
  expect_quorum_at_every_step(
      3, {0, 3}, [](CoreCluster& cluster) { request_target_nodes(cluster, {1, 2, 3}); });
}

TEST(MembershipChangeTest, RackMayFailAtEveryStepOfTwoOverlappingMoves) {
  for (const std::set<size_t>& rack : {std::set<size_t>{2, 3, 6}, {2, 4, 5}}) {
    expect_quorum_at_every_step(
        5, rack, [](CoreCluster& cluster) { request_target_nodes(cluster, {0, 1, 2, 5, 6}); },
        /*node_count=*/7);
  }
}

TEST(MembershipChangeTest, FailureDuringARebuildWithoutATransitionLosesTheQuorum) {
  static constexpr auto kStartRebuild = [](CoreCluster& cluster) {
    cluster.get_hooks().plant_bug("raft.skip_transitions");
    cluster.replace_disk(2);
  };
  EXPECT_FATAL_FAILURE(expect_quorum_at_every_step(3, {2}, kStartRebuild), "packet_limit=");
}

TEST(MembershipChangeTest, RackMayFailAtEveryStepOfGrowingAndShrinking) {
  for (const std::set<size_t>& rack : {std::set<size_t>{0, 3}, {1, 4}, {2}}) {
    expect_quorum_at_every_step(
        3, rack, [](CoreCluster& cluster) { request_target_nodes(cluster, {0, 1, 2, 3, 4}); });
    expect_quorum_at_every_step(
        5, rack, [](CoreCluster& cluster) { request_target_nodes(cluster, {1, 2, 3}); });
  }
}

TEST(MembershipChangeTest, TransitionNeedsAMajorityOfTheOldAndOfTheNewVoters) {
  for (const size_t reachable_node : {2, 3}) {
    CoreCluster cluster(3, 4);
    const auto is_transitional = [&] {
      return cluster.get_core(0).get_log().get_configuration().is_transitional();
    };
    cluster.set_filter([&](const CoreCluster::Packet& packet) {
      return !is_transitional() || packet.recipient == 0 || packet.recipient == reachable_node;
    });
    request_target_nodes(cluster, {0, 1, 3});
    ASSERT_TRUE(cluster.run_until(is_transitional));
    cluster.propose_entry(0, "entry");
    cluster.start_read(0);
    cluster.run_ticks(5 * kElectionTicks);
    EXPECT_FALSE(cluster.is_committed("entry"));
    EXPECT_EQ(cluster.get_confirmed_read_count(), 0);
    EXPECT_FALSE(cluster.find_leader());
  }
}

// Node 0 proposes an entry in every tick, and node 2 syncs in every `sync_interval`th tick.
bool is_learner_promoted_under_load(TickCount sync_interval) {
  CoreCluster cluster(3);
  cluster.replace_disk(2);
  size_t synced_write_count = 0;
  for (TickCount tick = 1; tick <= 300; ++tick) {
    cluster.set_disk_stalled(2, true);
    cluster.propose_entry(0, "load");
    cluster.run_ticks(1);
    if (tick % sync_interval != 0) continue;
    cluster.set_disk_stalled(2, false);
    for (; synced_write_count > 0; --synced_write_count) cluster.complete_write(2);
    synced_write_count = cluster.get_pending_write_count(2);
  }
  return cluster.get_core(0).get_log().get_configuration().has_voter(cluster.get_member(2));
}

TEST(MembershipChangeTest, LearnerWithSlowSyncsIsPromotedUnderSteadyLoad) {
  EXPECT_TRUE(is_learner_promoted_under_load(3));
  EXPECT_TRUE(is_learner_promoted_under_load(20));
}

TEST(MembershipChangeTest, LearnerWhoseDiskHangsIsNotPromoted) {
  CoreCluster cluster(3, 5);
  cluster.stop_node(4);
  request_target_nodes(cluster, {0, 1, 2, 3, 4});
  cluster.run_ticks(2 * kElectionTicks);
  ASSERT_TRUE(cluster.is_verified(3));
  cluster.set_disk_stalled(3, true);
  cluster.propose_entry(0, "load");
  cluster.start_node(4);
  cluster.run_ticks(5 * kElectionTicks);
  EXPECT_EQ(cluster.get_core(0).get_log().get_configuration().voters.size(), 3);
}

// The check is expected to fail: node 5 replaces node 3 of another rack, instead of node 4.
TEST(MembershipChangeTest, KnownIssueRackMayFailAfterAVoterRestartedDuringOverlappingMoves) {
  CoreCluster cluster(5, 7, /*seed=*/1, /*restored_disk_limit=*/1);
  for (const size_t node : {3, 6}) cluster.stop_node(node);
  request_target_nodes(cluster, {0, 1, 2, 5, 6});
  cluster.run_ticks(5 * kElectionTicks);
  for (const size_t node : {2, 4, 5}) cluster.stop_node(node);
  for (const size_t node : {3, 6}) cluster.start_node(node);
  cluster.run_ticks(10 * kElectionTicks);
  const bool has_leader = cluster.find_leader().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
}

TEST(MembershipChangeTest, OutgoingVotersDoNotExchangeTheLeadership) {
  CoreCluster cluster(5);
  for (const size_t node : {2, 3, 4}) cluster.get_core(node).set_can_lead(false);
  const Term term = cluster.get_core(0).get_term();
  request_target_nodes(cluster, {2, 3, 4});
  cluster.run_ticks(5 * kElectionTicks);
  EXPECT_EQ(cluster.get_core(0).get_term(), term);
  cluster.get_core(4).set_can_lead(true);
  cluster.run_ticks(5 * kElectionTicks);
  EXPECT_EQ(cluster.get_core(4).get_log().get_configuration().voters.size(), 3);
  EXPECT_EQ(cluster.get_violation(), "");
}

// Returns the smallest number of voters that a joint quorum of `electing` shares with a quorum of
// `committing`.
int count_minimum_overlap(const Configuration& electing, size_t restored_disk_limit,
                          const Configuration& committing) {
  constexpr unsigned kSubsetCount = 1U << 6;
  const auto make_predicate = [](unsigned subset) {
    return [subset](Member voter) { return ((subset >> voter.node.value) & 1) != 0; };
  };
  int overlap = kSubsetCount;
  for (unsigned electors = 0; electors < kSubsetCount; ++electors) {
    if (!is_joint_quorum(electing, restored_disk_limit, make_predicate(electors))) continue;
    for (unsigned holders = 0; holders < kSubsetCount; ++holders) {
      if (is_quorum(committing, make_predicate(holders)))
        overlap = std::min(overlap, std::popcount(electors & holders));
    }
  }
  return overlap;
}

TEST(MembershipChangeTest, SuccessiveConfigurationsShareAVoterThatWasNotRestored) {
  CoreCluster cluster(3, 6);
  for (const std::vector<size_t>& nodes :
       {std::vector<size_t>{0, 1, 3}, {0, 1, 2, 3, 4}, {0, 1, 2, 3, 5}, {0, 2, 4}, {0, 1, 3, 5}}) {
    request_target_nodes(cluster, nodes);
    cluster.run_ticks(5 * kElectionTicks);
    ASSERT_EQ(cluster.get_core(0).get_log().get_configuration().voters.size(), nodes.size());
  }
  const LogState& log = cluster.get_core(0).get_log();
  for (LogIndex index(1); index < log.get_last_index(); index = index.get_next()) {
    const Configuration& earlier = log.get_configuration_at(index);
    const Configuration& later = log.get_configuration_at(index.get_next());
    for (const int restored_disk_limit : {0, 1}) {
      EXPECT_GT(count_minimum_overlap(earlier, restored_disk_limit, later), restored_disk_limit);
      EXPECT_GT(count_minimum_overlap(later, restored_disk_limit, earlier), restored_disk_limit);
    }
  }
}

}  // namespace
}  // namespace reelfs::raft
