#include <gmock/gmock.h>

#include <set>

#include "controller/map_update.h"
#include "unit/controller/map_fixtures.h"

namespace reelfs::controller {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

TEST(InitialMapTest, CopiesShareNoHostWhenRacksAreTooFew) {
  for (const size_t rack_count : {1, 2, 3}) {
    constexpr size_t kHostCount = 5;
    ClusterSpecification specification = make_specification(3 * kHostCount);
    for (size_t index = 0; index < specification.nodes.size(); ++index) {
      const size_t host = index % kHostCount;
      specification.nodes[index].failure_domain = fmt::format("{}/{}", host % rack_count, host);
    }
    const ClusterMap map = create_initial_map(specification).value();
    const auto check_copies = [&](const std::vector<NodeId>& nodes) {
      std::set<char> racks;
      std::set<char> hosts;
      for (const NodeId node : nodes) {
        racks.insert(map.nodes[node.value].failure_domain.front());
        hosts.insert(map.nodes[node.value].failure_domain.back());
      }
      EXPECT_EQ(racks.size(), rack_count);
      EXPECT_EQ(hosts.size(), nodes.size());
    };
    for (const ShardInfo& shard : map.shards) check_copies(shard.replicas);
    for (const ChunkGroupInfo& group : map.chunk_groups) check_copies(group.members);
  }
}

TEST(InitialMapTest, EveryNodeLeadsEquallyManyShardsOnEachLane) {
  for (const size_t node_count : {1, 3, 4, 5, 6, 8, 48, 1000}) {
    for (const uint16_t lane_count : {1, 4, 8}) {
      if (node_count == 1000 && lane_count != 8) continue;
      ClusterSpecification specification = make_specification(node_count);
      specification.replica_count = node_count == 1 ? 1 : 3;
      specification.metadata_lane_count = lane_count;
      const ClusterMap map = create_initial_map(specification).value();
      std::vector<int> leader_counts(node_count * lane_count);
      for (const ShardInfo& shard : map.shards)
        ++leader_counts[shard.replicas.front().value * lane_count + map.get_lane(shard.id).value];
      EXPECT_THAT(leader_counts, Each(8 / lane_count)) << node_count << " nodes";
      const NodeCounts counts(map);
      const int expected_count = 8 * map.replica_count;
      EXPECT_THAT(counts.replicas, Each(node_count < 5 ? expected_count : 40));
      EXPECT_THAT(counts.chunk_groups, Each(AllOf(Ge(expected_count - 1), Le(expected_count + 1))));
      EXPECT_EQ(map.session_shard_count,
                std::min<size_t>(8 * node_count, std::clamp<size_t>(node_count, 16, 64)));
    }
  }
}

TEST(InitialMapTest, CopiesAreInDifferentRacksAndShardsUseFewCopysets) {
  for (const uint16_t replica_count : {3, 5}) {
    ClusterSpecification specification = make_specification(48, 8);
    specification.replica_count = replica_count;
    const ClusterMap map = create_initial_map(specification).value();
    std::set<std::vector<NodeId>> copysets;
    for (const ShardInfo& shard : map.shards) {
      EXPECT_EQ(count_domains(map, shard.replicas), 5);
      copysets.insert(shard.replicas);
    }
    EXPECT_EQ(copysets.size(), 48);
    EXPECT_THAT(NodeCounts(map).replicas, Each(40));
    std::set<NodeId> repair_peers;
    for (const ChunkGroupInfo& group : map.chunk_groups) {
      if (group.is_encoded()) continue;
      EXPECT_EQ(count_domains(map, group.members), replica_count);
      if (std::ranges::count(group.members, NodeId(0)) > 0)
        repair_peers.insert(group.members.begin(), group.members.end());
    }
    EXPECT_GE(repair_peers.size(), 20);
  }
}

TEST(InitialMapTest, TwoRacksAreBothUsedByEveryShard) {
  const ClusterMap map = create_initial_map(make_specification(7, 5)).value();
  for (const ShardInfo& shard : map.shards) EXPECT_EQ(count_domains(map, shard.replicas), 2);
}

TEST(InitialMapTest, DependsOnlyOnTheSpecification) {
  ClusterSpecification specification = make_specification(5);
  const ClusterMap map = create_initial_map(specification).value();
  EXPECT_TRUE(map == create_initial_map(specification).value());
  EXPECT_NE(map.name_hash_key, map.token_key);
  specification.secret = {2};
  EXPECT_NE(map.cluster_id, create_initial_map(specification)->cluster_id);
}

TEST(InitialMapTest, NamesTheInvalidField) {
  const auto describe_failure = [](auto change) {
    ClusterSpecification specification = make_specification(4);
    change(specification);
    return create_initial_map(specification).error().message;
  };
  EXPECT_THAT(describe_failure([](auto& input) { input.replica_count = 5; }),
              HasSubstr("replica_count is 5"));
  EXPECT_THAT(describe_failure([](auto& input) { input.replica_count = 2; }),
              HasSubstr("replica_count is 2"));
  EXPECT_THAT(describe_failure([](auto& input) { input.data_lane_count = 0; }),
              HasSubstr("data_lane_count is 0"));
  EXPECT_THAT(describe_failure([](auto& input) { input.secret = {}; }), HasSubstr("secret"));
  EXPECT_THAT(describe_failure([](auto& input) { input.nodes[1] = input.nodes[0]; }),
              HasSubstr("node0:7000"));
  EXPECT_THAT(describe_failure([](auto& input) { input.nodes[1].address = "host"; }),
              HasSubstr("host:port"));
}

TEST(MapUpdateTest, CarriesOnlyTheChangesAndFitsOnlyItsBase) {
  const ClusterMap base = create_initial_map(make_specification(10)).value();
  ClusterMap map = base;
  map.version = MapVersion(2);
  map.shards[7].accepts_directories = false;
  map.nodes.push_back({NodeId(10), "node10:7000"});
  const MapUpdate update = make_map_update(base, map);
  EXPECT_EQ(update.changes.shards.size() + update.changes.nodes.size() +
                update.changes.chunk_groups.size(),
            2);
  EXPECT_TRUE(apply_map_update(base, update).value() == map);

  ClusterMap other_base = base;
  other_base.shards[3].accepts_directories = false;
  EXPECT_FALSE(apply_map_update(other_base, update).has_value());
  EXPECT_TRUE(apply_map_update(other_base, make_map_update({}, map)).value() == map);
}

}  // namespace
}  // namespace reelfs::controller
