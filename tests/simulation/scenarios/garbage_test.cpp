// Each test has one way to find its garbage, and runs again with a planted bug that disables it.
#include "admin/snapshots.h"
#include "simulation/garbage_check.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class GarbageTest : public SimulatedTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::array kNodes = {NodeId(0), NodeId(1), NodeId(2)};

  static ClusterOptions make_garbage_options() {
    ClusterOptions options;
    options.node.metadata.files.inline_limit = 0;
    // A restart checks the chunks of open segments again, so each chunk fills one.
    options.node.chunks.store.segment_bytes = 1;
    return options;
  }

  // Writes files whose chunks are durably recorded as checked.
  void SetUp() override {
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    for (int index = 0; index < 10; ++index) {
      files_.push_back(client_.create_file(kRootInode, std::to_string(index)));
      const WriteRequest request{
          .inode = files_.back(), .offset = 0, .data = Bytes(std::string(10'000, 'x'))};
      ASSERT_TRUE(is_ok(client_.run_task(client_.get_session().call(request))));
    }
    simulator_.run_for(40s);
    for (const NodeId node : kNodes) ASSERT_TRUE(is_ok(cluster_.get_store(node).flush_to_disk()));
  }

  void plant_bug_if_selected(const std::string& name) {
    if (GetParam()) simulator_.get_hooks().plant_bug(name);
  }
  void truncate_files() {
    for (const InodeId file : files_) {
      ASSERT_TRUE(is_ok(
          client_.run_task(client_.get_session().set_attributes({.inode = file, .size = 0}))));
    }
  }
  void expect_garbage_only_with_bug() {
    simulator_.run_for(1min);
    const Status status = GarbageCheck(cluster_).check_chunks_are_referenced();
    if (GetParam()) {
      EXPECT_TRUE(has_error(status, ErrorCode::kNotEmpty));
    } else {
      EXPECT_TRUE(is_ok(status));
    }
  }

  SimulatedCluster cluster_{simulator_, make_garbage_options()};
  TestClient client_{cluster_};
  std::vector<InodeId> files_;
};

TEST_P(GarbageTest, RestoredDiskIsHintedByTheOtherMembers) {
  SimulatedHost& host = cluster_.get_host(kNodes[1]);
  const DiskImage image = host.get_data_disk().copy_image();
  truncate_files();
  simulator_.run_for(1min);
  plant_bug_if_selected("chunk.comparison_omits_hints");
  host.cut_power();
  host.get_data_disk().restore_image(image);
  cluster_.start_node(kNodes[1]);
  expect_garbage_only_with_bug();
}

TEST_P(GarbageTest, DeletionQueueOfASnapshotSurvivesAPowerCut) {
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
  truncate_files();
  simulator_.run_for(1min);
  plant_bug_if_selected("file.drop_unconfirmed_deletion");
  ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  ASSERT_TRUE(simulator_.run_until(
      [&] { return simulator_.get_hooks().get_coverage_count("chunk.garbage_deleted") > 0; },
      1min));
  const auto reboot_nodes = [&] {
    for (const NodeId node : kNodes) cluster_.get_host(node).cut_power();
    for (const NodeId node : kNodes) cluster_.start_node(node);
  };
  const auto was_queue_audited = [&] {
    return simulator_.get_hooks().get_coverage_count(GetParam() ? "file.drop_unconfirmed_deletion"
                                                                : "file.garbage_hint_repeated") > 0;
  };
  reboot_nodes();
  // The first audit is itself a hint, which a power cut must lose too.
  if (!was_queue_audited()) {
    ASSERT_TRUE(simulator_.run_until(was_queue_audited, 1min));
    simulator_.run_for(20ms);
    reboot_nodes();
  }
  expect_garbage_only_with_bug();
}

INSTANTIATE_TEST_SUITE_P(, GarbageTest, testing::Bool());

}  // namespace
}  // namespace reelfs::simulation
