// One client floods the cluster. All times are virtual.
#include "simulation/scenarios/run_workload.h"
#include "support/cluster_test.h"

namespace reelfs::simulation {
namespace {

class ClientFairnessTest : public ClusterTest {
 protected:
  static constexpr int kFloodCallCount = 512;

  void SetUp() override {
    ClusterOptions options = make_options(3);
    options.specification.metadata_lane_count = 1;
    start_cluster(options);
  }

  void start_flood() {
    const SimulatedClient host = cluster_->start_client({.metadata_cache_bytes = 0});
    auto& loop = host.process.get_main_loop();
    flood_session_ = &host.process.adopt_object(
        simulator_.run_task(loop, client::Session::create_session(host.client)).value());
    for (int index = 0; index < kFloodCallCount; ++index) loop.spawn_task(list_root_forever());
    simulator_.run_for(600ms);
  }

  Duration measure_median_save() {
    std::vector<Duration> latencies;
    for (int index = 0; index < 21; ++index) {
      const Duration start_time = simulator_.get_time();
      EXPECT_TRUE(is_ok(run_client(publish_file("/scene", 100))));
      latencies.push_back(simulator_.get_time() - start_time);
      simulator_.run_for(20ms);
    }
    std::ranges::sort(latencies);
    fmt::print("median_save_us={}\n", latencies[latencies.size() / 2] / 1us);
    return latencies[latencies.size() / 2];
  }

  int64_t measure_flood_rate() {
    listing_count_ = 0;
    simulator_.run_for(1s);
    fmt::print("listing_count={}\n", listing_count_);
    return listing_count_;
  }

  client::Session* flood_session_ = nullptr;

 private:
  Task<> list_root_forever() {
    while (true) {
      EXPECT_TRUE(
          is_ok(co_await flood_session_->call(ReadDirectoryRequest{.directory = kRootInode})));
      ++listing_count_;
    }
  }

  int64_t listing_count_ = 0;
};

// The cost is that of each frame that a lane sends.
class FloodCostTest : public ClientFairnessTest, public testing::WithParamInterface<Duration> {};

TEST_P(FloodCostTest, FloodDelaysASaveLessThanThreefold) {
  set_packet_costs(*cluster_, {.frame = GetParam()});
  const Duration idle_latency = measure_median_save();
  start_flood();
  EXPECT_LT(measure_median_save() / 1us, 3 * idle_latency / 1us);
}

INSTANTIATE_TEST_SUITE_P(CheapAndExpensiveRequests, FloodCostTest, testing::Values(30us, 300us),
                         [](const auto& info) { return std::to_string(info.param / 1us); });

TEST_F(ClientFairnessTest, FloodIsLimitedOnlyWhileAnotherClientIsActive) {
  set_packet_costs(*cluster_, {.frame = 100us});
  start_flood();
  const int64_t unlimited_rate = measure_flood_rate();
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("rpc.request_throttled"), 0);

  measure_median_save();
  EXPECT_GT(measure_flood_rate(), unlimited_rate / 8);
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("rpc.request_throttled"), 0);

  simulator_.run_for(11s);
  EXPECT_GT(measure_flood_rate(), unlimited_rate * 9 / 10);
}

}  // namespace
}  // namespace reelfs::simulation
