// Rebuilds and drains for which a rack or a machine lacks the space.
#include <gmock/gmock.h>

#include "simulation/scenarios/handover_fixture.h"

namespace reelfs::simulation {
namespace {

class FullRackTest : public HandoverFixture {
 protected:
  static constexpr size_t kMebibyte = size_t{1} << 20;

  void fill_disk(uint32_t node) { get_disk(node).set_capacity(get_disk(node).get_used_bytes()); }
  void start_with_small_disks(const ClusterOptions& options, uint64_t disk_bytes) {
    start_cluster(options);
    for (NodeId node; node.value < options.node_count; node = node.get_next()) {
      for (size_t index = 0; index < options.data_disk_count; ++index)
        cluster_->get_data_disk(node, index).set_capacity(disk_bytes);
    }
    simulator_.run_for(10s);
    capacity_bytes_ = collect_status().capacity.total_bytes;
  }
  // `percent` is of the initial capacity.
  void write_frames(uint64_t percent, Duration interval) {
    for (uint64_t size = 0; size < capacity_bytes_ * percent / 100; size += kMebibyte / 2) {
      const std::string path = fmt::format("/{}", published_files_.size());
      ASSERT_TRUE(is_ok(run_client(publish_file(path, kMebibyte / 2))));
      simulator_.run_for(interval);
    }
  }
  // The metadata disks keep their last quarter, and so take no file data.
  void close_flash_groups() {
    SimulatedDisk& flash = get_host(0).get_data_disk();
    ASSERT_TRUE(
        flash.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(160 * kMebibyte));
    flash.set_capacity(200 * kMebibyte);
    simulator_.run_for(60s);
  }
  // Requires that no data disk of node 0 accepts writes.
  void expect_majority_writes() {
    ASSERT_NO_FATAL_FAILURE(close_flash_groups());
    ASSERT_NO_FATAL_FAILURE(publish_files(kFileCount));
    EXPECT_GE(get_coverage("chunk.majority_write"), kFileCount);
  }

