#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/inspection.h"
#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StatusTest : public ClusterTest {
 protected:
  StatusTest() {
    start_cluster(make_options(3));
    EXPECT_TRUE(is_ok(run_client(publish_file("/shot/frame", kChunkedFileSize))));
    simulator_.run_for(2s);
  }

  void lose_majority() {
    cluster_->get_host(NodeId(1)).cut_power();
    cluster_->get_host(NodeId(2)).cut_power();
    simulator_.run_for(5s);
  }
};

TEST_F(StatusTest, LeadsWithHealth) {
  const ClusterStatus status = collect_status();
  EXPECT_THAT(format_status_text(status), testing::StartsWith("health: healthy\n"));
  const auto json = nlohmann::json::parse(format_status_json(status));
  EXPECT_EQ(json["health"], "healthy");
  EXPECT_EQ(json["shards"].size(), 6);
  EXPECT_EQ(json["nodes"][0]["leader_count"], 2);
  uint64_t request_count = 0;
  for (const auto& node : status.nodes) request_count += node->request_count;
  EXPECT_GE(request_count, 4);
}

TEST_F(StatusTest, NamesAStoppedNodeAndWhatItHeld) {
  EXPECT_TRUE(is_ok(check_safe_to_stop(collect_status(), NodeId(0))));
  cluster_->get_host(NodeId(1)).kill_process();
  simulator_.run_for(2s);
  const ClusterStatus status = collect_status();
  EXPECT_EQ(status.health, Health::kDegraded);
  ASSERT_EQ(status.problems.size(), 1) << format_status_text(status);
  EXPECT_THAT(status.problems[0].cause, HasSubstr("node 1 (node1:7000) does not answer"));
  EXPECT_EQ(status.problems[0].shards.size(), 7);
  EXPECT_EQ(status.problems[0].chunk_groups.size(), 6);
  EXPECT_FALSE(check_safe_to_stop(status, NodeId(0)).has_value());
  EXPECT_TRUE(is_ok(check_safe_to_stop(status, NodeId(1))));
}

TEST_F(StatusTest, TwoNodesThatAreEachSafeToStopAreRefusedTogether) {
  const ClusterStatus status = collect_status();
  for (const NodeId node : {NodeId(0), NodeId(2)})
    EXPECT_TRUE(is_ok(check_safe_to_stop(status, node)));
  const Status result = check_safe_to_stop(status, std::set{NodeId(0), NodeId(2)});
  ASSERT_FALSE(result.has_value());
  EXPECT_THAT(result.error().message, HasSubstr("node 0 and node 2, 7 shards and 6 chunk groups"));
}

TEST_F(StatusTest, NamesAStalledDisk) {
  cluster_->get_host(NodeId(2)).set_disk_stalled(true);
  start_load();
  simulator_.run_for(10s);
  EXPECT_THAT(format_status_text(collect_status()),
              HasSubstr("the disk of node 2 (node2:7000) is stalled"));
}

TEST_F(StatusTest, IsDegradedWhileAReplacedDiskIsStillAVoter) {
  ClusterStatus status = collect_status();
  raft::GroupStatus& leader = status.nodes[0]->replicas[0].group;
  ASSERT_EQ(leader.role, raft::Role::kLeader);
  leader.configuration.voters.push_back({.node = NodeId(2)});
  status = evaluate_status(status.map, status.nodes, {});
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_THAT(format_status_text(status), HasSubstr("node 2 (node2:7000) is catching up"));
}

TEST_F(StatusTest, NamesAPartlyConnectedNode) {
  for (const NodeId node : {NodeId(0), NodeId(2)}) {
    simulator_.get_network().partition_hosts({&cluster_->get_host(NodeId(1))},
                                             {&cluster_->get_host(node)});
  }
  simulator_.run_for(5s);
  EXPECT_THAT(format_status_text(collect_status()),
              HasSubstr("node 1 (node1:7000) has no working connection with node 0 and node 2"));
}

