// The waits of clients during faults and splits, in virtual time.
#include "simulation/scenarios/run_workload.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

class StallTest : public ClusterTest {
 protected:
  uint64_t get_coverage(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }
};

TEST_F(StallTest, RackFailureStallsNoCallForOneSecond) {
  ClusterOptions options = make_options(24);
  options.rack_count = 4;
  start_cluster(options);
  const auto isolate_rack = [&] {
    for (uint32_t node = 0; node < options.node_count; node += options.rack_count)
      simulator_.get_network().isolate_host(cluster_->get_host(NodeId(node)));
  };
  const bench::Options load{
      .workload = "peak", .session_count = 1000, .duration = 1s, .rate = 2000, .publish_rate = 0};
  EXPECT_LT(
      run_workload(*cluster_, load, /*sessions_per_client=*/1, isolate_rack).longest_stall / 1ms,
      1000);
}

TEST_F(StallTest, HomeShardForwardsFewCreatesAfterASplit) {
  start_cluster(make_options(12));
  simulator_.get_network().set_conditions({.minimum_delay = 1ms, .maximum_delay = 1500us});
  set_packet_costs(*cluster_, {.packet = 25us, .handshake = 2500us, .frame = 25us});
  const bench::Options load{
      .workload = "hot-create", .session_count = 4000, .duration = 200ms, .rate = 40000};
  run_workload(*cluster_, load, /*sessions_per_client=*/1000);
  EXPECT_EQ(get_coverage("metadata.directory_split"), 1);
  EXPECT_LT(get_coverage("metadata.layout_corrected"), 1000);
}

TEST_F(StallTest, SlowCommitsSplitADirectoryBelowTheRateThreshold) {
  start_cluster(make_options(3));
  simulator_.get_network().set_conditions({.minimum_delay = 30ms, .maximum_delay = 40ms});
  const bench::Options load{
      .workload = "hot-create", .session_count = 500, .duration = 1s, .rate = 2000};
  run_workload(*cluster_, load, /*sessions_per_client=*/1);
  EXPECT_EQ(get_coverage("metadata.directory_split"), 1);
}

TEST_F(StallTest, ForwardedCreatesInASplitDirectoryRarelyQueryItsHomeShard) {
  start_cluster(make_options(12));
  const bench::Options load{
      .workload = "hot-create", .session_count = 100, .duration = 300ms, .rate = 20000};
  run_workload(*cluster_, load, /*sessions_per_client=*/1);
  EXPECT_EQ(get_coverage("metadata.directory_split"), 1);
  EXPECT_LT(get_coverage("metadata.previous_owners_consulted"), 3 * load.session_count);
}

}  // namespace
}  // namespace reelfs::simulation
