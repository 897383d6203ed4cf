// The planning of chunk groups on machines with data disks.
#include "controller/placement/group_planner.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "chunk/chunk_reference.h"
#include "controller/health/disk_states.h"
#include "controller/placement/group_membership.h"
#include "controller/placement/group_schedule.h"
#include "controller/placement/planner.h"
#include "unit/controller/map_fixtures.h"

namespace reelfs::controller {
namespace {

class GroupPlannerTest : public testing::Test {
 protected:
  static constexpr uint64_t kDiskBytes = 20'000'000'000'000;
  static constexpr uint64_t kFlashBytes = kDiskBytes / 10;
  static constexpr StorageTarget kFirstDisk{NodeId(0), DiskIndex(1)};

  // Machine i is in rack i modulo `rack_count`.
  void create_cluster(size_t machine_count, size_t rack_count, size_t disk_count,
                      uint16_t replica_count = 3) {
    ClusterSpecification specification = make_specification(machine_count);
    specification.shards_per_node = 1;
    specification.replica_count = replica_count;
    for (size_t index = 0; index < machine_count; ++index)
      specification.nodes[index].failure_domain = fmt::format("{}/{}", index % rack_count, index);
    map_ = create_initial_map(specification).value();
    disk_count_ = disk_count;
    plan_until_stable();
  }

  NodeStatus make_empty_status(NodeId node) {
    NodeStatus status{.node = node, .disk_usage = {kFlashBytes, available_flash_bytes_}};
    for (DiskIndex disk(1); disk.value <= disk_count_; disk = disk.get_next()) {
      const uint64_t size = disk_sizes_.try_emplace({node, disk}, kDiskBytes).first->second;
      status.data_disks.push_back({.id = DiskId(disk.value),
                                   .index = disk,
                                   .phase = failed_disks_.contains({node, disk})
                                                ? DataDiskPhase::kUnavailable
                                                : DataDiskPhase::kServing,
                                   .usage = {size, size}});
    }
    return status;
  }

  void report_member(StorageTarget target, const ChunkGroupInfo& group, size_t index) {
    if (!group.is_encoded() || target.disk == kMetadataDisk || group.id.value >= filled_count_)
      return;
    DataDiskStatus& disk = statuses_[target.node.value].data_disks[target.disk.value - 1];
    disk.chunk_groups.push_back({chunk::get_fragment_group(group.id, index), member_bytes_});
    disk.usage.available_bytes -= std::min(disk.usage.available_bytes, member_bytes_);
  }

  Observation observe_cluster() {
    Observation observation;
    statuses_.clear();
    for (const NodeInfo& node : map_.nodes) statuses_.push_back(make_empty_status(node.id));
    for (const ChunkGroupInfo& group : map_.chunk_groups) {
      for (size_t index = 0; index < group.members.size(); ++index) {
        if (!group.is_member_receiving(index))
          report_member(group.get_member_target(index), group, index);
      }
      for (size_t index = 0; index < group.leaving_members.size(); ++index) {
        report_member(group.get_leaving_target(index), group, group.get_successor_index(index));
      }
      if (finishes_moves_)
        std::ranges::copy(group.list_handovers(),
                          std::back_inserter(observation.finished_handovers));
    }
    for (const NodeStatus& status : statuses_) {
      const bool is_up = !dead_nodes_.contains(status.node);
      observation.add_node(is_up ? &status : nullptr, is_up ? 0s : options_.dead_node_timeout);
    }
    for (const auto& [target, duration] : failed_disks_) {
      observation.nodes[target.node.value].disk_failure_durations[DiskId(target.disk.value)] =
          duration;
    }
    return observation;
  }