TEST_F(StatusTest, NamesTheHungVoterForWhichAnElectionWaits) {
  ClusterStatus status = collect_status();
  for (auto& node : status.nodes) {
    for (auto& replica : node->replicas) replica.is_serving = replica.group.is_verified = false;
  }
  status.nodes[2]->disk_report.condition = DiskCondition::kStalled;
  status = evaluate_status(status.map, status.nodes, {});
  EXPECT_THAT(status.shards[0].awaited_nodes, ElementsAre(NodeId(2)));
}

TEST_F(StatusTest, OffersRecoveryIfATransitionHasLostItsOldVoters) {
  ClusterStatus status = collect_status();
  for (auto& node : status.nodes) {
    for (auto& replica : node->replicas) {
      raft::Configuration& configuration = replica.group.configuration;
      configuration.incoming_voters = {configuration.voters[1], configuration.voters[2]};
      replica.is_serving = false;
    }
  }
  status.nodes[0] = make_error(ErrorCode::kUnavailable);
  status = evaluate_status(status.map, status.nodes, {});
  EXPECT_TRUE(is_ok(plan_recovery(status, {NodeId(0)})));
}

TEST_F(StatusTest, DoesNotSuggestRecoveryDuringAnElection) {
  ClusterStatus status = collect_status();
  status.nodes[1] = make_error(ErrorCode::kUnavailable);
  status = evaluate_status(status.map, status.nodes, {});
  EXPECT_THAT(format_status_text(status), HasSubstr("shards have no leader yet"));
  EXPECT_FALSE(plan_recovery(status, {NodeId(1)}).has_value());
}

TEST_F(StatusTest, NamesADiskWithoutSpaceForFileData) {
  ClusterStatus status = collect_status();
  status.nodes[2]->disk_usage.available_bytes = 0;
  status = evaluate_status(status.map, status.nodes, {});
  EXPECT_EQ(status.health, Health::kDegraded);
  EXPECT_THAT(format_status_text(status), HasSubstr("node 2 (node2:7000) is full"));
}

TEST_F(StatusTest, SaysForWhomARebootedMajorityWaits) {
  lose_majority();
  cluster_->start_node(NodeId(1));
  cluster_->get_host(NodeId(0)).cut_power();
  cluster_->start_node(NodeId(0));
  simulator_.run_for(5s);
  const ClusterStatus status = collect_status();
  EXPECT_EQ(status.health, Health::kUnavailable);
  EXPECT_THAT(status.shards[0].awaited_nodes, ElementsAre(NodeId(2)));
  EXPECT_THAT(status.problems[0].cause, HasSubstr("waiting for node 2"));
  EXPECT_THAT(status.problems[0].remedy, HasSubstr("reelfs recover"));
  cluster_->start_node(NodeId(2));
  EXPECT_TRUE(is_ok(cluster_->wait_until_healthy()));
}

