// Nodes that return after a forced recovery has declared them lost, and repeated recoveries.
#include <gtest/gtest-spi.h>

#include "admin/maintenance.h"
#include "admin/recovery.h"
#include "admin/snapshots.h"
#include "chunk/garbage_query.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

class LostNodeTest : public ClusterTest {
 protected:
  static constexpr NodeId kSurvivor{0};

  void start_nodes(size_t node_count) {
    start_cluster(make_options(node_count));
    for (NodeId node(1); node.value < node_count; node = node.get_next()) others_.push_back(node);
  }
  void kill_other_nodes() {
    for (const NodeId node : others_) cluster_->get_host(node).kill_process();
    simulator_.run_for(2s);
  }
  void start_other_nodes() {
    for (const NodeId node : others_) cluster_->start_node(node);
  }
  void recover_shards(const std::vector<NodeId>& lost_nodes) {
    const auto plans = plan_recovery(collect_status(), lost_nodes);
    ASSERT_TRUE(is_ok(plans));
    for (const RecoveryPlan& plan : *plans) {
      ASSERT_TRUE(
          is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
    }
    ASSERT_TRUE(is_ok(cluster_->finish_recovery()));
  }
  // Also replaces the session, which the recovery ends.
  void recover_without(const std::vector<NodeId>& lost_nodes) {
    ASSERT_NO_FATAL_FAILURE(recover_shards(lost_nodes));
    replace_session();
  }
  void replace_session() {
    simulator_.run_for(2s);
    session_ = &client_->process.adopt_object(
        run_client(client::Session::create_session(client_->client)).value());
  }
  // Leaves every node stopped. Only the survivor has the file "approved".
  void recover_and_stop_survivor() {
    kill_other_nodes();
    simulator_.run_task(wait_for_lost_node_expiry(cluster_->get_admin_connection()));
    recover_without(others_);
    EXPECT_TRUE(is_ok(create_file("approved")));
    cluster_->get_host(kSurvivor).kill_process();
  }
  void recover_and_rebuild() {
    kill_other_nodes();
    recover_without(others_);
    start_other_nodes();
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  }
  Result<Attributes> create_file(const std::string& name) {
    const auto reply =
        start_on_loop(client_->process.get_main_loop(),
                      session_->create_entry({.entry = {kRootInode, name}, .mode = 0644}));
    if (simulator_.run_until([&] { return reply.is_ready(); }, 40s))
      return reply.take_ready_value();
    return make_error(ErrorCode::kTimeout);
  }
  Result<Attributes> look_up_through_node_one(const std::string& name) {
    return run_client(session_->call_node(cluster_->get_address(NodeId(1)),
                                          LookupRequest{.entry = {kRootInode, name}}, 10s));
  }
  bool is_approved_file_missing() {
    return has_error(look_up_through_node_one("approved"), ErrorCode::kNotFound);
  }
  // The administrator and the client stay with the other nodes.
  void partition_nodes(const std::vector<NodeId>& nodes) {
    SimulatedNetwork::Hosts partitioned_hosts;
    SimulatedNetwork::Hosts other_hosts{&simulator_.get_test_process().get_host(),
                                        &client_->process.get_host()};
    for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next()) {
      (std::ranges::count(nodes, node) > 0 ? partitioned_hosts : other_hosts)
          .push_back(&cluster_->get_host(node));
    }
    simulator_.get_network().partition_hosts(partitioned_hosts, other_hosts);
  }
  bool wait_for_five_voters_without(const std::vector<NodeId>& lost_nodes) {
    return wait_for_status([&](const ClusterStatus& status) {
      return std::ranges::all_of(status.shards, [&](const ShardHealth& shard) {
        return shard.leader && shard.voters.size() == 5 &&
               std::ranges::find_first_of(shard.voters, lost_nodes) == shard.voters.end();
      });
    });
  }
  void create_snapshot(const std::string& name) {
    ASSERT_TRUE(
        is_ok(simulator_.run_task(admin::create_snapshot(cluster_->get_admin_connection(), name))));
  }

  std::vector<NodeId> others_;
};

TEST_F(LostNodeTest, LostNodesServeNothingUntilTheyReachTheSurvivor) {
  start_nodes(3);
  recover_and_stop_survivor();
  start_other_nodes();
  simulator_.run_for(40s);
  EXPECT_FALSE(is_approved_file_missing());
  // The second downtime is short.
  kill_other_nodes();
  start_other_nodes();
  EXPECT_TRUE(has_error(create_file("final"), ErrorCode::kTimeout));
  cluster_->start_node(kSurvivor);
  simulator_.run_for(10s);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  for (const char* name : {"approved", "final"}) EXPECT_TRUE(is_ok(look_up_through_node_one(name)));
}

