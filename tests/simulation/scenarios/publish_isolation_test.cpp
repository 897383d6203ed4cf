// The work of the hard disks must not delay small publishes. The simulation models neither
// processors nor shared network links, so it covers only the disks.
#include "simulation/scenarios/repair_fixture.h"
#include "simulation/scenarios/run_workload.h"

namespace reelfs::simulation {
namespace {

class PublishIsolationTest : public RepairFixture {
 protected:
  static constexpr size_t kStripeCount = 100;

  void SetUp() override {
    ClusterOptions options = make_options(12, 2);
    options.rack_count = 6;
    options.has_host_domains = true;
    start_cluster(options, kStripeCount);
    p99_limit_ = measure_publish_p99() * 3 / 2;
  }

  // `stream_rate` is the number of full stripes per second that are written beside the publishes.
  Duration measure_publish_p99(double stream_rate = 0) {
    const bench::Options options{.workload = "stream",
                                 .session_count = 32,
                                 .duration = 2s,
                                 .warm_up = 500ms,
                                 .rate = 200,
                                 .frame_size = 16 << 10,
                                 .stream_rate = stream_rate,
                                 .stream_frame_size = chunk::kMaximumStripeSize};
    const bench::Measurements measurements = run_workload(*cluster_, options, 1);
    const auto get_latency = [&](bench::Metric metric) -> const bench::Histogram& {
      return measurements.metrics[static_cast<size_t>(metric)].latency;
    };
    EXPECT_GE(get_latency(bench::Metric::kStreamFrame).get_count(), stream_rate);
    const Duration p99 = get_latency(bench::Metric::kOperation).get_quantile(0.99);
    fmt::print("publish_p99_us={}\n", p99 / 1us);
    return p99;
  }

  Duration p99_limit_{};
};

TEST_F(PublishIsolationTest, StreamsToHardDisksDoNotDelayPublishes) {
  for (SimulatedDisk* disk : list_data_disks())
    disk->set_hard_disk_model(HardDiskModel::Parameters());
  EXPECT_LE(measure_publish_p99(), p99_limit_);
  EXPECT_LE(measure_publish_p99(8), p99_limit_);
}

TEST_F(PublishIsolationTest, RebuildOnHardDisksDoesNotDelayPublishes) {
  const StorageTarget lost_disk{NodeId(6), DiskIndex(1)};
  for (const ChunkGroupInfo& group : map_.chunk_groups) {
    if (group.is_encoded() && chunk::is_group_member(map_, group.id, lost_disk)) fill_group(group);
  }
  get_disk(lost_disk).set_offline(true);
  enable_hard_disk_model();
  ASSERT_TRUE(wait_for_map([&] { return !is_repair_finished(); }));
  EXPECT_LE(measure_publish_p99(), p99_limit_);

  refresh_map();
  EXPECT_FALSE(is_repair_finished());
  uint64_t read_bytes = 0;
  for (const SimulatedDisk* disk : list_data_disks())
    read_bytes += disk->get_hard_disk_model()->get_read_bytes();
  EXPECT_GT(read_bytes, kStripeCount * kFragmentBytes);
}

TEST_F(PublishIsolationTest, MetadataOnHardDisksExceedsTheLimit) {
  for (const NodeInfo& node : map_.nodes)
    cluster_->get_host(node.id).get_data_disk().set_hard_disk_model(HardDiskModel::Parameters());
  EXPECT_GT(measure_publish_p99(), p99_limit_);
}

}  // namespace
}  // namespace reelfs::simulation