TEST_F(StatusTest, RecoveryRestartsShardsFromTheLastReplica) {
  const std::vector<NodeId> lost_nodes = {NodeId(1), NodeId(2)};
  EXPECT_FALSE(plan_recovery(collect_status(), lost_nodes).has_value());
  lose_majority();
  EXPECT_FALSE(plan_recovery(collect_status(), {NodeId(1)}).has_value());
  for (const NodeId node : lost_nodes) {
    cluster_->get_host(node).get_data_disk().wipe_content();
    cluster_->start_node(node);
  }
  simulator_.run_for(5s);
  ASSERT_EQ(collect_status().health, Health::kUnavailable);
  const auto plans = plan_recovery(collect_status(), lost_nodes);
  ASSERT_TRUE(is_ok(plans)) << format_status_text(collect_status());
  EXPECT_EQ(plans->size(), 7);
  EXPECT_TRUE(plans->at(1).announcement.has_value());
  for (const RecoveryPlan& plan : *plans) {
    EXPECT_EQ(plan.survivor, NodeId(0));
    EXPECT_TRUE(is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
  }
  ASSERT_TRUE(is_ok(cluster_->finish_recovery()));
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  // The recovery has ended the session.
  replace_client();
  expect_intact_files();
}

TEST_F(StatusTest, ActivityIsPromptDuringAnOutage) {
  ClusterConnection& connection = cluster_->get_admin_connection();
  PathResolver paths(connection);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(is_ok(run_client(publish_file("/a/b/c/d/e/f/g/h/i/j/frame", 1))));
    simulator_.run_for(50ms);
  }
  ASSERT_FALSE(simulator_.run_task(collect_activity(connection, paths, 20)).directories.empty());
  simulator_.get_network().partition_hosts(
      {&cluster_->get_host(NodeId(0))},
      {&cluster_->get_host(NodeId(1)), &cluster_->get_host(NodeId(2))});
  simulator_.get_network().partition_hosts({&cluster_->get_host(NodeId(1))},
                                           {&cluster_->get_host(NodeId(2))});
  simulator_.run_for(1s);
  const Duration start_time = simulator_.get_time();
  const ClusterActivity activity = simulator_.run_task(collect_activity(connection, paths, 20));
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 2000);
  EXPECT_THAT(format_activity_json(activity), HasSubstr("/a/b/c/d/e/f/g/h/i/j"));
}

using OutageStatusTest = ClusterTest;

TEST_F(OutageStatusTest, AsksForOneRestartedNodeAndShowsNoCapacity) {
  start_cluster(make_options(5));
  for (const uint32_t node : {2, 3, 4}) cluster_->get_host(NodeId(node)).kill_process();
  simulator_.run_for(5s);
  const std::string text = format_status_text(collect_status());
  EXPECT_THAT(text, HasSubstr("waiting for any 1 of node 2 and node 3 and node 4, or 2 if their "
                              "machines have rebooted"));
  EXPECT_THAT(text, testing::ContainsRegex("capacity: +unknown"));
  EXPECT_THAT(text, HasSubstr("no spare copy"));
  cluster_->start_node(NodeId(2));
  simulator_.run_for(10s);
  EXPECT_THAT(format_status_text(collect_status()), testing::Not(HasSubstr("no leader")));
}

class FiveVoterStatusTest : public ClusterTest {
 protected:
  FiveVoterStatusTest() {
    start_cluster(make_options(5));
    EXPECT_TRUE(is_ok(run_client(publish_file("/shot/frame", kChunkedFileSize))));
    for (NodeId node; node.value < 5; node = node.get_next()) cluster_->get_host(node).cut_power();
    for (NodeId node; node.value < 3; node = node.get_next()) cluster_->start_node(node);
    simulator_.run_for(2s);
  }
};

TEST_F(FiveVoterStatusTest, SaysThatEitherAbsentNodeEndsTheWait) {
  simulator_.run_for(1min);
  EXPECT_THAT(format_status_text(collect_status()),
              HasSubstr("shards have no leader, waiting for any 1 of node 3 and node 4"));
  cluster_->start_node(NodeId(4));
  EXPECT_TRUE(wait_for_status(
      [](const ClusterStatus& status) { return status.health == Health::kDegraded; }, 40s));
}

TEST_F(FiveVoterStatusTest, RefusesRecoveryWhileFourVotersWaitForTheirTimeout) {
  cluster_->start_node(NodeId(3));
  simulator_.run_for(2s);
  const ClusterStatus status = collect_status();
  EXPECT_EQ(status.health, Health::kUnavailable);
  EXPECT_THAT(format_status_text(status), HasSubstr("takes 30 s"));
  EXPECT_THAT(format_status_text(status), testing::Not(HasSubstr("reelfs recover")));
  EXPECT_FALSE(plan_recovery(status, {NodeId(4)}).has_value());
}

}  // namespace
}  // namespace reelfs::admin
