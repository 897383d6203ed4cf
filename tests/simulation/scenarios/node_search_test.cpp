// Clients that reach only some nodes of a large, healthy cluster.
#include "simulation/scenarios/handover_fixture.h"

namespace reelfs::simulation {
namespace {

class NodeSearchTest : public HandoverFixture {
 protected:
  static constexpr uint32_t kNodeCount = 48;

  void start_workers(int worker_count) {
    start_cluster(make_disk_options(kNodeCount, 0, 60min));
    for (int index = 0; index < worker_count; ++index) {
      const SimulatedClient worker = cluster_->start_client();
      auto& loop = worker.process.get_main_loop();
      client::Session& session = worker.process.adopt_object(
          simulator_.run_task(loop, client::Session::create_session(worker.client)).value());
      workers_.emplace_back(worker, &session);
    }
  }

  void set_reachable_node_count(uint32_t node_count) {
    simulator_.get_network().heal_partitions();
    SimulatedNetwork::Hosts unreachable_hosts;
    for (uint32_t node = node_count; node < kNodeCount; ++node)
      unreachable_hosts.push_back(&get_host(node));
    for (const auto& [worker, session] : workers_)
      simulator_.get_network().partition_hosts({&worker.process.get_host()}, unreachable_hosts);
  }

  void expect_workers_create_directory(const char* path, Duration timeout) {
    std::vector<Future<Result<InodeId>>> results;
    results.reserve(workers_.size());
    for (const auto& [worker, session] : workers_) {
      results.push_back(start_on_loop(worker.process.get_main_loop(),
                                      client::create_directories(*session, {}, path)));
    }
    const auto are_all_calls_finished = [&] {
      return std::ranges::all_of(results, [](const auto& result) { return result.is_ready(); });
    };
    ASSERT_TRUE(simulator_.run_until(are_all_calls_finished, timeout)) << path;
    for (const auto& result : results) EXPECT_TRUE(is_ok(result.take_ready_value())) << path;
  }

 private:
  std::vector<std::pair<SimulatedClient, client::Session*>> workers_;
};

TEST_F(NodeSearchTest, ClientsFindTheOnlyReachableNode) {
  start_workers(16);
  set_reachable_node_count(1);
  ASSERT_NO_FATAL_FAILURE(expect_workers_create_directory("/first", 60s));
  // The clients keep that node, and their sessions.
  simulator_.run_for(130s);
  ASSERT_NO_FATAL_FAILURE(expect_workers_create_directory("/second", 2s));
  set_reachable_node_count(kNodeCount);
  get_host(0).cut_power();
  expect_workers_create_directory("/third", 10s);
}

TEST_F(NodeSearchTest, SessionsOutlastAnOutageAfterWhichOneNodeIsReachable) {
  start_workers(8);
  set_reachable_node_count(0);
  simulator_.run_for(59s);
  set_reachable_node_count(1);
  expect_workers_create_directory("/first", 7s);
}

}  // namespace
}  // namespace reelfs::simulation
