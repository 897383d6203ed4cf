#include "controller/former_replica_sets.h"

#include <gmock/gmock.h>

#include "controller/map_epoch.h"

namespace reelfs::controller {
namespace {

// Five nodes, of which the first three have the controller and the only shard.
class FormerReplicaSetsTest : public testing::Test {
 protected:
  FormerReplicaSetsTest() {
    map_.feature_version = kFeatureVersion5;
    map_.nodes.resize(statuses_.size());
    map_.controller = {kControllerShard, first_replicas_};
    map_.shards = {{ShardId(0), first_replicas_}};
  }

  void change_map(const std::function<void(ClusterMap&)>& change = [](ClusterMap&) {}) {
    const ClusterMap previous = map_;
    change(map_);
    map_.version = map_.version.get_next();
    update_former_replica_sets(previous, map_, [&](NodeId node) { return &statuses_[node.value]; });
  }
  void replace_first_replica() {
    change_map([](ClusterMap& map) { map.shards[0].replicas[0] = NodeId(3); });
  }

  const std::vector<NodeId> first_replicas_{NodeId(0), NodeId(1), NodeId(2)};
  std::array<NodeStatus, 5> statuses_;
  ClusterMap map_;
};

TEST_F(FormerReplicaSetsTest, SetStaysUntilAMajorityHasReportedItsEndOrIsRemoved) {
  replace_first_replica();
  const FormerReplicaSet expected{map_.version, first_replicas_};
  for (const int node : {2, 3, 4}) statuses_[node].map_version = map_.version;
  change_map();
  EXPECT_THAT(map_.former_replica_sets, testing::ElementsAre(expected));
  change_map([](ClusterMap& map) { map.nodes[0].state = NodeState::kRemoved; });
  EXPECT_THAT(map_.former_replica_sets, testing::IsEmpty());
}

TEST_F(FormerReplicaSetsTest, AnotherOrderIsTheSameSet) {
  change_map([](ClusterMap& map) { std::ranges::reverse(map.shards[0].replicas); });
  EXPECT_THAT(map_.former_replica_sets, testing::IsEmpty());
}

TEST_F(FormerReplicaSetsTest, ForcedRecoveryDiscardsTheSets) {
  replace_first_replica();
  change_map([](ClusterMap& map) { ++map.recovery_nonce; });
  EXPECT_THAT(map_.former_replica_sets, testing::IsEmpty());
}

TEST_F(FormerReplicaSetsTest, ForcedRecoveryOfOnlyTheControllerDiscardsTheSets) {
  change_map([](ClusterMap& map) {
    map.controller.replicas.front() = NodeId(3);
    map.version = MapVersion(kMapVersionsPerEpoch);
  });
  EXPECT_THAT(map_.former_replica_sets, testing::IsEmpty());
}

TEST_F(FormerReplicaSetsTest, NothingIsRecordedBeforeFeatureVersion5) {
  map_.feature_version = kFeatureVersion4;
  replace_first_replica();
  EXPECT_THAT(map_.former_replica_sets, testing::IsEmpty());
}

}  // namespace
}  // namespace reelfs::controller
