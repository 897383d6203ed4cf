// A cluster that is too large for a full mesh, on hosts with slow handshakes.
#include "bench/benchmark.h"
#include "bench/native_protocol.h"
#include "simulation/simulated_cluster.h"
#include "support/simulated_test.h"
#include "topology/relay_grid.h"

namespace reelfs::simulation {
namespace {

class LargeClusterTest : public SimulatedTest {
 protected:
  static ClusterOptions make_cluster_options() {
    ClusterOptions options{.node_count = kMaximumFullMeshNodeCount + 4};
    options.specification.metadata_lane_count = 2;
    options.specification.shards_per_node = 1;
    options.node.log.segment_bytes = 64 << 10;
    options.node.log.reserve_bytes = 64 << 10;
    options.node.chunks.store.segment_bytes = 1 << 20;
    return options;
  }

  void SetUp() override { ASSERT_TRUE(is_ok(cluster_.wait_until_healthy())); }

  // Each session has its own connection, as mounts do.
  bench::Measurements run_peak(size_t session_count, double rate, Duration duration) {
    const SimulatedClient client = cluster_.start_client({.metadata_cache_bytes = 0});
    SimulatedLoop& loop = client.process.get_main_loop();
    const bench::Options options{.workload = "peak",
                                 .session_count = session_count,
                                 .duration = duration,
                                 .rate = rate,
                                 .move_rate = 0,
                                 .publish_rate = 0};
    const bench::Environment environment{
        .loops = {&loop},
        .make_connector = bench::make_native_connector_factory(client.process.get_network(),
                                                               client.client.get_options(), 1)};
    bench::Measurements measurements =
        simulator_.run_task(loop, bench::run_benchmark(options, environment)).value().measurements;
    EXPECT_EQ(measurements.errors.count + measurements.violations.count, 0);
    return measurements;
  }

  SimulatedCluster cluster_{simulator_, make_cluster_options()};
};

TEST_F(LargeClusterTest, HotShardIsNotOverloadedByHandshakes) {
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next())
    cluster_.get_host(node).get_packet_queue().set_costs({.packet = 60us, .handshake = 10ms});
  EXPECT_LT(run_peak(500, 2500, 1s).longest_stall, 400ms);
}

TEST_F(LargeClusterTest, LanesLearnOfASilentNodeWithoutCallingIt) {
  const NodeId silent_node(20);
  cluster_.get_host(silent_node).cut_power();
  simulator_.run_for(4s);
  // Shard 20 prefers that node. Waiting for the silence timeout would take 400 ms.
  const SimulatedClient client = cluster_.start_client();
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    if (node == silent_node) continue;
    const GetAttributesRequest request{make_shard_scoped_id<InodeId>(ShardId(20), 1000)};
    EXPECT_TRUE(has_error(
        simulator_.run_task(client.process.get_main_loop(),
                            client.client.call_node(cluster_.get_address(node), request, 100ms)),
        ErrorCode::kStaleInode))
        << node.value;
  }
}

}  // namespace
}  // namespace reelfs::simulation
