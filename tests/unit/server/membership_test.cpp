#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "admin/maintenance.h"
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class MembershipTest : public ClusterTest {
 protected:
  void start_loaded_cluster(size_t node_count) {
    simulation::ClusterOptions options = make_options(node_count);
    options.node.controller.dead_node_timeout = 10s;
    start_cluster(options);
    start_load(200ms);
    simulator_.run_for(5s);
  }
  Status request_state(NodeId node, NodeState state) {
    return simulator_.run_task(
        admin::set_node_state(cluster_->get_admin_connection(), node, state));
  }
  bool wait_until_removed(NodeId node) {
    return wait_for_status([&](const auto& /*status*/) {
      return request_state(node, NodeState::kRemoved).has_value();
    });
  }
};

TEST_F(MembershipTest, DeadNodesAreRebuiltOneAfterAnother) {
  start_loaded_cluster(5);
  // Node 4 leads the controller. Some shards have replicas on both nodes.
  for (const NodeId node : {NodeId(4), NodeId(0)}) {
    cluster_->get_host(node).cut_power();
    simulator_.run_for(2s);
    EXPECT_EQ(collect_status().health, admin::Health::kDegraded);
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    EXPECT_EQ(collect_status().map->nodes[node.value].state, NodeState::kDead);
  }
  EXPECT_TRUE(is_ok(request_state(NodeId(4), NodeState::kRemoved)));
  expect_intact_files();
}