  void plan_round() {
    // No shard reports a leader, so each would be abandoned and replaced.
    for (ShardInfo& shard : map_.shards) shard.accepts_directories = true;
    plan_map_changes(map_, observe_cluster(), options_, round_++);
  }
  void plan_until_stable() {
    size_t stable_count = 0;
    for (int round = 0; stable_count * kGroupsPerRebalancingRound < map_.chunk_groups.size();
         ++round) {
      ASSERT_LT(round, 1000) << "the map keeps changing";
      const ClusterMap previous = map_;
      plan_round();
      stable_count = map_ == previous ? stable_count + 1 : 0;
    }
  }
  void fill_groups(uint64_t member_bytes) {
    member_bytes_ = member_bytes;
    filled_count_ = map_.chunk_groups.size();
  }
  void add_machine(size_t rack) {
    const size_t index = map_.nodes.size();
    ASSERT_TRUE(
        add_node(map_, fmt::format("node{}:7000", index), fmt::format("{}/{}", rack, index)));
  }

  [[nodiscard]] std::vector<ChunkGroupInfo> list_encoded_groups() const {
    std::vector<ChunkGroupInfo> groups;
    std::ranges::copy_if(map_.chunk_groups, std::back_inserter(groups),
                         &ChunkGroupInfo::is_encoded);
    return groups;
  }
  [[nodiscard]] std::map<StorageTarget, int> count_encoded_memberships() const {
    std::map<StorageTarget, int> counts;
    for (const ChunkGroupInfo& group : list_encoded_groups()) {
      for (const StorageTarget member : group.list_member_targets()) ++counts[member];
    }
    return counts;
  }
  // Returns the most members that one encoded group has in a rack, on a machine and on a disk.
  [[nodiscard]] std::array<int, 3> find_highest_member_counts() const {
    std::array<int, 3> highest_counts{};
    for (const ChunkGroupInfo& group : list_encoded_groups()) {
      std::map<char, int> racks;
      std::map<NodeId, int> machines;
      std::map<StorageTarget, int> disks;
      for (const StorageTarget member : group.list_member_targets()) {
        const std::array counts{++racks[map_.nodes[member.node.value].failure_domain.front()],
                                ++machines[member.node], ++disks[member]};
        std::ranges::transform(counts, highest_counts, highest_counts.begin(), std::ranges::max);
      }
    }
    return highest_counts;
  }
  ClusterCapacity get_capacity() {
    return compute_capacity(map_, observe_cluster().list_statuses());
  }

