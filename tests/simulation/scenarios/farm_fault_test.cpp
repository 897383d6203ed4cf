// Workers with a cache each, as mounts have, while nodes fail and return. All times are virtual.
#include "simulation/scenarios/run_workload.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

class FarmFaultTest : public ClusterTest {
 protected:
  static constexpr size_t kNodeCount = 6;

  // Calls `inject_fault` at the start of the measurement, and ends it after fault_duration_.
  bench::Measurements run_farm(const std::function<void()>& inject_fault) {
    start_cluster(make_options(kNodeCount));
    simulator_.get_network().set_conditions({.minimum_delay = 1ms, .maximum_delay = 2ms});
    return run_workload(*cluster_, load_, /*sessions_per_client=*/1, [&] {
      set_packet_costs(*cluster_, {.packet = packet_cost_, .handshake = 1ms});
      inject_fault();
      simulator_.run_for(fault_duration_);
      simulator_.get_network().heal_partitions();
      for (NodeId node; node.value < kNodeCount; node = node.get_next()) {
        if (cluster_->get_host(node).get_process() == nullptr) cluster_->start_node(node);
      }
    });
  }

  void expect_no_backlog(const bench::Measurements& measurements, size_t first_second) const {
    for (size_t second = first_second; second * 1s < load_.duration; ++second) {
      const bench::Histogram& operations = measurements.timeline.at(second).operations;
      EXPECT_GT(operations.get_count(), 0.9 * load_.rate) << "second " << second;
      EXPECT_LT(operations.get_quantile(0.9) / 1ms, 50) << "second " << second;
    }
  }

  Duration fault_duration_ = 2s;
  Duration packet_cost_ = 150us;
  bench::Options load_{.workload = "farm",
                       .session_count = 60,
                       .duration = 10s,
                       .warm_up = 4s,
                       .rate = 1580,
                       .directory_count = 32,
                       .move_rate = 16};
};

TEST_F(FarmFaultTest, ReturnOfAnIsolatedNodeCausesNoSecondBacklog) {
  const bench::Measurements measurements =
      run_farm([&] { simulator_.get_network().isolate_host(cluster_->get_host(NodeId(0))); });
  EXPECT_LT(measurements.longest_stall / 1ms, 2000);
  expect_no_backlog(measurements, 2);
}

struct StallLimit {
  std::string fault_name;
  Duration longest_stall{};
};

void PrintTo(const StallLimit& limit,
             std::ostream* stream) {  // NOLINT(readability-identifier-naming)
  *stream << limit.fault_name;
}

// Without a fault, a move takes up to 200 ms on this network.
class FarmStallTest : public FarmFaultTest, public testing::WithParamInterface<StallLimit> {
 protected:
  void inject_fault(const std::string& name, NodeId node) {
    const auto get_host = [&](int offset) {
      return &cluster_->get_host(NodeId((node.value + offset) % kNodeCount));
    };
    SimulatedNetwork& network = simulator_.get_network();
    if (name == "shutdown") cluster_->shut_down_node(node);
    if (name == "kill") get_host(0)->kill_process();
    if (name == "isolation") network.isolate_host(*get_host(0));
    if (name == "partial_partition")
      network.partition_hosts({get_host(0)}, {get_host(1), get_host(3), get_host(5)});
  }
};

TEST_P(FarmStallTest, FaultStallsBrieflyAndTheReturnOfLeadershipsDoesNot) {
  packet_cost_ = 20us;
  fault_duration_ = 5s;
  load_.duration = 14s;
  load_.session_count = 30;
  load_.rate = 790;
  const bench::Measurements measurements =
      run_farm([&] { inject_fault(GetParam().fault_name, NodeId(0)); });
  EXPECT_LT(measurements.longest_stall / 1ms, GetParam().longest_stall / 1ms);
  for (size_t second = fault_duration_ / 1s; second * 1s < load_.duration; ++second)
    EXPECT_LT(measurements.timeline.at(second).longest_stall / 1ms, 300) << "second " << second;
}

INSTANTIATE_TEST_SUITE_P(, FarmStallTest,
                         testing::Values(StallLimit{"shutdown", 300ms}, StallLimit{"kill", 300ms},
                                         StallLimit{"isolation", 750ms},
                                         StallLimit{"partial_partition", 1500ms}),
                         testing::PrintToStringParamName());

TEST_F(FarmFaultTest, BacklogOfARestartOfAllNodesEndsWithinFiveSeconds) {
  const bench::Measurements measurements = run_farm([&] {
    for (NodeId node; node.value < kNodeCount; node = node.get_next())
      cluster_->get_host(node).kill_process();
  });
  expect_no_backlog(measurements, 7);
}

TEST_F(FarmFaultTest, OverloadEndsWithTheLoad) {
  load_.duration = 4s;
  load_.surge_factor = 50;
  load_.surge_duration = 2s;
  const bench::Measurements measurements = run_farm([] {});
  const uint64_t first_count = measurements.timeline.at(0).operations.get_count();
  EXPECT_LT(first_count, load_.surge_factor * load_.rate / 2);
  EXPECT_GT(measurements.timeline.at(1).operations.get_count(), first_count * 9 / 10);
  expect_no_backlog(measurements, 3);
}

TEST_F(FarmFaultTest, VerySlowServersKeepServingAfterASurge) {
  packet_cost_ = 600us;
  load_.session_count = 300;
  load_.rate = 800;
  load_.move_rate = 4;
  load_.surge_factor = 10;
  load_.surge_duration = 3s;
  const bench::Measurements measurements = run_farm([] {});
  const uint64_t operation_count = measurements.timeline.at(8).operations.get_count();
  EXPECT_GT(operation_count, load_.rate / 2);
}

}  // namespace
}  // namespace reelfs::simulation