// Node 4 reaches the administrator, but not the survivor.
class SecondSurvivorTest : public LostNodeTest {
 protected:
  static constexpr NodeId kSecondSurvivor{4};

  void SetUp() override {
    start_nodes(5);
    others_.pop_back();
    SimulatedNetwork::Hosts hosts{&cluster_->get_host(kSurvivor)};
    for (const NodeId node : others_) hosts.push_back(&cluster_->get_host(node));
    simulator_.get_network().partition_hosts({&cluster_->get_host(kSecondSurvivor)}, hosts);
    simulator_.run_for(5s);
    kill_other_nodes();
    simulator_.run_task(wait_for_lost_node_expiry(cluster_->get_admin_connection()));
    ASSERT_NO_FATAL_FAILURE(recover_without(others_));
    ASSERT_TRUE(is_ok(
        simulator_.run_task(spread_recovery_epochs(cluster_->get_admin_connection(), others_))));
    ASSERT_TRUE(is_ok(create_file("approved")));
    cluster_->get_host(kSurvivor).kill_process();
    simulator_.get_network().heal_partitions();
  }
};

TEST_F(SecondSurvivorTest, LostNodesServeNothingWithIt) {
  start_other_nodes();
  simulator_.run_for(10s);
  EXPECT_FALSE(is_approved_file_missing());
}

TEST_F(SecondSurvivorTest, ItsRecoveryHasALaterEpoch) {
  cluster_->get_host(kSecondSurvivor).kill_process();
  cluster_->start_node(kSecondSurvivor);
  simulator_.run_for(5s);
  others_.push_back(kSurvivor);
  ASSERT_NO_FATAL_FAILURE(recover_shards(others_));
  const ClusterStatus status = collect_status();
  for (const controller::ReplicaStatus& replica : status.nodes[kSecondSurvivor.value]->replicas)
    EXPECT_EQ(raft::get_recovery_epoch(replica.group.term), 2) << replica.group.shard.value;
}

// The controller keeps its majority during both recoveries of the shard.
TEST_F(LostNodeTest, SurvivorThatHasMissedARecoveryUsesALaterEpoch) {
  start_nodes(8);
  const ClusterMap map = *collect_status().map;
  const auto is_controller_node = [&](NodeId node) {
    return std::ranges::count(map.controller.replicas, node) > 0;
  };
  const auto shard = std::ranges::min_element(map.shards, {}, [&](const ShardInfo& info) {
    return std::ranges::count_if(info.replicas, is_controller_node);
  });
  std::vector<NodeId> voters = shard->replicas;
  std::ranges::partition(voters, is_controller_node);
  ASSERT_FALSE(is_controller_node(voters.at(3)));
  const auto recover_from = [&](NodeId survivor) {
    const RecoveryPlan plan{.shard = shard->id,
                            .survivor = survivor,
                            .announcement = controller::AnnounceRecoveryRequest()};
    EXPECT_TRUE(is_ok(simulator_.run_task(recover_shard(cluster_->get_admin_connection(), plan))));
    const ClusterStatus status = collect_status();
    const auto& replicas = status.nodes[survivor.value]->replicas;
    const auto replica = std::ranges::find(
        replicas, shard->id, [](const auto& candidate) { return candidate.group.shard; });
    return raft::get_recovery_epoch(replica->group.term);
  };
  for (const NodeId node : std::span(voters).subspan(2)) cluster_->get_host(node).kill_process();
  simulator_.get_network().partition_hosts({&cluster_->get_host(voters[0])},
                                           {&cluster_->get_host(voters[1])});
  simulator_.run_for(10s);
  const uint64_t first_epoch = recover_from(voters[0]);
  EXPECT_GT(recover_from(voters[1]), first_epoch);
}

TEST_F(LostNodeTest, MajorityServesAfterAShortDowntimeOfAllNodes) {
  start_nodes(3);
  simulator_.run_for(kLostNodeExpiryTime);
  cluster_->get_host(kSurvivor).kill_process();
  kill_other_nodes();
  simulator_.run_for(raft::kMaximumShortDowntime - 5s);
  start_other_nodes();
  EXPECT_TRUE(is_ok(create_file("frame")));
}