  ClusterMap map_;
  ControllerOptions options_;
  size_t disk_count_ = 0;
  std::map<StorageTarget, uint64_t> disk_sizes_;
  uint64_t available_flash_bytes_ = kFlashBytes;
  // Each member of the encoded groups among the first filled_count_ groups has member_bytes_.
  size_t filled_count_ = 0;
  uint64_t member_bytes_ = 0;
  std::set<NodeId> dead_nodes_;
  std::map<StorageTarget, Duration> failed_disks_;
  bool finishes_moves_ = true;
  std::vector<NodeStatus> statuses_;
  uint64_t round_ = 0;
};

TEST_F(GroupPlannerTest, CodeFollowsTheMachinesTheRacksAndTheReplicaCount) {
  const auto describe_code = [&](size_t machine_count, size_t rack_count, uint16_t replica_count) {
    create_cluster(machine_count, rack_count, 0, replica_count);
    const std::vector<ChunkGroupInfo> groups = list_encoded_groups();
    if (groups.empty()) return std::string("copies");
    const ErasureCode code = groups.front().get_code();
    const auto [rack_members, machine_members, disk_members] = find_highest_member_counts();
    EXPECT_TRUE(rack_count == 1 || rack_members <= code.parity_count);
    EXPECT_EQ(machine_members, 1);
    EXPECT_EQ(std::ranges::count(groups, false, &ChunkGroupInfo::is_closed), 2 * machine_count);
    return fmt::format("{}+{}", code.data_count, code.parity_count);
  };
  EXPECT_EQ(describe_code(6, 1, 3), "copies");
  EXPECT_EQ(describe_code(7, 3, 3), "4+2");
  EXPECT_EQ(describe_code(7, 2, 3), "copies");
  EXPECT_EQ(describe_code(12, 2, 3), "4+4");
  for (const size_t rack_count : {1, 3, 4, 5, 6})
    EXPECT_EQ(describe_code(12, rack_count, 3), "8+4");
  EXPECT_EQ(describe_code(7, 1, 5), "copies");
  EXPECT_EQ(describe_code(10, 5, 5), "6+4");
  EXPECT_EQ(describe_code(12, 6, 5), "8+4");
  EXPECT_EQ(describe_code(12, 6, 1), "copies");
}

TEST_F(GroupPlannerTest, DiskOf576IsRebuiltOnAHundredDisksFromMostOthers) {
  create_cluster(48, 6, 12);
  EXPECT_LT(encode_value(map_).size(), 300'000);
  EXPECT_EQ(find_highest_member_counts(), (std::array{3, 1, 1}));
  const std::map<StorageTarget, int> memberships = count_encoded_memberships();
  EXPECT_EQ(memberships.size(), 576);
  for (const auto& [target, count] : memberships) EXPECT_NEAR(count, 96, 8);

  fill_groups(kDiskBytes / 200);
  const ClusterMap original = map_;
  finishes_moves_ = false;
  failed_disks_[kFirstDisk] = options_.dead_node_timeout - 1s;
  plan_round();
  EXPECT_TRUE(map_ == original);
  failed_disks_[kFirstDisk] = options_.dead_node_timeout;
  plan_round();
  std::set<StorageTarget> destinations;
  std::map<StorageTarget, int> source_counts;
  for (const ChunkGroupInfo& group : list_encoded_groups()) {
    std::vector<StorageTarget> members = group.list_member_targets();
    if (!group.leaving_members.empty()) {
      destinations.insert(std::exchange(members[group.get_successor_index(0)], kFirstDisk));
      for (const StorageTarget member : members) ++source_counts[member];
    }
    EXPECT_EQ(members, original.chunk_groups[group.id.value].list_member_targets());
  }
  EXPECT_EQ(destinations.size(), memberships.at(kFirstDisk));
  source_counts.erase(kFirstDisk);
  EXPECT_GT(source_counts.size(), 500);
  for (const auto& [source, count] : source_counts) EXPECT_LE(count, 4);
}

TEST_F(GroupPlannerTest, WithoutASpareMachineOtherDisksAreUsedUntilOneIsAdded) {
  create_cluster(12, 3, 3);
  fill_groups(kDiskBytes / 200);
  dead_nodes_ = {NodeId(0)};
  plan_until_stable();
  for (const ChunkGroupInfo& group : map_.chunk_groups) {
    EXPECT_EQ(std::ranges::count(group.members, NodeId(0)), 0);
    EXPECT_FALSE(group.is_closed);
  }
  EXPECT_EQ(find_highest_member_counts(), (std::array{4, 2, 1}));
  add_machine(0);
  plan_until_stable();
  EXPECT_EQ(find_highest_member_counts(), (std::array{4, 1, 1}));
}

TEST_F(GroupPlannerTest, GroupsWithTheFewestSurvivorsWaitForNoOtherRepair) {
  create_cluster(16, 4, 4);
  fill_groups(kDiskBytes / 200);
  finishes_moves_ = false;
  failed_disks_[kFirstDisk] = options_.dead_node_timeout;
  plan_until_stable();
  for (const uint32_t node : {1, 2})
    failed_disks_[{NodeId(node), DiskIndex(1)}] = options_.dead_node_timeout;
  const auto has_failed = [&](StorageTarget target) { return failed_disks_.contains(target); };
  plan_round();
  int urgent_count = 0;
  int waiting_count = 0;
  for (const ChunkGroupInfo& group : list_encoded_groups()) {
    const bool is_waiting = std::ranges::any_of(group.list_member_targets(), has_failed);
    const bool is_urgent = count_source_members(group, has_failed) == 3;
    EXPECT_FALSE(is_urgent && is_waiting);
    urgent_count += is_urgent ? 1 : 0;
    waiting_count += is_waiting ? 1 : 0;
  }
  EXPECT_GT(urgent_count, 0);
  EXPECT_GT(waiting_count, 0);
}

TEST_F(GroupPlannerTest, MachineThatReturnsKeepsMostOfItsMembers) {
  create_cluster(24, 6, 4);
  fill_groups(kDiskBytes / 200);
  finishes_moves_ = false;
  dead_nodes_ = {NodeId(0)};
  const auto count_leaving_members = [&] {
    return std::ranges::count_if(list_encoded_groups(), [](const ChunkGroupInfo& group) {
      return std::ranges::count(group.leaving_members, NodeId(0)) > 0;
    });
  };
  plan_until_stable();
  const auto repair_count = count_leaving_members();
  ASSERT_GT(repair_count, 50);
  dead_nodes_.clear();
  plan_until_stable();
  EXPECT_LT(count_leaving_members(), repair_count / 4);
}

TEST_F(GroupPlannerTest, AddedDisksGetMembersInProportionToTheirCapacity) {
  create_cluster(14, 1, 2);
  fill_groups(kDiskBytes / 200);
  disk_count_ = 3;
  for (const NodeInfo& node : map_.nodes) disk_sizes_[{node.id, DiskIndex(3)}] = 2 * kDiskBytes;
  plan_until_stable();
  for (const NodeStatus& status : statuses_) {
    for (const DataDiskStatus& disk : status.data_disks)
      EXPECT_THAT(100 * disk.usage.available_bytes / disk.usage.total_bytes,
                  testing::AllOf(testing::Ge(71), testing::Le(81)));
  }
}

TEST_F(GroupPlannerTest, DrainingDiskAndFullDiskLoseMembers) {
  create_cluster(12, 3, 3);
  fill_groups(kDiskBytes / 200);
  const StorageTarget full_disk{NodeId(1), DiskIndex(2)};
  disk_sizes_[full_disk] = kDiskBytes / 4;
  map_.nodes[0].data_disks[0].state = NodeState::kDraining;
  EXPECT_GT(get_capacity().available_bytes, 8 * kDiskBytes);
  plan_until_stable();
  EXPECT_FALSE(count_encoded_memberships().contains(kFirstDisk));
  EXPECT_LT(count_encoded_memberships().at(full_disk), 45);
  EXPECT_EQ(find_highest_member_counts(), (std::array{4, 1, 1}));
}

TEST_F(GroupPlannerTest, FullDiskKeepsItsMembersWhileCompactionCanFreeItsSpace) {
  create_cluster(12, 3, 2);
  fill_groups(kDiskBytes / 200);
  const Observation observation = observe_cluster();
  statuses_[0].data_disks[0].usage = {
      .total_bytes = kDiskBytes, .segment_bytes = kDiskBytes, .live_bytes = kDiskBytes / 2};
  const int member_count = count_encoded_memberships().at(kFirstDisk);
  GroupPlanner(map_, observation.list_statuses(), options_.maximum_moves_per_node)
      .move_members_off_full_disks();
  EXPECT_EQ(count_encoded_memberships().at(kFirstDisk), member_count);
}

TEST_F(GroupPlannerTest, NearlyFullDisksKeepTheirMembersWhileTheirSpaceVaries) {
  create_cluster(12, 3, 2);
  fill_groups(kDiskBytes / 2000);
  const ClusterMap initial_map = map_;
  for (uint64_t round = 0; round < 5; ++round) {
    const Observation observation = observe_cluster();
    for (NodeStatus& status : statuses_) {
      // Other programs leave 2.5 to 4.5%.
      for (DataDiskStatus& disk : status.data_disks) {
        disk.usage.available_bytes =
            kDiskBytes / 200 * (5 + (status.node.value + 2 * disk.index.value + round) % 5);
      }
    }
    GroupPlanner(map_, observation.list_statuses(), options_.maximum_moves_per_node)
        .move_members_off_full_disks();
    ASSERT_TRUE(map_ == initial_map) << round;
  }
}

TEST_F(GroupPlannerTest, MoveOffAFullDiskLeavesSpaceForWrites) {
  create_cluster(12, 3, 2);
  fill_groups(kDiskBytes / 200);
  const Observation observation = observe_cluster();
  for (const size_t node : {0, 3, 6, 9}) {
    for (DataDiskStatus& disk : statuses_[node].data_disks) disk.usage.available_bytes = 0;
  }
  uint64_t& destination_bytes = statuses_[0].data_disks[1].usage.available_bytes;
  destination_bytes = member_bytes_ + 1;
  ASSERT_GT(compute_capacity(map_, observation.list_statuses()).available_bytes, 0);
  const StorageTarget destination{NodeId(0), DiskIndex(2)};
  const int member_count = count_encoded_memberships().at(destination);
  GroupPlanner(map_, observation.list_statuses(), options_.maximum_moves_per_node)
      .move_members_off_full_disks();
  destination_bytes -= (count_encoded_memberships().at(destination) - member_count) * member_bytes_;
  const ClusterCapacity capacity = compute_capacity(map_, observation.list_statuses());
  EXPECT_GT(capacity.available_bytes, 0);
}

TEST_F(GroupPlannerTest, RepairDoesNotFillASmallDiskWhileOthersHaveSpace) {
  create_cluster(12, 3, 3);
  fill_groups(kDiskBytes / 200);
  const StorageTarget small_disk{NodeId(0), DiskIndex(2)};
  const int member_count = count_encoded_memberships().at(small_disk);
  disk_sizes_[small_disk] = (member_count + 3) * member_bytes_;
  failed_disks_[kFirstDisk] = options_.dead_node_timeout;
  plan_round();
  EXPECT_LE(count_encoded_memberships().at(small_disk), member_count);
}

TEST_F(GroupPlannerTest, GrowthToTwelveMachinesClosesTheNarrowGroups) {
  create_cluster(9, 3, 1);
  for (const size_t rack : {0, 1, 2}) add_machine(rack);
  plan_until_stable();
  std::map<int, int> open_counts;
  for (const ChunkGroupInfo& group : list_encoded_groups())
    open_counts[group.data_fragment_count] += group.is_closed ? 0 : 1;
  EXPECT_EQ(open_counts, (std::map<int, int>{{4, 0}, {8, 96}}));
}

TEST_F(GroupPlannerTest, DrainIsRefusedIfStripesWouldNotSurviveTwoMachines) {
  create_cluster(7, 1, 1);
  fill_groups(1 << 20);
  EXPECT_TRUE(set_node_state(map_, observe_cluster(), NodeId(0), NodeState::kDraining));
  const Status status = set_node_state(map_, observe_cluster(), NodeId(1), NodeState::kDraining);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("encoded as 4+2"));
  fill_groups(0);
  EXPECT_TRUE(set_node_state(map_, observe_cluster(), NodeId(1), NodeState::kDraining));
  plan_until_stable();
  EXPECT_EQ(count_encoded_memberships().size(), 5);
}

TEST_F(GroupPlannerTest, DrainWaitsIfAnotherMachineDiesAfterItWasAccepted) {
  create_cluster(7, 1, 1);
  fill_groups(1 << 20);
  ASSERT_TRUE(set_node_state(map_, observe_cluster(), NodeId(0), NodeState::kDraining));
  dead_nodes_ = {NodeId(6)};
  plan_until_stable();
  EXPECT_TRUE(count_encoded_memberships().contains(kFirstDisk));
  add_machine(0);
  plan_until_stable();
  EXPECT_FALSE(count_encoded_memberships().contains(kFirstDisk));
  EXPECT_EQ(find_highest_member_counts()[1], 1);
}

TEST_F(GroupPlannerTest, DrainOrRebuildThatDoesNotFitItsRackLeavesSpaceForWrites) {
  for (const bool is_drain : {true, false}) {
    fill_groups(0);
    create_cluster(12, 3, 1);
    // Each disk is in 96 groups, and thus 80% full.
    fill_groups(kDiskBytes / 120);
    if (is_drain) {
      // The drain was accepted while the cluster had more space.
      map_.nodes[0].state = NodeState::kDraining;
    } else {
      dead_nodes_ = {NodeId(0)};
    }
    plan_until_stable();
    EXPECT_GT(get_capacity().available_bytes, kDiskBytes / 4) << "is_drain=" << is_drain;
    for (const NodeStatus& status : statuses_)
      EXPECT_GE(status.data_disks[0].usage.available_bytes, kDiskBytes / 10);
    // The drain pauses, and the rebuild uses other racks.
    EXPECT_EQ(count_encoded_memberships().contains(kFirstDisk), is_drain);
  }
}

TEST_F(GroupPlannerTest, RebuildThatBarelyFitsLeavesSpaceForWrites) {
  create_cluster(12, 3, 1);
  // The other disks of the rack would be in 128 groups.
  fill_groups(kDiskBytes / 130);
  dead_nodes_ = {NodeId(0)};
  plan_until_stable();
  EXPECT_GE(get_capacity().available_bytes, get_capacity().total_bytes / 10);
}

TEST_F(GroupPlannerTest, DrainThatDoesNotFitIsRefusedUnlessItsDiskHasFailed) {
  create_cluster(12, 3, 2);
  fill_groups(kDiskBytes / 110);
  const ClusterMap initial_map = map_;
  EXPECT_FALSE(set_node_state(map_, observe_cluster(), NodeId(0), NodeState::kDraining));
  EXPECT_FALSE(set_disk_state(map_, observe_cluster(), kFirstDisk, NodeState::kDraining));
  EXPECT_TRUE(map_ == initial_map);
  failed_disks_[kFirstDisk] = 0s;
  EXPECT_TRUE(set_disk_state(map_, observe_cluster(), kFirstDisk, NodeState::kDraining));
  dead_nodes_ = {NodeId(0)};
  EXPECT_TRUE(set_node_state(map_, observe_cluster(), NodeId(0), NodeState::kDraining));
}

TEST_F(GroupPlannerTest, FullClusterRefusesADrain) {
  create_cluster(12, 3, 2);
  fill_groups(kDiskBytes / 90);
  ASSERT_EQ(get_capacity().available_bytes, 0);
  EXPECT_FALSE(set_disk_state(map_, observe_cluster(), kFirstDisk, NodeState::kDraining));
}

TEST_F(GroupPlannerTest, RunningMovesDoNotHideTheSizeOfADrain) {
  create_cluster(12, 3, 2);
  fill_groups(kDiskBytes / 110);
  // Each group has as many handovers as it may have.
  for (ChunkGroupInfo& group : map_.chunk_groups) {
    for (size_t index = 0; group.is_encoded() && group.leaving_members.size() < 4; ++index) {
      const StorageTarget member = group.get_member_target(index);
      if (member.node.value % 3 != 0)
        replace_member(group, index, {member.node, DiskIndex(3 - member.disk.value)});
    }
  }
  for (auto& [target, size] : disk_sizes_) size *= target.node.value % 3 == 0 ? 1 : 2;
  EXPECT_FALSE(set_disk_state(map_, observe_cluster(), kFirstDisk, NodeState::kDraining));
}

TEST_F(GroupPlannerTest, RebuildBesideAFullRackLeavesSpaceInTheOthers) {
  create_cluster(12, 3, 1);
  fill_groups(kDiskBytes / 110);
  for (const uint32_t node : {3, 6, 9})
    disk_sizes_[{NodeId(node), DiskIndex(1)}] = 90 * member_bytes_;
  dead_nodes_ = {NodeId(0)};
  map_.nodes[0].state = NodeState::kDead;
  EXPECT_FALSE(can_finish_evacuation(map_, {map_, observe_cluster().list_statuses()}));
}

TEST_F(GroupPlannerTest, MachineOfANearlyFullClusterIsReplaced) {
  for (const bool is_drain : {true, false}) {
    fill_groups(0);
    create_cluster(12, 3, 1);
    fill_groups(kDiskBytes / 103);
    add_machine(0);
    if (is_drain) {
      update_disk_states(map_, observe_cluster(), options_.dead_node_timeout);
      ASSERT_TRUE(set_node_state(map_, observe_cluster(), NodeId(0), NodeState::kDraining));
    } else {
      dead_nodes_ = {NodeId(0)};
    }
    plan_until_stable();
    EXPECT_FALSE(count_encoded_memberships().contains(kFirstDisk)) << "is_drain=" << is_drain;
  }
}

TEST_F(GroupPlannerTest, FirstNodeOfARackIsRefusedIfItLimitsTheCapacity) {
  create_cluster(7, 1, 1);
  EXPECT_TRUE(check_capacity_with_node(map_, "0/7"));
  EXPECT_FALSE(check_capacity_with_node(map_, "1/7"));
  EXPECT_FALSE(check_capacity_with_node(map_, "host7"));
  add_machine(1);
  map_.nodes.back().state = NodeState::kRemoved;
  EXPECT_FALSE(check_capacity_with_node(map_, "1/8"));
  create_cluster(12, 3, 1);
  EXPECT_TRUE(check_capacity_with_node(map_, "3/12"));
  for (size_t machine_count = 3; machine_count < 14; ++machine_count) {
    create_cluster(machine_count, machine_count, 0);
    EXPECT_TRUE(check_capacity_with_node(map_, "host"));
  }
}

TEST_F(GroupPlannerTest, CapacityIsThatOfStripesWhileTheMetadataHasSpace) {
  create_cluster(12, 4, 2);
  EXPECT_EQ(get_capacity().total_bytes, 16 * kDiskBytes);
  available_flash_bytes_ = kFlashBytes / 5;
  plan_round();
  EXPECT_EQ(get_capacity().available_bytes, 16 * kDiskBytes);
  for (const ChunkGroupInfo& group : map_.chunk_groups)
    EXPECT_EQ(group.is_closed, group.storage_class == StorageClass::kFlashReplicated);
  available_flash_bytes_ = 0;
  EXPECT_EQ(get_capacity().available_bytes, 0);
  available_flash_bytes_ = kFlashBytes / 2;
  plan_round();
  EXPECT_EQ(std::ranges::count(map_.chunk_groups, true, &ChunkGroupInfo::is_closed), 0);
}

TEST_F(GroupPlannerTest, GroupsArePlannedOnlyAfterAChange) {
  create_cluster(12, 3, 3);
  GroupSchedule schedule;
  const auto count_due_rounds = [&] {
    int count = 0;
    for (int round = 0; round < 10; ++round)
      count += schedule.is_planning_due(map_, observe_cluster()) ? 1 : 0;
    return count;
  };
  EXPECT_EQ(count_due_rounds(), 3);
  EXPECT_EQ(count_due_rounds(), 0);
  fill_groups(kDiskBytes / 200);
  EXPECT_EQ(count_due_rounds(), 3);
  failed_disks_[kFirstDisk] = 0s;
  EXPECT_EQ(count_due_rounds(), 3);
  map_.version = map_.version.get_next();
  EXPECT_EQ(count_due_rounds(), 3);
}

}  // namespace
}  // namespace reelfs::controller