  uint64_t capacity_bytes_ = 0;
};

TEST_F(FullRackTest, ClientWritesThroughoutARebuildThatDoesNotFitItsRack) {
  start_with_small_disks(make_rack_options(6), 100 * kMebibyte);
  ASSERT_NO_FATAL_FAILURE(write_frames(60, 0s));
  get_host(5).cut_power();
  write_frames(10, 1s);
}

TEST_F(FullRackTest, ClientWritesAfterTheRequestForADrainThatDoesNotFit) {
  start_with_small_disks(make_disk_options(3, 2, 10s), 64 * kMebibyte);
  ASSERT_NO_FATAL_FAILURE(write_frames(55, 50ms));
  EXPECT_FALSE(set_disk_state(get_first_disk(0), NodeState::kDraining));
  simulator_.run_for(25s);
  write_frames(20, 200ms);
}

TEST_F(FullRackTest, RackThatHasLostAMachineDoesNotStopWrites) {
  start_with_files(make_rack_options(6));
  fill_disk(2);
  get_host(5).kill_process();
  // The first writes precede the dead node timeout.
  for (const Duration delay : {5s, 60s}) {
    simulator_.run_for(delay);
    ASSERT_NO_FATAL_FAILURE(publish_files(kFileCount));
  }
  get_disk(2).set_capacity(SimulatedDisk::kDefaultCapacity);
  cluster_->start_node(NodeId(5));
  expect_recovery();
}

TEST_F(FullRackTest, MachineThatHasLostADiskDoesNotStopTheWritesOfThree) {
  start_with_files(make_disk_options(3, 2, 10s));
  fill_disk(0);
  cluster_->get_data_disk(NodeId(0), 1).set_offline(true);
  ASSERT_NO_FATAL_FAILURE(expect_majority_writes());
  get_disk(0).set_capacity(SimulatedDisk::kDefaultCapacity);
  cluster_->get_data_disk(NodeId(0), 1).set_offline(false);
  cluster_->reload_node(NodeId(0));
  expect_recovery();
}

TEST_F(FullRackTest, HungDiskBesideAFullDiskDoesNotStopWrites) {
  start_with_files(make_disk_options(3, 2, 10s));
  fill_disk(0);
  get_host(0).set_disk_stalled(cluster_->get_data_disk(NodeId(0), 1), true);
  expect_majority_writes();
}

TEST_F(FullRackTest, TwoFailedDisksBesideAFullDiskCauseNoSpaceError) {
  start_with_files(make_disk_options(4, 1, 60min));
  fill_disk(0);
  get_disk(1).set_offline(true);
  get_host(2).set_disk_stalled(get_disk(2), true);
  simulator_.run_for(15s);
  publish_files(kFileCount);
}

TEST_F(FullRackTest, WriteThatWaitsForAMajorityDoesNotFillTheLastDisk) {
  start_with_files(make_disk_options(3, 1, 60min));
  ASSERT_NO_FATAL_FAILURE(close_flash_groups());
  for (const uint32_t node : {1, 2}) get_disk(node).set_offline(true);
  const uint64_t used_bytes = get_disk(0).get_used_bytes();
  const auto write =
      start_on_loop(client_->process.get_main_loop(), publish_file("/new", kMebibyte / 8));
  simulator_.run_for(20s);
  EXPECT_FALSE(write.is_ready());
  EXPECT_LT(get_disk(0).get_used_bytes() - used_bytes, kMebibyte);
  for (const uint32_t node : {1, 2}) {
    get_disk(node).set_offline(false);
    cluster_->reload_node(NodeId(node));
  }
  EXPECT_TRUE(is_ok(simulator_.run_task(write.get_value())));
  expect_recovery();
}

TEST_F(FullRackTest, RestartBesideAFullDiskDoesNotStopWrites) {
  start_with_files(make_disk_options(4, 1, 60min));
  const NodeId leader = collect_status().shards.back().leader.value();
  get_host(leader.value).kill_process();
  fill_disk((leader.value + 1) % 4);
  simulator_.run_for(30s);
  publish_files(kFileCount);
}

TEST_F(FullRackTest, CompleteRackThatIsFullStopsWrites) {
  start_with_files(make_rack_options(6));
  for (const uint32_t node : {2, 5}) fill_disk(node);
  simulator_.run_for(30s);
  EXPECT_TRUE(has_error(run_client(publish_file("/new", kChunkedFileSize)), ErrorCode::kNoSpace));
}

TEST_F(FullRackTest, DrainThatStopsFittingDegradesTheStatus) {
  start_with_files(make_disk_options(3, 2, 10s), 0);
  for (size_t index = 0; index < 24; ++index)
    ASSERT_TRUE(is_ok(run_client(publish_file(fmt::format("/{}", index), kMebibyte))));
  // The status of a drain that was accepted while the destination had more space.
  admin::ClusterStatus status = collect_status();
  status.nodes[0]->data_disks[1].usage = {.total_bytes = 24 * kMebibyte,
                                          .available_bytes = 6 * kMebibyte};
  ClusterMap map = *status.map;
  map.nodes[0].data_disks[0].state = NodeState::kDraining;
  status = admin::evaluate_status(std::make_shared<ClusterMap>(map), status.nodes, {}, {});
  EXPECT_EQ(status.health, admin::Health::kDegraded);
  EXPECT_THAT(admin::format_status_text(status), testing::HasSubstr("lack the space"));
}

TEST_F(FullRackTest, StripesThatNewRacksCannotSpreadNameTheSnapshotsAndDoNotBlockAnUpgrade) {
  ClusterOptions options = make_rack_options(7);
  options.rack_count = 1;
  start_with_stripes(options);
  const admin::ClusterStatus initial_status = collect_status();
  ClusterMap map = *initial_status.map;
  map.nodes[6].failure_domain = "new-rack/host";
  for (ChunkGroupInfo& group : map.chunk_groups) group.is_closed = group.is_encoded();
  for (const FeatureVersion version : {kFeatureVersion3, kNewestFeatureVersion}) {
    map.feature_version = version;
    const admin::ClusterStatus status =
        admin::evaluate_status(std::make_shared<ClusterMap>(map), initial_status.nodes, {}, {});
    std::vector<admin::Problem> problems = status.problems;
    std::erase_if(problems, [&](const admin::Problem& problem) {
      return std::ranges::none_of(problem.chunk_groups, [&](ChunkGroupId id) {
        return map.chunk_groups[id.value].is_encoded();
      });
    });
    ASSERT_EQ(problems.size(), 1);
    EXPECT_THAT(problems[0].remedy, testing::HasSubstr("delete the snapshots"));
    EXPECT_EQ(problems[0].severity,
              version == kFeatureVersion3 ? admin::Health::kHealthy : admin::Health::kDegraded);
  }
}

}  // namespace
}  // namespace reelfs::simulation