TEST_F(LostNodeTest, OneRunningVoterEndsTheLongDowntimeOfOthers) {
  start_nodes(3);
  kill_other_nodes();
  simulator_.run_for(kLostNodeExpiryTime);
  cluster_->start_node(NodeId(1));
  EXPECT_TRUE(is_ok(create_file("first")));
  simulator_.run_for(1s);
  cluster_->get_host(kSurvivor).kill_process();
  cluster_->start_node(NodeId(2));
  EXPECT_TRUE(is_ok(create_file("second")));
}

TEST_F(LostNodeTest, RecoveryEndsTheWaitAfterALongDowntimeOfAllNodes) {
  start_nodes(3);
  ASSERT_TRUE(is_ok(create_file("approved")));
  cluster_->get_host(NodeId(0)).kill_process();
  kill_other_nodes();
  simulator_.run_for(kLostNodeExpiryTime);
  start_other_nodes();
  simulator_.run_for(2s);
  recover_without({NodeId(0)});
  EXPECT_TRUE(is_ok(look_up_through_node_one("approved")));
}

TEST_F(LostNodeTest, MapOfAReturningNodeDoesNotReplaceTheRecoveredMap) {
  start_nodes(3);
  cluster_->get_host(kSurvivor).kill_process();
  for (int index = 0; index < 20; ++index) create_snapshot(std::to_string(index));
  kill_other_nodes();
  cluster_->start_node(kSurvivor);
  simulator_.run_for(kLostNodeExpiryTime);
  recover_without(others_);
  create_snapshot("approved");
  start_other_nodes();
  simulator_.run_for(20s);
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  EXPECT_TRUE(is_ok(run_client(client::resolve_path(*session_, {}, "/.snapshot/approved"))));
}

TEST_F(LostNodeTest, RunningLostNodesFindTheRecoveredShardWithoutItsSurvivor) {
  simulation::ClusterOptions options = make_options(9);
  options.node.controller.dead_node_timeout = 30s;
  start_cluster(options);
  std::vector<NodeId> lost_nodes = collect_status().map->find_shard(kRootShard)->replicas;
  const NodeId survivor = lost_nodes.back();
  lost_nodes.pop_back();
  partition_nodes(lost_nodes);
  simulator_.run_for(kLostNodeExpiryTime);
  recover_without(lost_nodes);
  ASSERT_TRUE(is_ok(create_file("approved")));
  ASSERT_TRUE(wait_for_five_voters_without(lost_nodes));
  simulator_.run_for(5s);
  simulator_.get_network().heal_partitions();
  simulator_.get_network().isolate_host(cluster_->get_host(survivor));
  simulator_.run_for(30s);
  for (const NodeId node : lost_nodes) {
    EXPECT_TRUE(is_ok(run_client(session_->call_node(
        cluster_->get_address(node), LookupRequest{.entry = {kRootInode, "approved"}}, 10s))));
  }
}

TEST_F(LostNodeTest, DiscardedLockFencesItsHolderAndDiscardedUnlockIsRepeated) {
  start_nodes(3);
  const auto open_file = [&](const std::string& name) -> client::OpenFile& {
    return client_->process.adopt_object(
        run_client(client::open_path(*session_, {}, "/" + name, {.access_mask = kAccessWrite}))
            .value());
  };
  const auto try_set_lock = [&](client::OpenFile& file, LockType type) {
    return !run_client(file.set_lock({.type = type})).value().has_value();
  };
  for (const char* name : {"held", "released"}) ASSERT_TRUE(is_ok(create_file(name)));
  client::OpenFile& held_file = open_file("held");
  client::OpenFile& released_file = open_file("released");
  ASSERT_TRUE(try_set_lock(released_file, LockType::kExclusive));
  simulator_.run_for(1s);
  cluster_->get_host(kSurvivor).kill_process();
  ASSERT_TRUE(try_set_lock(released_file, LockType::kUnlock));
  ASSERT_TRUE(try_set_lock(held_file, LockType::kExclusive));
  kill_other_nodes();
  cluster_->start_node(kSurvivor);
  const auto former_holder_write = start_on_loop(
      client_->process.get_main_loop(),
      session_->call(WriteRequest{
          .inode = held_file.get_inode(), .offset = 0, .data = Bytes(std::string("late"))}));
  simulator_.run_for(kLostNodeExpiryTime);
  recover_without(others_);
  for (const char* name : {"held", "released"})
    EXPECT_TRUE(try_set_lock(open_file(name), LockType::kExclusive)) << name;
  EXPECT_TRUE(
      has_error(simulator_.run_task(former_holder_write.get_value()), ErrorCode::kSessionExpired));
}

