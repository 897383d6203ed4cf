#include <gmock/gmock.h>

#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class VoterCountTest : public ClusterTest {
 protected:
  bool wait_for_voter_count(size_t expected_count) {
    return wait_for_status([&](const admin::ClusterStatus& status) {
      return status.health == admin::Health::kHealthy &&
             std::ranges::all_of(status.shards, [&](const admin::ShardHealth& shard) {
               return shard.voters.size() == expected_count;
             });
    });
  }
};

TEST_F(VoterCountTest, AnExtendedClusterGrowsToFiveVotersAndSurvivesTwoFailures) {
  start_cluster(make_options(4));
  ASSERT_EQ(collect_status().shards.front().voters.size(), 3);
  start_load();
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(is_ok(cluster_->add_node()));
  ASSERT_TRUE(wait_for_voter_count(5));
  EXPECT_LT(longest_stall_, 250ms);

  const std::vector<NodeId> root_voters = collect_status().map->shards.front().replicas;
  for (const size_t index : {0, 1}) cluster_->get_host(root_voters[index]).cut_power();
  simulator_.run_for(20s);
  for (const size_t index : {0, 1}) cluster_->start_node(root_voters[index]);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
  EXPECT_LT(longest_stall_, 2s);
}

TEST_F(VoterCountTest, FourRemainingNodesHaveThreeVotersUntilTheFifthReturns) {
  simulation::ClusterOptions options = make_options(5);
  options.node.controller.dead_node_timeout = 10s;
  start_cluster(options);
  start_load();
  cluster_->get_host(NodeId(2)).cut_power();
  ASSERT_TRUE(wait_for_voter_count(3));
  cluster_->start_node(NodeId(2));
  ASSERT_TRUE(wait_for_voter_count(5));
  expect_intact_files();
  EXPECT_LT(longest_stall_, 2s);
}

TEST_F(VoterCountTest, ANodeThatDoesNotReturnFromAPowerCutIsReplaced) {
  constexpr uint32_t kNodeCount = 6;
  simulation::ClusterOptions options = make_options(kNodeCount);
  options.node.controller.dead_node_timeout = 10s;
  start_cluster(options);
  start_load();
  simulator_.run_for(2s);
  for (NodeId node; node.value < kNodeCount; node = node.get_next())
    cluster_->get_host(node).cut_power();
  for (NodeId node(1); node.value < kNodeCount; node = node.get_next()) cluster_->start_node(node);
  ASSERT_TRUE(wait_for_voter_count(5));
  expect_intact_files();
  EXPECT_LT(longest_stall_, 40s);
}

TEST_F(VoterCountTest, ShardsWithoutAQuorumDoNotBlockNewDirectories) {
  start_cluster(make_options(8));
  // The root's shard keeps the voters 0, 1, 2 and 3.
  for (const uint32_t node : {4, 5, 6}) cluster_->get_host(NodeId(node)).cut_power();
  simulator_.run_for(2s);
  ASSERT_EQ(collect_status().health, admin::Health::kUnavailable);
  for (int index = 0; index < 60; ++index) {
    const Duration start_time = simulator_.get_time();
    ASSERT_TRUE(is_ok(run_client(session_->create_entry(
        {.entry = {kRootInode, std::to_string(index)}, .type = FileType::kDirectory}))));
    ASSERT_LT(simulator_.get_time() - start_time, 1s);
  }
}

TEST_F(VoterCountTest, ANewShardThatLosesAFoundingDiskIsReplaced) {
  start_cluster(make_options(3));
  simulator_.run_for(5s);
  const NodeId new_node = cluster_->add_node().value();
  const auto count_hits = [&](const std::string& name) {
    return simulator_.get_hooks().get_coverage_count(name);
  };
  ASSERT_TRUE(simulator_.run_until([&] { return count_hits("controller.add_shard") > 0; }, 1min));
  // The new map is committed, and no node has it. After the restart, every founder is needed.
  simulator_.get_hooks().arm_crash_point("controller.map_committed");
  ASSERT_TRUE(
      simulator_.run_until([&] { return count_hits("controller.map_committed") > 0; }, 1min));
  for (NodeId node; node <= new_node; node = node.get_next())
    cluster_->get_host(node).kill_process();
  cluster_->get_host(new_node).get_data_disk().wipe_content();
  for (NodeId node; node <= new_node; node = node.get_next()) cluster_->start_node(node);
  start_load();
  EXPECT_TRUE(wait_for_status([](const admin::ClusterStatus& status) {
    return status.health == admin::Health::kHealthy &&
           std::ranges::count(status.map->shards, true, &ShardInfo::accepts_directories) == 8;
  })) << admin::format_status_text(collect_status());
  EXPECT_GT(count_hits("controller.abandon_shard"), 0);
  expect_intact_files();
}

}  // namespace
}  // namespace reelfs::server
