// A session expires only after a silence during which its home shard could serve keep-alives.
#include "metadata/nfs/messages.h"
#include "metadata/session/messages.h"
#include "runtime/wait_for_all.h"
#include "support/cluster_test.h"
#include "topology/shard_router.h"

namespace reelfs::simulation {
namespace {

class SessionExpiryTest : public ClusterTest {
 protected:
  struct IdleClient {
    SimulatedClient client;
    client::Session* session;
  };

  static ClusterOptions make_single_lane_options() {
    ClusterOptions options = make_options(3);
    options.specification.metadata_lane_count = 1;
    options.node.metadata.splits.partition_limit = 1;
    return options;
  }

  SimulatedHost& get_host(uint32_t node) { return cluster_->get_host(NodeId(node)); }

  IdleClient start_idle_client() {
    const SimulatedClient client = cluster_->start_client({.metadata_cache_bytes = 0});
    auto session = simulator_.run_task(client.process.get_main_loop(),
                                       client::Session::create_session(client.client));
    return {client, &client.process.adopt_object(std::move(session).value())};
  }
  // The client reaches no other node.
  IdleClient start_client_of_gateway(uint32_t gateway) {
    const IdleClient idle = start_idle_client();
    simulator_.get_network().partition_hosts(
        {&idle.client.process.get_host()},
        {&get_host((gateway + 1) % 3), &get_host((gateway + 2) % 3)});
    return idle;
  }
  Status renew_session(const IdleClient& idle) {
    return simulator_.run_task(idle.client.process.get_main_loop(),
                               idle.session->renew_session(30s));
  }

  NodeId find_leader(ShardId shard) { return collect_status().shards[shard.value].leader.value(); }

  // Calls the leader as another node does.
  template <typename Request>
  Task<Result<typename Request::Response>> call_shard(NodeId leader, ShardId shard,
                                                      Request request) {
    return peer_->client.get_nodes()
        .get_channel(cluster_->get_address(leader), client::Route(), {})
        .call(ShardRequest<Request>{shard, std::move(request)}, 1min);
  }
  template <typename T>
  T run_peer(Task<T> task) {
    return simulator_.run_task(peer_->process.get_main_loop(), std::move(task));
  }
  void start_peer() { peer_.emplace(cluster_->start_client({}, PeerRole::kNode)); }

  bool has_session(SessionId session) {
    const ShardId shard = get_home_shard(session);
    const auto sessions =
        run_peer(call_shard(find_leader(shard), shard, metadata::session::ListSessionsRequest()));
    return std::ranges::count(sessions.value(), session,
                              &metadata::session::SessionSummary::session) > 0;
  }

  // Returns the NFS client that has the opens.
  SessionId add_nfs_opens(ShardId shard, uint64_t open_count) {
    constexpr uint32_t kBatchSize = 128;
    const NodeId leader = find_leader(shard);
    const SessionId client =
        run_peer(call_shard(leader, shard, metadata::nfs::ExchangeIdRequest())).value().client;
    for (uint64_t batch = 1; batch <= open_count / kBatchSize; ++batch) {
      std::vector<Task<Result<metadata::nfs::AddOpenResponse>>> calls;
      calls.reserve(kBatchSize);
      for (uint32_t slot = 0; slot < kBatchSize; ++slot) {
        calls.push_back(call_shard(
            leader, shard,
            metadata::nfs::AddOpenRequest{.id = {client, SlotIndex(slot), SequenceNumber(batch)},
                                          .inode = InodeId(batch * kBatchSize + slot),
                                          .mode = {.access = kNfsShareWrite}}));
      }
      for (const auto& response : run_peer(wait_for_all(std::move(calls))))
        EXPECT_TRUE(is_ok(response));
    }
    return client;
  }