TEST_F(MembershipTest, ARebuiltNodeThatReturnsDropsItsOldReplicasAndGetsNewOnes) {
  start_loaded_cluster(5);
  cluster_->get_host(NodeId(1)).kill_process();
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  cluster_->start_node(NodeId(1));
  EXPECT_TRUE(wait_for_status([](const admin::ClusterStatus& status) {
    const auto& node = status.nodes[1];
    return status.health == admin::Health::kHealthy && node && node->replicas.size() >= 4 &&
           std::ranges::all_of(node->replicas, [&](const controller::ReplicaStatus& replica) {
             return std::ranges::count(status.map->find_shard(replica.group.shard)->replicas,
                                       NodeId(1)) == 1;
           });
  })) << admin::format_status_text(collect_status());
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

TEST_F(MembershipTest, GrowsFromThreeToEightNodesUnderLoad) {
  start_loaded_cluster(3);
  while (cluster_->get_node_count() < 8) ASSERT_TRUE(is_ok(cluster_->add_node()));
  EXPECT_TRUE(wait_for_status([](const admin::ClusterStatus& status) {
    return status.health == admin::Health::kHealthy && status.map->shards.size() == 16 &&
           std::ranges::all_of(status.nodes, [](const auto& node) {
             return node && node->disk_usage.chunk_count > 0 &&
                    std::ranges::count(node->replicas, true,
                                       &controller::ReplicaStatus::is_serving) > 0;
           });
  })) << admin::format_status_text(collect_status());
  simulator_.run_for(20s);
  EXPECT_LT(longest_stall_, 1s);
  expect_intact_files();
  const auto is_on_new_shard = [&](const auto& file) {
    return get_home_shard(run_client(client::resolve_path(*session_, {}, file.first))->inode) >=
           ShardId(6);
  };
  EXPECT_TRUE(std::ranges::any_of(published_files_, is_on_new_shard));
}

// Keeps the shards of `directories` busy, and creates nothing on other shards.
Task<> look_up_names_forever(client::Client& client, std::vector<InodeId> directories,
                             Duration pause = {}) {
  client::Route route;
  for (uint64_t round = 0;; ++round) {
    for (const InodeId directory : directories) {
      static_cast<void>(
          co_await client.call(route, LookupRequest{.entry = {directory, std::to_string(round)}}));
    }
    if (pause > Duration()) co_await sleep_for(pause);
  }
}

TEST_F(MembershipTest, SlowNodeLeadsNoShard) {
  simulation::ClusterOptions options = make_options(6);
  options.node.controller.latency_interval = 1s;
  start_cluster(options);
  std::map<ShardId, InodeId> directories;
  for (int index = 0; directories.size() < collect_status().map->shards.size(); ++index) {
    const InodeId directory =
        run_client(client::create_directories(*session_, {}, fmt::format("/{}", index))).value();
    directories[get_home_shard(directory)] = directory;
  }
  const simulation::SimulatedClient reader = cluster_->start_client({.direct_routing_rate = 0});
  SimulatedLoop& loop = reader.process.get_main_loop();
  ASSERT_TRUE(is_ok(simulator_.run_task(loop, reader.client.discover_nodes())));
  cluster_->get_host(NodeId(2)).get_packet_queue().set_costs({.packet = 1ms});
  for (const auto& [shard, directory] : directories) {
    start_on_loop(loop, look_up_names_forever(reader.client, {directory}, 5ms));
  }
  // Less than the detection and a whole leadership_return_delay.
  simulator_.run_for(8s);
  const admin::ClusterStatus status = collect_status();
  for (size_t node = 0; node < 6; ++node) {
    EXPECT_EQ(
        std::ranges::any_of(status.nodes[node]->replicas, &controller::ReplicaStatus::is_serving),
        node != 2)
        << node;
  }

  // The next leader of the controller shard knows the slow node too.
  const NodeId controller_node = status.map->controller.replicas.front();
  cluster_->get_host(NodeId(2)).get_packet_queue().set_costs({});
  cluster_->get_host(controller_node).kill_process();
  simulator_.run_for(1s);
  cluster_->start_node(controller_node);
  simulator_.run_for(8s);
  const admin::ClusterStatus later_status = collect_status();
  for (const ShardInfo& shard : later_status.map->shards) {
    EXPECT_NE(shard.replicas.front(), NodeId(2));
  }
}

TEST_F(MembershipTest, GrowthSpreadsAnExistingWorkingSetOnceAndClientsFollowIt) {
  simulation::ClusterOptions options = make_options(3);
  options.specification.shards_per_node = 4;
  options.node.controller.load_interval = 1s;
  options.node.controller.busy_node_request_rate = 10;
  options.node.controller.overloaded_node_request_rate = 10;
  start_cluster(options);
  std::map<ShardId, InodeId> directories;
  for (int index = 0; directories.size() < 12; ++index) {
    const InodeId directory =
        run_client(client::create_directories(*session_, {}, fmt::format("/{}", index))).value();
    directories[get_home_shard(directory)] = directory;
  }
  const auto inodes = std::views::values(directories);
  const simulation::SimulatedClient reader = cluster_->start_client({.direct_routing_rate = 1});
  ASSERT_TRUE(
      is_ok(simulator_.run_task(reader.process.get_main_loop(), reader.client.discover_nodes())));
  start_on_loop(reader.process.get_main_loop(),
                look_up_names_forever(reader.client, {inodes.begin(), inodes.end()}));
  simulator_.run_for(5s);
  while (cluster_->get_node_count() < 6) ASSERT_TRUE(is_ok(cluster_->add_node()));
  simulator_.run_for(40s);

  const admin::ClusterStatus before = collect_status();
  simulator_.run_for(5s);
  const admin::ClusterStatus after = collect_status();
  for (const auto counter :
       {&controller::NodeStatus::request_count, &controller::NodeStatus::shard_request_count}) {
    std::vector<uint64_t> counts;
    for (size_t node = 0; node < 6; ++node) {
      counts.push_back(*after.nodes[node].*counter - *before.nodes[node].*counter);
    }
    EXPECT_GT(std::ranges::min(counts) * 7 / 2, std::ranges::max(counts))
        << testing::PrintToString(counts);
  }

  // The next leader of the controller shard has the rates, and so finds nothing to move.
  const NodeId controller_node = after.map->controller.replicas.front();
  cluster_->get_host(controller_node).kill_process();
  simulator_.run_for(2s);
  cluster_->start_node(controller_node);
  simulator_.run_for(30s);
  EXPECT_EQ(collect_status().map->version, before.map->version);
}

TEST_F(MembershipTest, EveryFoundingNodeIsReplacedUnderLoad) {
  start_loaded_cluster(3);
  EXPECT_TRUE(
      has_error(request_state(NodeId(0), NodeState::kDraining), ErrorCode::kInvalidArgument));
  for (const NodeId node : {NodeId(0), NodeId(1), NodeId(2)}) {
    ASSERT_TRUE(is_ok(cluster_->add_node()));
    ASSERT_TRUE(is_ok(request_state(node, NodeState::kDraining)));
    ASSERT_TRUE(wait_until_removed(node)) << admin::format_status_text(collect_status());
  }
  simulator_.run_for(130s);
  for (const NodeId node : {NodeId(0), NodeId(1), NodeId(2)}) {
    EXPECT_THAT(cluster_->get_host(node).get_latest_process().get_exit_message(),
                testing::HasSubstr("removed"));
  }
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_LT(longest_stall_, 1s);
  expect_intact_files();
}

TEST_F(MembershipTest, GrowthFinishesThroughCrashesAndPartitions) {
  start_loaded_cluster(3);
  while (cluster_->get_node_count() < 6) ASSERT_TRUE(is_ok(cluster_->add_node()));
  Random& random = simulator_.get_random();
  for (int fault = 0; fault < 20; ++fault) {
    const NodeId node(random.generate_between(0, 5));
    simulator_.get_network().isolate_host(
        cluster_->get_host(NodeId(random.generate_between(0, 5))));
    cluster_->get_host(node).kill_process();
    simulator_.run_for(random.generate_between(1, 1500) * 1ms);
    simulator_.get_network().heal_partitions();
    cluster_->start_node(node);
    simulator_.run_for(random.generate_between(1, 1500) * 1ms);
  }
  simulator_.run_for(15s);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_EQ(collect_status().map->shards.size(), 12);
  expect_intact_files();
}

TEST_F(MembershipTest, ADrainFinishesThroughCrashes) {
  start_loaded_cluster(5);
  ASSERT_TRUE(is_ok(request_state(NodeId(2), NodeState::kDraining)));
  for (const NodeId node : {NodeId(4), NodeId(2), NodeId(0), NodeId(1), NodeId(3)}) {
    simulator_.run_for(700ms);
    cluster_->get_host(node).kill_process();
    simulator_.run_for(600ms);
    cluster_->start_node(node);
  }
  ASSERT_TRUE(wait_until_removed(NodeId(2)));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

// The first check is expected to fail: a draining node is never declared dead.
TEST_F(MembershipTest, FailedDrainingNodeIsDeclaredDead) {
  start_loaded_cluster(5);
  ASSERT_TRUE(is_ok(request_state(NodeId(2), NodeState::kDraining)));
  cluster_->get_host(NodeId(2)).cut_power();
  simulator_.run_for(20s);
  EXPECT_EQ(collect_status().map->nodes[2].state, NodeState::kDead);
  ASSERT_TRUE(wait_until_removed(NodeId(2)));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

TEST_F(MembershipTest, DrainContinuesWhenADeadNodeReturns) {
  start_loaded_cluster(5);
  ASSERT_TRUE(is_ok(request_state(NodeId(2), NodeState::kDraining)));
  cluster_->get_host(NodeId(2)).cut_power();
  simulator_.run_for(20s);
  ASSERT_EQ(collect_status().map->nodes[2].state, NodeState::kDead);
  cluster_->start_node(NodeId(2));
  simulator_.run_for(10s);
  EXPECT_EQ(collect_status().map->nodes[2].state, NodeState::kDraining);
  ASSERT_TRUE(wait_until_removed(NodeId(2)));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  expect_intact_files();
}

}  // namespace
}  // namespace reelfs::server
