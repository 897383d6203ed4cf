// Nodes that give up their leaderships and mounts, because they pause often or are stopping.
#include <list>

#include "simulation/scenarios/lease_fixture.h"

namespace reelfs::simulation {
namespace {

// The nodes in turn are the gateway, the leader of the registry and the leader of the directory.
class NodeDemotionTest : public PathLeaseTest {
 protected:
  void pause_nodes_repeatedly(const std::vector<NodeId>& nodes) {
    for (int round = 0; round < 10; ++round) {
      for (const bool is_paused : {true, false}) {
        for (const NodeId node : nodes)
          cluster_.get_host(node).get_process()->set_paused(is_paused);
        simulator_.run_for(is_paused ? 200ms : 800ms);
      }
      EXPECT_TRUE(is_ok(reader_.run_task(walk_into_shot())));
    }
  }
  std::vector<NodeId> list_nodes() {
    std::vector<NodeId> nodes;
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next())
      nodes.push_back(node);
    return nodes;
  }
  ptrdiff_t count_leaderships(NodeId node) {
    return std::ranges::count_if(cluster_.get_node(node).get_statistics().replicas,
                                 &controller::ReplicaStatus::is_serving);
  }
};

TEST_F(NodeDemotionTest, PausingNodeLosesLeadershipsAndMountsUntilItRecovers) {
  for (const NodeId node : list_nodes()) {
    pause_nodes_repeatedly({node});
    EXPECT_TRUE(cluster_.get_node(node).get_statistics().health.is_demoted);
    EXPECT_EQ(count_leaderships(node), 0);
    simulator_.run_for(50s);
    EXPECT_GT(count_leaderships(node), 0);
  }
  EXPECT_GT(get_coverage("client.avoided_node"), 0);
}

TEST_F(NodeDemotionTest, ReadsDoNotWaitForADemotedFollower) {
  const NodeId node = list_nodes().back();
  std::vector<InodeId> directories;
  while (directories.size() < 20)
    directories.push_back(client_.create_directory(directory_, std::to_string(directories.size())));
  pause_nodes_repeatedly({node});
  SimulatedProcess& process = *cluster_.get_host(node).get_process();
  for (int round = 0; round < 5; ++round) {
    for (const InodeId directory : directories) {
      process.set_paused(round > 0);
      const Duration start = simulator_.get_time();
      EXPECT_TRUE(is_ok(client_.run_task(session_.check_access({}, directory, {}))));
      EXPECT_LT(simulator_.get_time() - start, 20ms);
      process.set_paused(false);
      simulator_.run_for(60ms);
    }
  }
}

TEST_F(NodeDemotionTest, PausesOfAllNodesDemoteNone) {
  pause_nodes_repeatedly(list_nodes());
  EXPECT_EQ(get_coverage("server.node_demoted"), 0);
}

TEST_F(NodeDemotionTest, PartlyConnectedNodeIsDemotedUntilItsLinksWork) {
  const auto get_host = [&](int index) { return &cluster_.get_host(NodeId(index)); };
  // Each node is probably the gateway of one.
  std::list<TestClient> clients;
  while (clients.size() < 20) clients.emplace_back(cluster_);
  simulator_.get_network().partition_hosts({get_host(1)}, {get_host(0), get_host(2), get_host(4)});
  for (int index = 0; index < 100; ++index) {
    std::next(clients.begin(), index % 20)->create_directory(directory_, std::to_string(index));
    simulator_.run_for(100ms);
  }
  for (const NodeId node : list_nodes())
    EXPECT_EQ(cluster_.get_node(node).get_statistics().health.is_demoted, node == NodeId(1));
  EXPECT_EQ(cluster_.get_node(NodeId(1)).get_statistics().health.cause,
            controller::DemotionCause::kPartialConnection);
  simulator_.get_network().heal_partitions();
  simulator_.run_for(50s);
  EXPECT_GT(count_leaderships(NodeId(1)), 0);
}

TEST_F(NodeDemotionTest, NodeGetsNoLeadershipAfterItsThirdCrashInAMinute) {
  const NodeId node = list_nodes().back();
  for (int crash_count = 1; crash_count <= 3; ++crash_count) {
    cluster_.get_host(node).kill_process();
    simulator_.run_for(3s);
    cluster_.start_node(node);
    simulator_.run_for(12s);
    EXPECT_EQ(count_leaderships(node) == 0, crash_count == 3) << crash_count;
  }
  simulator_.run_for(60s);
  EXPECT_GT(count_leaderships(node), 0);
}

class LeaseReleaseTest : public PathLeaseTest,
                         public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(LeaseReleaseTest, MoveAfterAShutdownIsSeenAndWaitsOnlyForAnIsolatedHolder) {
  const auto [is_holder_isolated, node_index] = GetParam();
  const NodeId node(node_index);
  if (is_holder_isolated) simulator_.get_network().isolate_host(reader_.get_process().get_host());
  cluster_.shut_down_node(node);
  const Duration start = simulator_.get_time();
  ASSERT_TRUE(is_ok(
      client_.run_task(session_.rename_entry({}, {directory_, "shot"}, {directory_, "moved"}))));
  EXPECT_LT(simulator_.get_time() - start, is_holder_isolated ? 2000ms : 100ms);
  simulator_.get_network().heal_partitions();
  EXPECT_TRUE(has_error(reader_.run_task(walk_into_shot()), ErrorCode::kNotFound));
}

INSTANTIATE_TEST_SUITE_P(, LeaseReleaseTest,
                         testing::Combine(testing::Bool(), testing::Range(0, 5)));

}  // namespace
}  // namespace reelfs::simulation
