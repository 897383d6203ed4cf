// A surge of NFS publishes that saturates the servers. All times are virtual.
#include "bench/nfs_protocol.h"
#include "runtime/simulated/record_network.h"
#include "simulation/scenarios/run_workload.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

using NfsOverloadTest = ClusterTest;

TEST_F(NfsOverloadTest, SlowRenamesAreNotRepeated) {
  ClusterOptions options = make_options(3);
  options.specification.exports = {make_loopback_export()};
  start_cluster(options);
  SimulatedProcess& process = simulator_.create_host("127.0.0.9").start_process();
  std::vector<std::string> addresses;
  for (NodeId node; node.value < cluster_->get_node_count(); node = node.get_next())
    addresses.push_back(cluster_->get_address(node));
  const bench::Options load{.workload = "hot-publish",
                            .session_count = 300,
                            .duration = 20s,
                            .warm_up = 1s,
                            .rate = 30,
                            .surge_factor = 20,
                            .surge_duration = 10s};
  const bench::Measurements measurements =
      run_workload_on_loop(simulator_, process.get_main_loop(),
                           bench::make_nfs_connector_factory(
                               process.create_object<SimulatedRecordNetwork>(process.get_network()),
                               addresses, std::nullopt),
                           load, [&] { set_packet_costs(*cluster_, {.packet = 600us}); });
  EXPECT_GT(measurements.timeline.at(9).operations.get_quantile(0.9) / 1ms, 5000);
  EXPECT_LT(simulator_.get_hooks().get_coverage_count("nfs.mutation_delayed"),
            load.session_count / 2);
}

}  // namespace
}  // namespace reelfs::simulation
