#include <gmock/gmock.h>

#include "simulation/scenarios/handover_fixture.h"
#include "support/cluster_test.h"

namespace reelfs {
namespace {

class PartialConnectivityTest : public ClusterTest {
 protected:
  static constexpr NodeId kFaultyNode{1};

  // Files are inline, so that only the metadata connections matter.
  Task<Status> publish_nested_files() {
    for (int index = 0; index < 40; ++index) {
      const std::string name = fmt::format("shot-{}", index);
      CO_RETURN_IF_ERROR(co_await publish_file(fmt::format("/{}/take/frame", name), 100));
    }
    co_return Status();
  }

  Task<Status> change_root_mode() {
    CO_RETURN_IF_ERROR(co_await session_->set_attributes({.inode = kRootInode, .mode = 0775}));
    co_return Status();
  }

  // The faulty node may not answer the administrator, so the other replicas name the leaders.
  void expect_service_without_faulty_leader() {
    Future<Status> result = start_on_loop(client_->process.get_main_loop(), publish_nested_files());
    ASSERT_TRUE(simulator_.run_task(wait_for_result(result)));
    for (int check = 0; check < 4; ++check) {
      simulator_.run_for(4s);
      for (const Result<controller::NodeStatus>& node : collect_status().nodes) {
        if (!node) continue;
        for (const controller::ReplicaStatus& replica : node->replicas)
          EXPECT_NE(replica.group.leader, kFaultyNode) << replica.group.shard.value;
      }
    }
  }

  static Task<bool> wait_for_result(Future<Status> result) {
    if (!co_await result.wait_for(20s)) co_return false;
    co_return (co_await result.get_value()).has_value();
  }
};

TEST_F(PartialConnectivityTest, LeaderThatAcceptsNoNewConnectionResigns) {
  start_cluster(make_options(5));
  // Closes the idle metadata connections. A client's periodic requests would keep some open.
  client_->process.get_host().kill_process();
  simulator_.run_for(5min);
  simulator_.get_network().block_new_connections(cluster_->get_host(kFaultyNode));
  replace_client();
  expect_service_without_faulty_leader();
}

TEST_F(PartialConnectivityTest, NodeThatReachesFewOthersBlocksNoTransaction) {
  start_cluster(make_options(9));
  const admin::ClusterStatus status = collect_status();
  const ShardInfo& shard = *std::ranges::find(
      status.map->shards, kFaultyNode, [](const ShardInfo& info) { return info.replicas.front(); });
  for (const NodeInfo& node : status.map->nodes) {
    if (std::ranges::count(std::span(shard.replicas).first(3), node.id) > 0) continue;
    simulator_.get_network().partition_hosts({&cluster_->get_host(node.id)},
                                             {&cluster_->get_host(kFaultyNode)});
  }
  expect_service_without_faulty_leader();
}

TEST_F(PartialConnectivityTest, LeadershipIsNotReturnedRepeatedlyToANodeThatCannotWin) {
  start_cluster(make_options(5));
  const auto get_host = [&](int index) { return &cluster_->get_host(NodeId(index)); };
  const auto count_returns = [&] {
    return simulator_.get_hooks().get_coverage_count("server.return_leadership");
  };
  // Only node 0 reaches a majority, so it leads every shard.
  simulator_.get_network().partition_hosts({get_host(1)}, {get_host(2), get_host(3), get_host(4)});
  simulator_.get_network().partition_hosts({get_host(2)}, {get_host(3), get_host(4)});
  simulator_.get_network().partition_hosts({get_host(3)}, {get_host(4)});
  simulator_.run_for(20s);
  const uint64_t return_count = count_returns();
  simulator_.run_for(30s);
  EXPECT_EQ(count_returns(), return_count);
  simulator_.get_network().heal_partitions();
  EXPECT_TRUE(simulator_.run_until([&] { return count_returns() > return_count; }, 1min));
}

TEST_F(PartialConnectivityTest, NodeWithoutAReplicaRelaysBetweenTwoGroups) {
  start_cluster(make_options(7));
  const std::vector<NodeId> replicas =
      collect_status().map->find_shard(get_home_shard(kRootInode))->replicas;
  SimulatedNetwork::Hosts majority;
  SimulatedNetwork::Hosts other_hosts;
  for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next()) {
    if (node == replicas.back()) continue;
    (std::ranges::count(replicas, node) > 0 ? majority : other_hosts)
        .push_back(&cluster_->get_host(node));
  }
  SimulatedHost* const client = &client_->process.get_host();
  SimulatedNetwork& network = simulator_.get_network();
  network.partition_hosts(majority, {client, other_hosts[0], &cluster_->get_host(replicas.back())});
  network.partition_hosts({client}, {other_hosts[1], &cluster_->get_host(replicas.back())});
  const Future<Status> result = start_on_loop(client_->process.get_main_loop(), change_root_mode());
  EXPECT_TRUE(simulator_.run_task(wait_for_result(result)));
}

class FirewalledNodeTest : public simulation::HandoverFixture {
 protected:
  static constexpr NodeId kNewNode{3};

