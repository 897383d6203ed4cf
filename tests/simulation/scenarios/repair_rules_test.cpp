// The order of repairs and the deletion of fragments. Each scenario also runs with a planted bug.
#include "admin/maintenance.h"
#include "simulation/scenarios/repair_fixture.h"

namespace reelfs::simulation {
namespace {

// The parameter is true if the bug is planted.
class RepairRulesTest : public RepairFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kStripeCount = 60;
  // The time that a disk needs to receive one member.
  static constexpr Duration kCopyTime = 20s;

  // Single disks, with 2+2 fragments.
  void start_with_bug(size_t node_count, const std::string& bug_name) {
    if (GetParam()) simulator_.get_hooks().plant_bug(bug_name);
    ClusterOptions options = make_options(node_count, 0);
    options.specification.erasure_code = {2, 2};
    options.specification.chunk_groups_per_node = 8;
    options.node.chunks.maintenance.repair_bytes_per_second =
        kStripeCount * (32 << 10) / (kCopyTime / 1s);
    options.node.chunks.maintenance.page_chunk_count = 3;
    options.node.controller.maximum_moves_per_node = 100;
    start_cluster(options, kStripeCount);
  }
  void drain_node(NodeId node) {
    EXPECT_TRUE(is_ok(simulator_.run_task(
        admin::set_node_state(cluster_->get_admin_connection(), node, NodeState::kDraining))));
  }
  // Fills a group and drains its member 0. Returns the group as it was before.
  ChunkGroupInfo start_handover() {
    ChunkGroupInfo group = map_.chunk_groups.back();
    fill_group(group);
    drain_node(group.members[0]);
    EXPECT_TRUE(wait_for_map([&] { return get_group(group).members != group.members; }));
    return group;
  }
  // Returns how many members grow during some seconds although their disk has an incomplete member
  // of a more urgent group.
  size_t count_priority_inversions() {
    struct Member {
      ChunkGroupInfo group;
      size_t index = 0;
      size_t fragment_count = 0;
    };
    simulator_.run_for(4s);
    refresh_map();
    std::multimap<RepairPriority, Member> members;
    for (const ChunkGroupId id : filled_groups_) {
      const ChunkGroupInfo& group = map_.chunk_groups[id.value];
      for (size_t index = 0; index < group.members.size(); ++index) {
        members.insert({compute_repair_priority(map_, group),
                        {group, index, count_member_fragments(group, index)}});
      }
    }
    simulator_.run_for(4s);
    refresh_map();
    size_t inversion_count = 0;
    std::map<NodeId, RepairPriority> waiting_priorities;
    for (const auto& [priority, member] : members) {
      const NodeId node = member.group.members[member.index];
      const size_t fragment_count = count_member_fragments(member.group, member.index);
      // A group becomes less urgent when the repair of another of its members ends.
      if (fragment_count < kStripeCount) {
        const RepairPriority lasting_priority =
            std::max(priority, compute_repair_priority(map_, get_group(member.group)));
        RepairPriority& minimum =
            waiting_priorities.try_emplace(node, lasting_priority).first->second;
        minimum = std::min(minimum, lasting_priority);
      }
      const auto waiting = waiting_priorities.find(node);
      if (fragment_count > member.fragment_count && waiting != waiting_priorities.end() &&
          waiting->second < priority) {
        ++inversion_count;
      }
    }
    return inversion_count;
  }
  // Returns the present entry of `group`.
  const ChunkGroupInfo& get_group(const ChunkGroupInfo& group) {
    return map_.chunk_groups[group.id.value];
  }
  size_t count_member_fragments(const ChunkGroupInfo& group, size_t index) {
    return count_fragments(get_group(group).get_member_target(index), group.id, index);
  }
  void wait_for_handover(const ChunkGroupInfo& group) {
    ASSERT_TRUE(wait_for_map([&] { return get_group(group).leaving_members.empty(); }));
  }
};

TEST_P(RepairRulesTest, HandoverEndsOnlyWhenTheSuccessorHasEveryFragment) {
  start_with_bug(5, "controller.finish_incomplete_handover");
  const ChunkGroupInfo group = start_handover();
  wait_for_handover(group);
  EXPECT_EQ(count_intact_fragments(group.id, 0) < kStripeCount, GetParam());
}

TEST_P(RepairRulesTest, FormerMemberKeepsAFragmentUntilItsSuccessorConfirmsTheSameIndex) {
  start_with_bug(5, "chunk.handover_accepts_other_index");
  const ChunkGroupInfo group = start_handover();
  wait_for_handover(group);
  // The successor returns with an empty disk, before it is dead.
  const NodeId successor = get_group(group).members[0];
  cluster_->get_host(successor).cut_power();
  cluster_->get_host(successor).get_data_disk().wipe_content();
  const auto count_former_fragments = [&] {
    return count_fragments(group.get_member_target(0), group.id, 0);
  };
  simulator_.run_for(100ms);
  const size_t kept_count = count_former_fragments();
  ASSERT_GT(kept_count, 0);
  simulator_.run_for(4s);
  EXPECT_EQ(count_former_fragments() < kept_count, GetParam());
  cluster_->start_node(successor);
  EXPECT_TRUE(wait_for_map([&] {
    return count_former_fragments() == 0 && count_intact_fragments(group.id, 0) == kStripeCount;
  }));
}

TEST_P(RepairRulesTest, RepairInterruptsADrain) {
  start_with_bug(6, "chunk.repair_ignores_priority");
  for (const ChunkGroupInfo& group : map_.chunk_groups) {
    if (group.is_encoded()) fill_group(group);
  }
  drain_node(NodeId(0));
  ASSERT_TRUE(wait_for_map([&] { return !is_repair_finished(); }));
  simulator_.run_for(3s);
  cluster_->get_host(NodeId(5)).cut_power();
  ASSERT_TRUE(wait_for_map([&] { return map_.nodes[5].state == NodeState::kDead; }));
  EXPECT_EQ(count_priority_inversions() > 0, GetParam());
}

TEST_P(RepairRulesTest, GroupsWithTheFewestSurvivorsAreRepairedFirst) {
  start_with_bug(7, "chunk.repair_ignores_priority");
  for (const ChunkGroupInfo& group : map_.chunk_groups) {
    if (group.is_encoded()) fill_group(group);
  }
  for (const NodeId node : {NodeId(0), NodeId(3)}) {
    cluster_->get_host(node).cut_power();
    ASSERT_TRUE(wait_for_map([&] { return map_.nodes[node.value].state == NodeState::kDead; }));
  }
  size_t inversion_count = 0;
  ASSERT_TRUE(wait_for_map([&] {
    inversion_count += count_priority_inversions();
    return is_repair_finished();
  }));
  EXPECT_EQ(inversion_count > 0, GetParam());
  for (const ChunkGroupId group : filled_groups_) {
    for (size_t index = 0; index < 4; ++index)
      EXPECT_EQ(count_intact_fragments(group, index), kStripeCount);
  }
  EXPECT_TRUE(wait_for_map([&] {
    return std::ranges::all_of(map_.chunk_groups,
                               [](const auto& group) { return group.leaving_members.empty(); });
  }));
}

using RepairCancellationTest = RepairFixture;

TEST_F(RepairCancellationTest, NodeWithANewMetadataDiskGetsItsUnfinishedHandoversBack) {
  constexpr size_t kStripeCount = 60;
  constexpr NodeId kNode{1};
  ClusterOptions options = make_options(6, 2);
  options.specification.erasure_code = {2, 2};
  options.specification.chunk_groups_per_node = 4;
  // A disk receives one member in a minute.
  options.node.chunks.maintenance.repair_bytes_per_second = kFragmentBytes;
  start_cluster(options, kStripeCount);
  for (const ChunkGroupInfo& group : map_.chunk_groups) {
    if (group.is_encoded()) fill_group(group);
  }
  const std::vector<ChunkGroupInfo> initial_groups = map_.chunk_groups;
  const auto count_moved_members = [&] {
    return std::ranges::count_if(filled_groups_, [&](ChunkGroupId group) {
      return std::ranges::count(initial_groups[group.value].members, kNode) >
             std::ranges::count(map_.chunk_groups[group.value].members, kNode);
    });
  };
  cluster_->get_host(kNode).cut_power();
  cluster_->get_host(kNode).get_data_disk().wipe_content();
  ASSERT_TRUE(wait_for_map([&] { return count_moved_members() > 0; }));
  simulator_.run_for(5s);
  refresh_map();
  const ptrdiff_t started_count = count_moved_members();
  ASSERT_GE(started_count, 10);

  cluster_->start_node(kNode);
  simulator_.run_for(15s);
  refresh_map();
  EXPECT_LE(count_moved_members(), started_count / 4);
  ASSERT_TRUE(wait_for_map([&] {
    return std::ranges::all_of(filled_groups_, [&](ChunkGroupId group) {
      return map_.chunk_groups[group.value].leaving_members.empty();
    });
  }));
  EXPECT_LT(simulator_.get_hooks().get_coverage_count("chunk.copy_restored"),
            started_count * kStripeCount / 2);
  for (const ChunkGroupId group : filled_groups_) {
    for (size_t index = 0; index < 4; ++index)
      EXPECT_EQ(count_intact_fragments(group, index), kStripeCount);
  }
}

INSTANTIATE_TEST_SUITE_P(, RepairRulesTest, testing::Bool(),
                         [](const testing::TestParamInfo<bool>& parameter) {
                           return parameter.param ? "FailsWithPlantedBug" : "Holds";
                         });

}  // namespace
}  // namespace reelfs::simulation
