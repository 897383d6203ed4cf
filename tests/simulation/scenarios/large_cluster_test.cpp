// A cluster that is too large for a full mesh, on hosts with slow handshakes.
#include "simulation/scenarios/run_workload.h"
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

  SimulatedCluster cluster_{simulator_, make_cluster_options()};
};

TEST_F(LargeClusterTest, HotShardIsNotOverloadedByHandshakes) {
  set_packet_costs(cluster_, {.packet = 60us, .handshake = 10ms});
  const bench::Options load{.workload = "peak",
                            .session_count = 500,
                            .duration = 1s,
                            .rate = 2500,
                            .move_rate = 0,
                            .publish_rate = 0};
  EXPECT_LT(run_workload(cluster_, load, /*sessions_per_client=*/1).longest_stall, 400ms);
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
