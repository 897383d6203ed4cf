#include "controller/placement/planner.h"

#include <gmock/gmock.h>

#include <numeric>
#include <ranges>

#include "controller/capacity/capacity.h"
#include "controller/placement/balancer.h"
#include "runtime/simulated/random.h"
#include "unit/controller/map_fixtures.h"

namespace reelfs::controller {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

NodeId get_first_successor(const ChunkGroupInfo& group) {
  return group.members[group.get_successor_index(0)];
}

// Runs the planner against nodes that finish every move within one round.
class PlannerTest : public testing::Test {
 protected:
  void create_map(size_t node_count, size_t rack_size = 0) {
    map_ = create_initial_map(make_specification(node_count, rack_size)).value();
    plan_until_stable();
  }

  void report_leader(const ShardInfo& shard) {
    const auto is_up = [&](NodeId node) { return !silences_.contains(node); };
    if (2 * static_cast<size_t>(std::ranges::count_if(shard.replicas, is_up)) <=
        shard.replicas.size())
      return;
    ReplicaStatus replica{{.shard = shard.id}, true, shard_sizes_[shard.id]};
    for (const NodeId node : std::set(shard.replicas.begin(), shard.replicas.end())) {
      replica.group.configuration.voters.push_back({node});
      replica.group.configuration.target_nodes.push_back(node);
    }
    replica.group.self.node = *std::ranges::find_if(shard.replicas, is_up);
    statuses_[replica.group.self.node.value].replicas.push_back(replica);
  }

  void report_disk_usage(NodeId node) {
    NodeStatus& status = statuses_[node.value];
    const uint64_t disk_size = disk_sizes_.try_emplace(node, uint64_t{1} << 50).first->second;
    uint64_t used_bytes = 0;
    for (const ChunkGroupSize& group : status.chunk_groups) used_bytes += group.byte_count;
    status.disk_usage = {disk_size, disk_size - std::min(disk_size, used_bytes)};
    status.is_low_on_space = status.is_out_of_space = exhausted_nodes_.contains(node);
  }

  Observation observe_cluster() {
    statuses_.assign(map_.nodes.size(), {});
    report_leader(map_.controller);
    for (const ShardInfo& shard : map_.shards) report_leader(shard);
    Observation observation{.balanced_rates = peak_rates_};
    for (const ChunkGroupInfo& group : map_.chunk_groups) {
      if (finishes_chunk_moves_)
        std::ranges::copy(group.list_handovers(),
                          std::back_inserter(observation.finished_handovers));
      for (size_t index = 0; index < group.members.size(); ++index) {
        if (!finishes_chunk_moves_ && group.is_member_receiving(index)) continue;
        statuses_[group.members[index].value].chunk_groups.push_back(
            {group.id, group_sizes_[group.id]});
      }
    }
    for (const NodeInfo& node : map_.nodes) {
      report_disk_usage(node.id);
      const bool is_up = !silences_.contains(node.id);
      observation.add_node(is_up ? &statuses_[node.id.value] : nullptr,
                           is_up ? 0s : silences_[node.id]);
    }
    return observation;
  }

  void plan_round() { plan_map_changes(map_, observe_cluster(), options_, round_++); }
  void plan_until_stable() {
    int stable_count = 0;
    for (int round = 0; round < 500 && stable_count < 5; ++round) {
      const ClusterMap previous = map_;
      plan_round();
      stable_count = map_ == previous ? stable_count + 1 : 0;
    }
    ASSERT_EQ(stable_count, 5) << "the map keeps changing";
  }
  void add_nodes(size_t count, const std::string& rack = "") {
    for (; count > 0; --count)
      ASSERT_TRUE(add_node(map_, fmt::format("node{}:7000", map_.nodes.size()), rack).has_value());
  }
  Status request_state(uint32_t node, NodeState state) {
    return set_node_state(map_, observe_cluster(), NodeId(node), state);
  }

  // Returns the request rate that the busiest node leads, as a multiple of the mean.
  double compute_leader_imbalance() {
    std::vector<double> rates(map_.nodes.size());
    for (const auto& [shard, rate] : peak_rates_) {
      rates[map_.shards[shard.value].replicas.front().value] += static_cast<double>(rate);
    }
    return std::ranges::max(rates) * static_cast<double>(rates.size()) /
           std::reduce(rates.begin(), rates.end());
  }