  // No other node has a connection to the new one when its firewall starts.
  void add_firewalled_node() {
    start_with_files(make_disk_options(3, 0, 10s));
    ASSERT_TRUE(is_ok(cluster_->add_node()));
    simulator_.get_network().block_new_connections(get_host(kNewNode.value));
    simulator_.run_for(5s);
    ASSERT_GT(count_held_groups({kNewNode}), 0);
  }
  NodeId get_controller_leader() { return collect_status().shards.back().leader.value(); }
};

TEST_F(FirewalledNodeTest, IsDeadUntilItAcceptsConnections) {
  ASSERT_NO_FATAL_FAILURE(add_firewalled_node());
  simulator_.run_for(40s);
  ASSERT_EQ(count_held_groups({kNewNode}), 0);
  const NodeId leader = get_controller_leader();
  get_host(leader.value).kill_process();
  simulator_.run_for(30s);
  for (int index = 0; index < 10; ++index)
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/d{}/f", index), kChunkedFileSize))));
  EXPECT_EQ(collect_status().map->nodes[kNewNode.value].state, NodeState::kDead);
  // The killed node is the second. The new leader has not reactivated the first in between.
  EXPECT_EQ(get_coverage("controller.node_dead"), 2);
  cluster_->start_node(leader);
  simulator_.get_network().heal_partitions();
  simulator_.run_for(10s);
  EXPECT_EQ(collect_status().map->nodes[kNewNode.value].state, NodeState::kActive);
  expect_recovery();
}

TEST_F(FirewalledNodeTest, TwoOfFiveAreDead) {
  start_with_files(make_disk_options(3, 0, 10s));
  for (const uint32_t node : {3, 4}) {
    ASSERT_TRUE(is_ok(cluster_->add_node()));
    simulator_.get_network().block_new_connections(get_host(node));
  }
  simulator_.run_for(45s);
  ASSERT_EQ(get_coverage("controller.node_dead"), 2);
  get_host(0).kill_process();
  for (int index = 0; index < 10; ++index)
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/d{}/f", index), kChunkedFileSize))));
  cluster_->start_node(NodeId(0));
  simulator_.get_network().heal_partitions();
  expect_recovery();
}

TEST_F(FirewalledNodeTest, CanBeRemoved) {
  ASSERT_NO_FATAL_FAILURE(add_firewalled_node());
  const auto set_state = [&](NodeState state) {
    return simulator_.run_task(
        admin::set_node_state(cluster_->get_admin_connection(), kNewNode, state));
  };
  ASSERT_TRUE(is_ok(set_state(NodeState::kDraining)));
  simulator_.run_for(60s);
  ASSERT_TRUE(is_ok(set_state(NodeState::kRemoved)));
  expect_recovery();
}

TEST_F(FirewalledNodeTest, NodeThatOnlyTheControllerCannotReachStaysActive) {
  start_with_files(make_disk_options(5, 0, 10s));
  const uint32_t leader = get_controller_leader().value;
  simulator_.get_network().partition_hosts({&get_host(leader)}, {&get_host((leader + 1) % 5)});
  simulator_.run_for(60s);
  EXPECT_EQ(get_controller_leader().value, leader);
  EXPECT_EQ(get_coverage("controller.node_dead"), 0);
}

TEST_F(FirewalledNodeTest, IsDeadAlthoughOldConnectionsWork) {
  start_with_files(make_disk_options(5, 0, 10s));
  simulator_.run_for(10s);
  simulator_.get_network().block_new_connections(get_host((get_controller_leader().value + 1) % 5));
  simulator_.run_for(60s);
  EXPECT_EQ(get_coverage("controller.node_dead"), 1);
}

using PartlyConnectedGatewayTest = simulation::HandoverFixture;

// An NFS client cannot choose another gateway.
TEST_F(PartlyConnectedGatewayTest, ReadsAStripeOfUnreachableHolders) {
  ASSERT_NO_FATAL_FAILURE(start_with_stripes(make_disk_options(7, 1, 60min), 1));
  const InodeId inode = run_client(session_->lookup_entry({}, {kRootInode, "0"})).value().inode;
  const auto call_node = [&](uint32_t node, auto request) {
    return is_ok(
        run_client(session_->call_node(cluster_->get_address(NodeId(node)), request, 10s)));
  };
  simulator_.get_network().partition_hosts(
      {&get_host(6)}, {&get_host(2), &get_host(3), &get_host(4), &get_host(5)});
  simulator_.run_for(10s);
  const ReadRequest request{.inode = inode, .length = kChunkedFileSize};
  ASSERT_TRUE(call_node(0, request));
  ASSERT_TRUE(call_node(6, GetAttributesRequest{inode}));
  EXPECT_TRUE(call_node(6, request));
}

}  // namespace
}  // namespace reelfs
