// Clients that reach only some nodes of a large, healthy cluster.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/handover_fixture.h"

namespace reelfs::simulation {
namespace {

using NodeSearchTest = HandoverFixture;

// The first check is expected to fail, because a call tries only the first 20 or so of its nodes.
TEST_F(NodeSearchTest, KnownIssueClientsFindTheOnlyReachableNode) {
  constexpr uint32_t kNodeCount = 48;
  start_cluster(make_disk_options(kNodeCount, 0, 60min));
  SimulatedNetwork::Hosts unreachable_hosts;
  for (uint32_t node = 1; node < kNodeCount; ++node) unreachable_hosts.push_back(&get_host(node));
  std::vector<Future<Result<InodeId>>> results;
  for (int index = 0; index < 16; ++index) {
    const SimulatedClient worker = cluster_->start_client();
    auto& loop = worker.process.get_main_loop();
    client::Session& session = worker.process.adopt_object(
        simulator_.run_task(loop, client::Session::create_session(worker.client)).value());
    simulator_.get_network().partition_hosts({&worker.process.get_host()}, unreachable_hosts);
    results.push_back(start_on_loop(loop, client::create_directories(session, {}, "/shot")));
  }
  const auto are_all_calls_finished = [&] {
    return std::ranges::all_of(results, [](const auto& result) { return result.is_ready(); });
  };
  simulator_.run_for(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_all_calls_finished()), "are_all_calls_finished");
  EXPECT_TRUE(std::ranges::any_of(results, [](const auto& result) { return result.is_ready(); }));
  simulator_.get_network().heal_partitions();
  EXPECT_TRUE(simulator_.run_until(are_all_calls_finished, 30s));
}

}  // namespace
}  // namespace reelfs::simulation