  ClusterMap map_;
  ControllerOptions options_;
  std::map<NodeId, Duration> silences_;
  std::map<ShardId, uint64_t> shard_sizes_;
  std::map<ChunkGroupId, uint64_t> group_sizes_;
  std::map<NodeId, uint64_t> disk_sizes_;
  std::set<NodeId> exhausted_nodes_;
  RequestRates peak_rates_;
  bool finishes_chunk_moves_ = true;
  std::vector<NodeStatus> statuses_;
  uint64_t round_ = 0;
};

TEST_F(PlannerTest, LeavesANewClusterAlone) {
  for (const size_t node_count : {3, 4, 5, 7, 48}) {
    create_map(node_count);
    ClusterMap expected = create_initial_map(make_specification(node_count)).value();
    expected.controller.initial_disks.clear();
    for (ShardInfo& shard : expected.shards) shard.initial_disks.clear();
    EXPECT_TRUE(map_ == expected) << node_count << " nodes";
  }
}

TEST_F(PlannerTest, RebuildsASilentNodeOnlyAfterTheTimeoutAndUsesItAgainWhenItReturns) {
  create_map(12, 3);
  const ClusterMap original = map_;
  silences_[NodeId(11)] = options_.dead_node_timeout - 1s;
  plan_until_stable();
  EXPECT_TRUE(map_ == original);

  silences_[NodeId(11)] = options_.dead_node_timeout;
  plan_until_stable();
  EXPECT_EQ(NodeCounts(map_).replicas[11] + NodeCounts(map_).chunk_groups[11], 0);
  EXPECT_EQ(std::ranges::count(map_.controller.replicas, NodeId(11)), 0);
  for (const ShardInfo& shard : map_.shards) EXPECT_EQ(count_domains(map_, shard.replicas), 3);
  for (const ChunkGroupInfo& group : map_.chunk_groups)
    EXPECT_EQ(count_domains(map_, group.members), 3);

  silences_.clear();
  plan_until_stable();
  EXPECT_THAT(NodeCounts(map_).replicas, Each(AllOf(Ge(20), Le(28))));
  EXPECT_THAT(NodeCounts(map_).leaders, Each(AllOf(Ge(6), Le(10))));
}

TEST_F(PlannerTest, MovesShardsOffAFullNodeWithinTheRackRules) {
  create_map(12, 3);
  exhausted_nodes_ = {NodeId(4)};
  const ClusterMap original = map_;
  plan_until_stable();
  EXPECT_EQ(NodeCounts(map_).replicas[4], 0);
  for (const ShardInfo& shard : original.shards) {
    const std::vector<NodeId>& replicas = map_.shards[shard.id.value].replicas;
    EXPECT_EQ(replicas.size(), shard.replicas.size());
    EXPECT_GE(count_domains(map_, replicas), count_domains(map_, shard.replicas));
  }
}

TEST_F(PlannerTest, DropsFullVotersOnlyWhileThreeOthersHaveSpace) {
  create_map(5);
  const auto expect_voter_count = [&](std::set<NodeId> exhausted_nodes, size_t count) {
    exhausted_nodes_ = std::move(exhausted_nodes);
    plan_until_stable();
    for (const ShardInfo& shard : map_.shards) ASSERT_EQ(shard.replicas.size(), count);
  };
  expect_voter_count({NodeId(0), NodeId(1), NodeId(2)}, 5);
  expect_voter_count({NodeId(0)}, 4);
  expect_voter_count({NodeId(0), NodeId(1)}, 3);
  expect_voter_count({NodeId(0), NodeId(1), NodeId(2)}, 3);
  expect_voter_count({}, 5);
}

TEST_F(PlannerTest, ShrinkingShardDoesNotDelayAMoveToItsLastReplica) {
  create_map(4);
  map_.nodes[3].state = NodeState::kDraining;
  ShardInfo shrinking{.replicas = {NodeId(0), NodeId(1), NodeId(2)},
                      .leaving_replicas = {NodeId(3)}};
  ShardInfo moving{.replicas = {NodeId(0), NodeId(1), NodeId(3)}};
  const Observation observation = observe_cluster();
  Balancer balancer(map_, observation,
                    {{&shrinking.replicas, &shrinking.leaving_replicas, 0, true},
                     {&moving.replicas, &moving.leaving_replicas, 0, true}},
                    /*member_count=*/3, /*maximum_moves_per_node=*/1);
  balancer.evacuate_nodes();
  EXPECT_EQ(moving.replicas, shrinking.replicas);
}

// A shard on six nodes that moves from node 0 to node 3.
class PendingMoveTest : public PlannerTest {
 protected:
  PendingMoveTest() { create_map(6); }