TEST_F(LostNodeTest, RunningLostLeaderDeclaresNoChunkOfTheRecoveredShardUnreferenced) {
  start_nodes(3);
  partition_nodes(others_);
  simulator_.run_for(kLostNodeExpiryTime);
  recover_without(others_);
  // A recovery advances the write epoch by at least this much.
  const chunk::FindUnreferencedChunksRequest query{
      .chunks = {
          {.inode = create_file("frame").value().inode, .epoch = WriteEpoch(uint64_t{1} << 32)}}};
  SimulatedProcess& collector = simulator_.create_host("collector").start_process(PeerRole::kNode);
  auto& endpoint =
      collector.create_object<rpc::Endpoint>(collector.get_network(), rpc::Endpoint::Options());
  std::vector<chunk::ChunkVerdict> verdicts;
  for (const NodeId node : others_) {
    rpc::Channel& channel = endpoint.get_channel(cluster_->get_address(node), LaneIndex(),
                                                 rpc::TrafficClass::kMetadata);
    verdicts =
        simulator_
            .run_task(collector.get_main_loop(), channel.call(ShardRequest{kRootShard, query}, 1s))
            .value_or(verdicts);
  }
  EXPECT_EQ(verdicts, std::vector{chunk::ChunkVerdict::kUndecided});
}

TEST_F(LostNodeTest, RecoveredShardsRegainFiveVoters) {
  simulation::ClusterOptions options = make_options(8);
  options.specification.shards_per_node = 4;
  options.node.controller.dead_node_timeout = 8s;
  start_cluster(options);
  const std::vector lost_nodes{NodeId(0), NodeId(1), NodeId(2)};
  for (const NodeId node : lost_nodes) cluster_->get_host(node).cut_power();
  simulator_.run_for(5s);
  recover_without(lost_nodes);
  EXPECT_TRUE(wait_for_five_voters_without(lost_nodes));
}

TEST_F(LostNodeTest, KnownIssueFourLostVotersOfFiveServeNothing) {
  start_nodes(5);
  recover_and_stop_survivor();
  start_other_nodes();
  simulator_.run_for(40s);
  const bool is_missing = is_approved_file_missing();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_missing), "is_missing");
}

TEST_F(LostNodeTest, KnownIssueLostNodesThatKeepRunningServeNothing) {
  start_nodes(3);
  simulator_.get_network().partition_hosts(
      {&cluster_->get_host(kSurvivor), &simulator_.get_test_process().get_host()},
      {&cluster_->get_host(NodeId(1)), &cluster_->get_host(NodeId(2))});
  simulator_.run_for(kLostNodeExpiryTime);
  recover_without(others_);
  const bool is_answered = has_error(look_up_through_node_one("frame"), ErrorCode::kNotFound);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_answered), "is_answered");
}

using RepeatedRecoveryTest = LostNodeTest;

// The report rounds wrap at the 16th recovery.
TEST_F(RepeatedRecoveryTest, ReclamationCycleOutlastsTheSixteenthRecovery) {
  start_nodes(3);
  for (int count = 0; count < 15; ++count) ASSERT_NO_FATAL_FAILURE(recover_and_rebuild());
  const InodeId inode = create_file("frame").value().inode;
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {kRootInode, "frame"}))));
  simulator_.get_network().isolate_host(client_->process.get_host());
  simulator_.run_for(5s);
  kill_other_nodes();
  ASSERT_NO_FATAL_FAILURE(recover_shards(others_));
  start_other_nodes();
  ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
  simulator_.get_network().heal_partitions();
  replace_session();
  simulator_.run_for(28s);
  EXPECT_TRUE(
      has_error(run_client(session_->call(GetAttributesRequest{inode})), ErrorCode::kStaleInode));
}

TEST_F(RepeatedRecoveryTest, InodeNumbersOutlastFiftyRecoveries) {
  start_nodes(3);
  for (int count = 0; count < 50; ++count) ASSERT_NO_FATAL_FAILURE(recover_and_rebuild());
  EXPECT_TRUE(is_ok(create_file("frame")));
}

}  // namespace
}  // namespace reelfs::admin