  std::optional<SimulatedClient> peer_;
};

TEST_F(SessionExpiryTest, ClientOutlastsALeaderStartThatExceedsTheExpiryTimeout) {
  ClusterOptions options = make_single_lane_options();
  options.node.metadata.sessions.keep_alive_interval = 300ms;
  options.node.metadata.sessions.tick_interval = 100ms;
  options.node.metadata.sessions.contact_timeout = 2s;
  options.node.metadata.sessions.expiry_timeout = 3s;
  start_cluster(options);
  start_peer();
  const IdleClient connected = start_idle_client();
  const ShardId shard = get_home_shard(connected.session->get_id());
  const SessionId nfs_client = add_nfs_opens(shard, 32 << 10);
  simulator_.run_for(2 * options.node.write_back_delay + 1s);

  // Each page of 1,024 opens takes about 200 ms.
  const NodeId leader = find_leader(shard);
  simulator_.get_hooks().set_path_probability("storage.block_cache_miss", 1);
  for (uint32_t node = 0; node < 3; ++node) get_host(node).set_disk_latency(400ms);
  cluster_->shut_down_node(leader);
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(is_ok(renew_session(connected)));
  EXPECT_GT(simulator_.get_time() - start_time, 2 * options.node.metadata.sessions.expiry_timeout);

  for (uint32_t node = 0; node < 3; ++node) get_host(node).set_disk_latency(300us);
  simulator_.run_for(5s);
  EXPECT_TRUE(is_ok(renew_session(connected)));
  EXPECT_TRUE(has_session(nfs_client));
}

// The follower with the hung disk answers heartbeats and read rounds, so the leader keeps its term.
class StalledCommitExpiryTest : public SessionExpiryTest {
 protected:
  void SetUp() override {
    start_cluster(make_single_lane_options());
    start_peer();
  }
  // Makes node 0 the leader of every shard, and node 1 its only follower.
  void stop_third_node() {
    get_host(1).get_data_disk().get_monitor().record_permanent_error("simulated error");
    get_host(2).kill_process();
    simulator_.run_for(5s);
  }
  void stall_commits() {
    get_host(1).set_disk_stalled(true);
    simulator_.run_for(5s);
  }
  void resume_commits() {
    get_host(1).set_disk_stalled(false);
    simulator_.run_for(10s);
  }
};

TEST_F(StalledCommitExpiryTest, ClientsOutlastTheResentRequestsOfAnotherShard) {
  std::vector<IdleClient> idle_clients;
  idle_clients.reserve(12);
  for (int index = 0; index < 12; ++index) idle_clients.push_back(start_client_of_gateway(1));
  std::vector<IdleClient> writers;
  writers.reserve(16);
  for (int index = 0; index < 16; ++index) writers.push_back(start_client_of_gateway(1));
  const InodeId directory =
      run_client(session_->create_directory({}, {kRootInode, "shot"})).value().inode;
  run_client(session_->create_entry({.entry = {directory, "first"}, .mode = 0644})).value();
  stop_third_node();
  stall_commits();

  // Each copy of these requests waits at the leader, and counts toward the gateway's connection.
  std::vector<Future<Result<Attributes>>> creates;
  for (const IdleClient& writer : writers) {
    for (int index = 0; index < 64; ++index) {
      const EntryName entry{directory, std::to_string(creates.size())};
      creates.push_back(
          start_on_loop(writer.client.process.get_main_loop(),
                        writer.session->create_entry({.entry = entry, .mode = 0644})));
    }
  }
  simulator_.run_for(150s);
  resume_commits();
  for (const IdleClient& idle : idle_clients) EXPECT_TRUE(is_ok(renew_session(idle)));
  for (const auto& create : creates) EXPECT_TRUE(is_ok(simulator_.run_task(create.get_value())));
}

TEST_F(StalledCommitExpiryTest, StallDoesNotCountAsSilenceAndADeadClientExpiresAfterIt) {
  const IdleClient dead = start_idle_client();
  const SessionId session = dead.session->get_id();
  stop_third_node();
  stall_commits();
  dead.client.process.get_host().cut_power();
  simulator_.run_for(150s);
  resume_commits();
  EXPECT_TRUE(has_session(session));
  simulator_.run_for(70s);
  EXPECT_FALSE(has_session(session));
}

TEST_F(SessionExpiryTest, SlowCommitsDoNotProlongTheSessionOfADeadClient) {
  start_cluster(make_single_lane_options());
  start_peer();
  const IdleClient dead = start_idle_client();
  const SessionId session = dead.session->get_id();
  for (uint32_t node = 0; node < 3; ++node) get_host(node).set_disk_latency(1500ms);
  simulator_.run_for(20s);
  ASSERT_TRUE(is_ok(renew_session(dead)));
  dead.client.process.get_host().cut_power();
  simulator_.run_for(85s);
  EXPECT_FALSE(has_session(session));
}

TEST_F(SessionExpiryTest, ClientsOutlastALeaderThatAcceptsNoConnectionAndHasNoSuccessor) {
  ClusterOptions options = make_single_lane_options();
  start_cluster(options);
  std::vector<IdleClient> idle_clients;
  idle_clients.reserve(12);
  for (int index = 0; index < 12; ++index) idle_clients.push_back(start_client_of_gateway(1));
  // Voters with a failing disk do not take over a leadership.
  for (const uint32_t node : {1, 2})
    get_host(node).get_data_disk().get_monitor().record_permanent_error("simulated error");
  simulator_.run_for(10s);
  simulator_.get_network().block_new_connections(get_host(0));
  for (const uint32_t node : {1, 2}) get_host(node).get_process()->reset_connections();
  simulator_.run_for(150s);
  simulator_.get_network().heal_partitions();
  simulator_.run_for(10s);
  for (const IdleClient& idle : idle_clients) EXPECT_TRUE(is_ok(renew_session(idle)));
}

}  // namespace
}  // namespace reelfs::simulation
