// Workers with a client each, as mounts have, during a restart. All times are virtual.
#include "simulation/scenarios/run_workload.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

class WorkerTailTest : public ClusterTest {
 protected:
  void start_workers(size_t node_count, size_t worker_count, const PacketCosts& costs) {
    ClusterOptions options = make_options(node_count);
    options.node.metadata.splits.entry_threshold = 256;
    start_cluster(options);
    simulator_.get_network().set_conditions({.minimum_delay = 1ms, .maximum_delay = 2ms});
    const SimulatedClient host = cluster_->start_client({.metadata_cache_bytes = 0});
    create_counts_.resize(worker_count);
    for (size_t index = 0; index < worker_count; ++index)
      workers_.push_back(start_on_loop(host.process.get_main_loop(), run_worker(host, index)));
    simulator_.run_for(2s);
    set_packet_costs(*cluster_, costs);
  }

  // Returns the creates that each worker completes in `duration`.
  std::vector<int> count_creates(Duration duration) {
    std::ranges::fill(create_counts_, 0);
    simulator_.run_for(duration);
    return create_counts_;
  }

  int64_t count_handshakes() {
    int64_t count = 0;
    for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next())
      count += cluster_->get_host(node).get_packet_queue().get_handshake_count();
    return count;
  }

 private:
  Task<Status> run_worker(SimulatedClient host, size_t worker_index) {
    client::Client client(host.process.get_network(), host.client.get_options());
    CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::create_session(client));
    for (size_t index = 0;; ++index) {
      co_await sleep_for(simulator_.get_random().generate_duration({}, 4s));
      const EntryName entry{kRootInode, fmt::format("{}-{}", worker_index, index)};
      EXPECT_TRUE(has_error(co_await session->lookup_entry({}, entry), ErrorCode::kNotFound));
      EXPECT_TRUE(is_ok(co_await session->create_entry({.entry = entry})));
      ++create_counts_[worker_index];
    }
  }

  std::vector<int> create_counts_;
  std::vector<Future<Status>> workers_;
};

TEST_F(WorkerTailTest, RestartOfAllNodesCostsFewHandshakesPerWorker) {
  constexpr size_t kNodeCount = 32;
  constexpr size_t kWorkerCount = 500;
  start_workers(kNodeCount, kWorkerCount, {.packet = 25us, .handshake = 1ms});
  for (NodeId node; node.value < kNodeCount; node = node.get_next())
    cluster_->get_host(node).kill_process();
  simulator_.run_for(4s);
  const int64_t previous_count = count_handshakes();
  for (NodeId node; node.value < kNodeCount; node = node.get_next()) cluster_->start_node(node);
  EXPECT_GT(std::ranges::min(count_creates(5s)), 0);
  EXPECT_LT(count_handshakes() - previous_count, 28 * kWorkerCount);
}

}  // namespace
}  // namespace reelfs::simulation
