// `safe-to-stop` for a disk that cannot list all of its chunks.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/handover_fixture.h"

namespace reelfs::simulation {
namespace {

class SafeToStopTest : public HandoverFixture {
 protected:
  // Node 2 misses the write of "/frame", and `restored_disk` of node 1 loses it. Every node is down
  // afterwards. Returns the sector of its batch header on `disk` of node 0.
  SimulatedDisk::BadSector write_single_copy(SimulatedDisk& disk, SimulatedDisk& restored_disk) {
    SimulatedDisk::BadSector sector;
    for (const std::string& path : disk.list_file_paths()) {
      if (path.ends_with(".segment"))
        sector = {path, disk.open_file(path, OpenMode::kExisting).value()->get_size().value()};
    }
    const DiskImage image = restored_disk.copy_image();
    get_host(2).kill_process();
    EXPECT_TRUE(is_ok(run_client(publish_file("/frame", kChunkedFileSize))));
    for (const uint32_t node : {0, 1}) get_host(node).cut_power();
    restored_disk.restore_image(image);
    return sector;
  }
  void start_nodes() {
    for (const uint32_t node : {0, 1, 2}) cluster_->start_node(NodeId(node));
    simulator_.run_for(10s);
  }
  Status audit_target(NodeId node) { return audit_target(std::set{node}); }
  // `target` is a set of nodes or a disk.
  Status audit_target(auto target) {
    return simulator_.run_task(admin::audit_safe_to_stop(cluster_->get_admin_connection(), target));
  }
  // A disk with an unread range is failing only for a while after each retry of that range.
  void expect_refusal_until_deletion(auto... targets) {
    for (Duration time{}; time < 3min; time += 15s) {
      for (const Status& status : {audit_target(targets)...}) {
        ASSERT_FALSE(status);
        ASSERT_THAT(status.error().message, testing::HasSubstr("may have the last copies"));
      }
      simulator_.run_for(15s);
    }
    ASSERT_TRUE(is_ok(run_client(publish_file("/frame", 0))));
    simulator_.run_for(1min);
    for (const Status& status : {audit_target(targets)...}) EXPECT_TRUE(is_ok(status));
  }
};

TEST_F(SafeToStopTest, AbsentDiskWithTheLastCopyIsRefused) {
  start_with_files(make_disk_options(3, 1, 60min));
  write_single_copy(get_disk(0), get_disk(1));
  get_disk(0).set_offline(true);
  start_nodes();
  expect_refusal_until_deletion(get_first_disk(0), NodeId(0));
}

TEST_F(SafeToStopTest, DataDiskWithTheLastCopyInAnUnreadRangeIsRefused) {
  start_with_files(make_disk_options(3, 1, 60min));
  get_disk(0).set_bad_sector(write_single_copy(get_disk(0), get_disk(1)));
  start_nodes();
  expect_refusal_until_deletion(get_first_disk(0), NodeId(0));
}

TEST_F(SafeToStopTest, MetadataDiskWithTheLastCopyInAnUnreadRangeIsRefused) {
  start_with_files(make_disk_options(3, 0, 60min));
  SimulatedDisk& disk = get_host(0).get_data_disk();
  disk.set_bad_sector(write_single_copy(disk, get_host(1).get_data_disk()));
  start_nodes();
  expect_refusal_until_deletion(NodeId(0));
}

TEST_F(SafeToStopTest, SingleAbsentDiskOrNodeIsAcceptedUnderLoad) {
  start_with_files(make_disk_options(3, 1, 60min));
  start_load(10ms);
  get_disk(0).set_offline(true);
  simulator_.run_for(10s);
  EXPECT_TRUE(is_ok(audit_target(get_first_disk(0))));
  get_host(0).cut_power();
  simulator_.run_for(10s);
  EXPECT_TRUE(is_ok(audit_target(NodeId(0))));
  EXPECT_EQ(get_coverage("chunk.handover_audit"), 2);
}

TEST_F(SafeToStopTest, AbsentDiskWithTheLastCopyIsRefusedDuringAnUpgrade) {
  ClusterOptions options = make_disk_options(3, 1, 60min);
  options.specification.feature_version = kFeatureVersion3;
  start_cluster(options);
  // A node that never starts keeps the feature version from rising.
  ASSERT_TRUE(is_ok(
      simulator_.run_task(admin::add_node(cluster_->get_admin_connection(), "absent:7000", ""))));
  simulator_.run_for(5s);
  write_single_copy(get_disk(0), get_disk(1));
  get_disk(0).set_offline(true);
  start_nodes();
  ASSERT_EQ(collect_status().map->feature_version, kFeatureVersion3);
  EXPECT_FALSE(audit_target(get_first_disk(0)));
}

}  // namespace
}  // namespace reelfs::simulation
