#include "controller/capacity/capacity.h"

#include <gmock/gmock.h>

namespace reelfs::controller {
namespace {

class CapacityTest : public testing::Test {
 protected:
  static constexpr uint64_t kTerabyte = 1'000'000'000'000;

  // Each disk has 20 TB.
  void add_nodes(const std::string& domain, const std::vector<uint64_t>& available_terabytes) {
    for (const uint64_t terabytes : available_terabytes) {
      map_.nodes.push_back({NodeId(map_.nodes.size()), "", domain});
      statuses_.push_back({.disk_usage = {.total_bytes = 20 * kTerabyte,
                                          .available_bytes = terabytes * kTerabyte}});
    }
  }
  ClusterCapacity get_capacity() {
    std::vector<const NodeStatus*> statuses;
    statuses.reserve(statuses_.size());
    for (const NodeStatus& status : statuses_) statuses.push_back(&status);
    return compute_capacity(map_, statuses);
  }

  ClusterMap map_;
  std::vector<NodeStatus> statuses_;
};

TEST_F(CapacityTest, FullestOfThreeNodesIsTheLimit) {
  add_nodes("", {10, 2, 20});
  EXPECT_EQ(get_capacity().total_bytes, 20 * kTerabyte);
  EXPECT_EQ(get_capacity().available_bytes, 2 * kTerabyte);
  statuses_[2].is_low_on_space = true;
  EXPECT_EQ(get_capacity().available_bytes, 0);
  map_.nodes[2].state = NodeState::kDead;
  EXPECT_EQ(get_capacity().available_bytes, 2 * kTerabyte);
}

TEST_F(CapacityTest, FailureOfANodeOnASharedFileSystemAddsNoCapacity) {
  add_nodes("", {9, 9, 9});
  for (NodeStatus& status : statuses_) status.file_system_id = 1;
  map_.nodes[2].state = NodeState::kDead;
  EXPECT_EQ(get_capacity().available_bytes, 3 * kTerabyte);
}

TEST_F(CapacityTest, OneFullDiskOfFiveCostsOnlyItsOwnSpace) {
  add_nodes("", {0, 9, 9, 9, 9});
  EXPECT_EQ(get_capacity().available_bytes, 12 * kTerabyte);
}

TEST_F(CapacityTest, FileSystemOfSeveralNodesCountsOnce) {
  add_nodes("", {12, 12, 12, 12, 12, 12});
  for (NodeStatus& status : statuses_) status.file_system_id = 7;
  EXPECT_EQ(get_capacity().available_bytes, 4 * kTerabyte);
  for (size_t index = 0; index < 3; ++index) statuses_[index].file_system_id = 8;
  EXPECT_EQ(get_capacity().available_bytes, 8 * kTerabyte);
}

TEST_F(CapacityTest, NamesTheRacksThatLimitTheCluster) {
  add_nodes("a/1", {10, 10});
  add_nodes("b/2", {1, 2});
  add_nodes("c/3", {10, 10});
  EXPECT_EQ(get_capacity().available_bytes, 3 * kTerabyte);
  EXPECT_THAT(get_capacity().limiting_domains, testing::ElementsAre("b"));
  add_nodes("d/4", {4});
  EXPECT_EQ(get_capacity().available_bytes, 7 * kTerabyte);
  EXPECT_THAT(get_capacity().limiting_domains, testing::ElementsAre("b", "d"));
}

TEST_F(CapacityTest, DomainHoldsSeveralCopiesOnlyIfThereAreTooFewDomains) {
  add_nodes("a/1", {6, 6, 6});
  EXPECT_EQ(get_capacity().available_bytes, 6 * kTerabyte);
  add_nodes("a/2", {1, 1});
  EXPECT_EQ(get_capacity().available_bytes, 2 * kTerabyte);
  add_nodes("a/3", {1});
  EXPECT_EQ(get_capacity().available_bytes, kTerabyte);
}

TEST_F(CapacityTest, FiveCopiesFitUnequalRacks) {
  map_.replica_count = 5;
  for (const char* domain : {"a/1", "a/2", "a/3", "b/4", "b/5"}) add_nodes(domain, {6});
  map_.nodes[4].state = NodeState::kDead;
  EXPECT_EQ(get_capacity().total_bytes, 20 * kTerabyte);
  EXPECT_EQ(get_capacity().available_bytes, 6 * kTerabyte);
  add_nodes("a/6", {2});
  EXPECT_EQ(get_capacity().available_bytes, 2 * kTerabyte);
}

TEST_F(CapacityTest, FiveCopiesFitUnequalMachines) {
  map_.replica_count = 5;
  add_nodes("a/1", {6, 6, 6, 6});
  add_nodes("a/2", {2});
  EXPECT_EQ(get_capacity().available_bytes, 2 * kTerabyte);
}

TEST_F(CapacityTest, FullVoterThatCanNeitherMoveNorBeDroppedFillsTheCluster) {
  add_nodes("", {0, 2, 2, 2, 2});
  map_.shards = {{.id = ShardId(0), .replicas = {NodeId(0), NodeId(1), NodeId(2)}}};
  statuses_[0].is_low_on_space = true;
  statuses_[0].replicas = {{.group = {.shard = ShardId(0)}, .byte_count = kTerabyte}};
  EXPECT_GT(get_capacity().available_bytes, 0);
  statuses_[0].replicas[0].byte_count = 3 * kTerabyte;
  EXPECT_EQ(get_capacity().available_bytes, 0);
  map_.shards[0].replicas.emplace_back(3);
  EXPECT_GT(get_capacity().available_bytes, 0);
}

}  // namespace
}  // namespace reelfs::controller