  bool is_member_replaced(NodeId node, const Observation& observation) {
    ShardInfo shard{.replicas = {NodeId(1), NodeId(2), NodeId(3)}, .leaving_replicas = {NodeId(0)}};
    const ReplicaSet set{.members = &shard.replicas,
                         .leaving = &shard.leaving_replicas,
                         .is_movable = true,
                         .pending_members = {NodeId(3)}};
    Balancer(map_, observation, {set}, /*member_count=*/3, /*maximum_moves_per_node=*/2)
        .evacuate_nodes();
    EXPECT_EQ(shard.replicas.size(), 3);
    return std::ranges::count(shard.replicas, node) == 0;
  }
};

TEST_F(PendingMoveTest, DeadVoterIsReplacedAndADrainingOneWaits) {
  map_.nodes[1].state = NodeState::kDraining;
  EXPECT_FALSE(is_member_replaced(NodeId(1), observe_cluster()));
  map_.nodes[2].state = NodeState::kDead;
  silences_[NodeId(2)] = options_.dead_node_timeout;
  EXPECT_TRUE(is_member_replaced(NodeId(2), observe_cluster()));
}

TEST_F(PendingMoveTest, DrainingDestinationIsReplaced) {
  map_.nodes[3].state = NodeState::kDraining;
  EXPECT_TRUE(is_member_replaced(NodeId(3), observe_cluster()));
}

TEST_F(PendingMoveTest, HungOrFailingDestinationIsReplaced) {
  Observation observation = observe_cluster();
  Duration& stall_duration = observation.nodes[3].disk_failure_durations[statuses_[3].disk];
  stall_duration = 1min;
  EXPECT_TRUE(is_member_replaced(NodeId(3), observation));
  stall_duration = 1s;
  EXPECT_FALSE(is_member_replaced(NodeId(3), observation));
  statuses_[3].disk_report.condition = DiskCondition::kFailing;
  EXPECT_TRUE(is_member_replaced(NodeId(3), observation));
}

TEST_F(PlannerTest, ShardsGrowAndShrinkWithoutAnEvenVoterCount) {
  create_map(4);
  const auto expect_voter_count = [&](size_t count) {
    for (int round = 0; round < 100; ++round) {
      plan_round();
      for (const ShardInfo& shard : map_.shards) ASSERT_NE(shard.replicas.size(), 4);
    }
    for (const ShardInfo& shard : map_.shards) ASSERT_EQ(shard.replicas.size(), count);
  };
  add_nodes(1);
  expect_voter_count(5);
  ASSERT_TRUE(request_state(0, NodeState::kDraining).has_value());
  expect_voter_count(3);
}

TEST_F(PlannerTest, MovesChunkGroupsOffASmallDiskAndNotBack) {
  constexpr uint64_t kGroupSize = uint64_t{100} << 30;
  create_map(8);
  for (const ChunkGroupInfo& group : map_.chunk_groups) group_sizes_[group.id] = kGroupSize;
  const size_t group_count = NodeCounts(map_).chunk_groups[0];
  disk_sizes_[NodeId(0)] = group_count * kGroupSize;
  add_nodes(1);
  disk_sizes_[NodeId(8)] = 3 * kGroupSize;
  plan_until_stable();
  for (const NodeStatus& status : statuses_) EXPECT_FALSE(is_nearly_full(status));
}

TEST_F(PlannerTest, FullRackKeepsItsCopies) {
  create_map(9, 3);
  for (const ChunkGroupInfo& group : map_.chunk_groups) group_sizes_[group.id] = 1 << 30;
  exhausted_nodes_ = {NodeId(0), NodeId(1), NodeId(2)};
  add_nodes(3, map_.nodes[8].failure_domain);
  plan_until_stable();
  for (const ShardInfo& shard : map_.shards) EXPECT_EQ(count_domains(map_, shard.replicas), 3);
  for (const ChunkGroupInfo& group : map_.chunk_groups)
    EXPECT_EQ(count_domains(map_, group.members), 3);
}

TEST_F(PlannerTest, AddsAChunkGroupForTheLastNodesWithSpace) {
  create_map(48);
  for (const NodeInfo& node : map_.nodes) {
    if (node.id.value % 17 != 0) exhausted_nodes_.insert(node.id);
  }
  const size_t group_count = map_.chunk_groups.size();
  plan_round();
  ASSERT_EQ(map_.chunk_groups.size(), group_count + 1);
  EXPECT_THAT(map_.chunk_groups.back().members,
              testing::UnorderedElementsAre(NodeId(0), NodeId(17), NodeId(34)));
  plan_until_stable();
  EXPECT_EQ(map_.chunk_groups.size(), group_count + 1);
}

TEST_F(PlannerTest, RepairDoesNotWaitForRebalancing) {
  create_map(4);
  for (const ChunkGroupInfo& group : map_.chunk_groups)
    group_sizes_[group.id] = uint64_t{100} << 30;
  finishes_chunk_moves_ = false;
  add_nodes(1);
  plan_until_stable();
  const auto count_moves_to_new_node = [&] {
    return std::ranges::count_if(map_.chunk_groups, [](const ChunkGroupInfo& group) {
      return !group.leaving_members.empty() && get_first_successor(group) == NodeId(4);
    });
  };
  ASSERT_EQ(count_moves_to_new_node(), options_.maximum_moves_per_node);
  const NodeInfo& bystander = *std::ranges::find_if(map_.nodes, [&](const NodeInfo& node) {
    return std::ranges::count(map_.chunk_groups, std::vector{node.id},
                              &ChunkGroupInfo::leaving_members) == 0;
  });
  silences_[bystander.id] = options_.dead_node_timeout;
  plan_round();
  EXPECT_EQ(count_moves_to_new_node(), 2 * options_.maximum_moves_per_node);
}

TEST_F(PlannerTest, FiveVotersGiveNoRackAMajority) {
  ClusterSpecification specification = make_specification(9, 3);
  for (NodeSpecification& node : specification.nodes) node.failure_domain += "/" + node.address;
  map_ = create_initial_map(specification).value();
  const auto expect_voters = [&](size_t voter_count) {
    plan_until_stable();
    for (const ShardInfo& shard : map_.shards) {
      ASSERT_EQ(shard.replicas.size(), voter_count);
      std::map<std::string, size_t> rack_counts;
      for (const NodeId node : shard.replicas) {
        ASSERT_LE(++rack_counts[map_.nodes[node.value].failure_domain], voter_count / 2);
      }
    }
  };
  expect_voters(5);
  // The racks then have three machines, one and one.
  for (const uint32_t node : {3, 4, 6, 7}) {
    ASSERT_TRUE(request_state(node, NodeState::kDraining).has_value());
  }
  expect_voters(3);
}

TEST_F(PlannerTest, RemovedRackDoesNotPreventFiveVoters) {
  ClusterSpecification specification = make_specification(5);
  for (size_t index = 0; index < 5; ++index)
    specification.nodes[index].failure_domain = fmt::format("{}/{}", index / 2, index);
  map_ = create_initial_map(specification).value();
  ASSERT_TRUE(request_state(4, NodeState::kDraining).has_value());
  plan_until_stable();
  ASSERT_TRUE(request_state(4, NodeState::kRemoved).has_value());
  ASSERT_TRUE(add_node(map_, "node5:7000", "1/5"));
  plan_until_stable();
  for (const ShardInfo& shard : map_.shards) ASSERT_EQ(shard.replicas.size(), 5);
}

TEST_F(PlannerTest, ShrinkingShardDropsAVoterWithAHungDisk) {
  create_map(5);
  plan_until_stable();
  map_.nodes[0].state = NodeState::kDraining;
  const Observation observation = observe_cluster();
  statuses_[1].is_disk_stalled = true;
  plan_map_changes(map_, observation, options_, 0);
  for (const ShardInfo& shard : map_.shards) {
    ASSERT_EQ(shard.replicas.size(), 3);
    ASSERT_EQ(std::ranges::count(shard.replicas, NodeId(1)), 0);
  }
}

TEST_F(PlannerTest, AddedShardOpensOnlyWithTheFencesOfExpiredSessions) {
  create_map(3);
  const ShardId added_shard(map_.shards.size());
  add_nodes(1);
  plan_round();
  const size_t shard_count = map_.shards.size();
  Observation observation = observe_cluster();
  observation.unfenced_shards = {added_shard};
  plan_map_changes(map_, observation, options_, round_++);
  EXPECT_FALSE(map_.shards.at(added_shard.value).accepts_directories);
  plan_round();
  EXPECT_TRUE(map_.shards.at(added_shard.value).accepts_directories);
  EXPECT_EQ(map_.shards.size(), shard_count);
}

TEST_F(PlannerTest, AddressOfANodeThatHasServedIsRefusedUntilItsRemoval) {
  create_map(4);
  const NodeInfo node = map_.nodes[3];
  const auto add_replacement = [&] { return add_node(map_, node.address, node.failure_domain); };
  EXPECT_TRUE(has_error(add_replacement(), ErrorCode::kAlreadyExists));
  silences_[node.id] = options_.dead_node_timeout;
  plan_until_stable();
  EXPECT_TRUE(has_error(add_replacement(), ErrorCode::kAlreadyExists));
  ASSERT_TRUE(request_state(3, NodeState::kRemoved).has_value());
  for (int count = 0; count < 2; ++count) EXPECT_EQ(add_replacement(), NodeId(4));
}

TEST_F(PlannerTest, SeveralNodesOnFourMachinesHaveThreeVoters) {
  create_map(12, 3);
  for (const ShardInfo& shard : map_.shards) EXPECT_EQ(shard.replicas.size(), 3);
}

TEST_F(PlannerTest, KeepsTheMembersOfSetsThatCannotBeCopied) {
  create_map(8);
  const ChunkGroupInfo group = map_.chunk_groups.front();
  for (const NodeId node : group.members) silences_[node] = options_.dead_node_timeout;
  plan_until_stable();
  EXPECT_TRUE(map_.chunk_groups.front() == group);

  silences_.clear();
  create_map(8);
  const ShardInfo shard = map_.shards.front();
  silences_ = {{shard.replicas[0], options_.dead_node_timeout},
               {shard.replicas[1], options_.dead_node_timeout},
               {shard.replicas[2], options_.dead_node_timeout}};
  plan_until_stable();
  EXPECT_TRUE(map_.shards.front() == shard);
}

TEST_F(PlannerTest, ReplacesADestinationThatDiesDuringTheMove) {
  create_map(8);
  finishes_chunk_moves_ = false;
  ASSERT_TRUE(request_state(0, NodeState::kDraining).has_value());
  plan_round();
  const ChunkGroupInfo moving = *std::ranges::find_if(
      map_.chunk_groups, [](const auto& group) { return !group.leaving_members.empty(); });
  options_.maximum_moves_per_node = 100;
  silences_[get_first_successor(moving)] = options_.dead_node_timeout;
  plan_round();
  const ChunkGroupInfo& group = map_.chunk_groups[moving.id.value];
  EXPECT_NE(get_first_successor(group), get_first_successor(moving));
  EXPECT_THAT(group.leaving_members, testing::ElementsAre(NodeId(0), get_first_successor(moving)));
}

TEST_F(PlannerTest, GrowthAddsShardsAndEvensOutTheLoad) {
  for (const size_t step : {1, 9}) {
    create_map(3);
    while (map_.nodes.size() < 12) {
      add_nodes(step);
      plan_until_stable();
    }
    EXPECT_EQ(map_.shards.size(), 96);
    EXPECT_EQ(std::ranges::count(map_.chunk_groups, false, &ChunkGroupInfo::is_encoded), 96);
    EXPECT_EQ(std::ranges::count(map_.shards, true, &ShardInfo::accepts_directories), 96);
    const NodeCounts counts(map_);
    EXPECT_THAT(counts.replicas, Each(AllOf(Ge(34), Le(46))));
    EXPECT_THAT(counts.chunk_groups, Each(AllOf(Ge(20), Le(28))));
    EXPECT_THAT(counts.leaders, Each(AllOf(Ge(6), Le(10))));
  }
}

TEST_F(PlannerTest, GrowthSpreadsExistingFileData) {
  create_map(3);
  for (const ChunkGroupInfo& group : map_.chunk_groups)
    group_sizes_[group.id] = uint64_t{100} << 30;
  add_nodes(9);
  plan_until_stable();
  std::vector<int> full_group_counts(12);
  for (size_t index = 0; index < 24; ++index) {
    for (const NodeId node : map_.chunk_groups[index].members) ++full_group_counts[node.value];
  }
  EXPECT_THAT(full_group_counts, Each(AllOf(Ge(4), Le(8))));
}

TEST_F(PlannerTest, GrowthSpreadsBusyShardsAndTheirLeaders) {
  for (const size_t step : {1, 9}) {
    peak_rates_.clear();
    create_map(3);
    for (const ShardInfo& shard : map_.shards) peak_rates_[shard.id] = 5000 + 200 * shard.id.value;
    while (map_.nodes.size() < 12) {
      add_nodes(step);
      plan_until_stable();
    }
    std::vector<int> busy_replica_counts(12);
    for (size_t index = 0; index < 24; ++index) {
      for (const NodeId node : map_.shards[index].replicas) ++busy_replica_counts[node.value];
    }
    EXPECT_THAT(busy_replica_counts, Each(AllOf(Ge(7), Le(13))));
    EXPECT_LT(compute_leader_imbalance(), 1.4);
  }
}

TEST_F(PlannerTest, EachBusyNodeSendsTwoShardsAtOnce) {
  create_map(3);
  add_nodes(9);
  // Additional voters would spread the shards before they are busy, and three machines get none.
  for (NodeInfo& node : map_.nodes)
    node.failure_domain = fmt::format("machine-{}", node.id.value % 3);
  plan_until_stable();
  for (ShardId shard; shard.value < 24; shard = shard.get_next()) peak_rates_[shard] = 5000;
  plan_round();
  const auto is_moving = [](const ShardInfo& shard) { return !shard.leaving_replicas.empty(); };
  EXPECT_EQ(std::ranges::count_if(map_.shards | std::views::take(24), is_moving) +
                is_moving(map_.controller),
            6);
}

TEST_F(PlannerTest, SeparatesBusyLeadersAndIgnoresALightLoad) {
  create_map(3);
  const ClusterMap original = map_;
  const auto load_first_node = [&](uint64_t rate) {
    for (const ShardInfo& shard : original.shards) {
      if (shard.replicas.front() == NodeId(0)) peak_rates_[shard.id] = rate;
    }
    plan_until_stable();
  };
  load_first_node(3);
  EXPECT_TRUE(map_ == original);
  load_first_node(5000);
  EXPECT_LT(compute_leader_imbalance(), 1.2);
}

TEST_F(PlannerTest, ANoisyLoadThatAlternatesBetweenShardsStopsChangingTheMap) {
  create_map(3);
  add_nodes(9);
  Random random(1);
  int late_change_count = 0;
  for (uint32_t interval = 0; interval < 200; ++interval) {
    RequestRates rates;
    for (uint32_t shard = interval / 6 % 2; shard < 24; shard += 2) {
      rates[ShardId(shard)] = random.generate_between(80'000, 120'000) / (shard / 2 + 4);
    }
    raise_peak_rates(peak_rates_, rates);
    decay_peak_rates(peak_rates_);
    const ClusterMap previous = map_;
    plan_until_stable();
    for (size_t index = 0; index < 24 && interval >= 24; ++index) {
      if (map_.shards[index] != previous.shards[index]) ++late_change_count;
    }
  }
  EXPECT_EQ(late_change_count, 0);
}

TEST_F(PlannerTest, AThirdRackGetsACopyOfEverything) {
  create_map(4, 2);
  add_nodes(2, "rack2");
  plan_until_stable();
  for (const ShardInfo& shard : map_.shards) EXPECT_EQ(count_domains(map_, shard.replicas), 3);
  for (const ChunkGroupInfo& group : map_.chunk_groups)
    EXPECT_EQ(count_domains(map_, group.members), 3);
}

TEST_F(PlannerTest, ALargeShardIsClosedToNewDirectoriesAndAnotherIsAdded) {
  create_map(3);
  shard_sizes_[ShardId(5)] = options_.maximum_shard_bytes;
  plan_round();
  EXPECT_FALSE(map_.shards[5].accepts_directories);
  ASSERT_EQ(map_.shards.size(), 25);
  EXPECT_FALSE(map_.shards.back().accepts_directories);
  plan_round();
  EXPECT_TRUE(map_.shards.back().accepts_directories);
}

TEST_F(PlannerTest, RemovesOnlyADrainedNodeAndKeepsEnoughNodes) {
  create_map(4);
  EXPECT_TRUE(has_error(request_state(3, NodeState::kRemoved), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(request_state(4, NodeState::kDraining), ErrorCode::kNotFound));
  ASSERT_TRUE(request_state(3, NodeState::kDraining).has_value());
  EXPECT_TRUE(has_error(request_state(2, NodeState::kDraining), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(request_state(3, NodeState::kRemoved), ErrorCode::kNotEmpty));
  plan_until_stable();
  EXPECT_TRUE(request_state(3, NodeState::kRemoved).has_value());
  EXPECT_FALSE(request_state(3, NodeState::kActive).has_value());
  EXPECT_EQ(add_node(map_, "node3:7000", "").value(), NodeId(4));
  EXPECT_EQ(add_node(map_, "node3:7000", "").value(), NodeId(4));
}

}  // namespace
}  // namespace reelfs::controller
