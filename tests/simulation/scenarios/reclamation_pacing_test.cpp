// The pause between the reclamation cycles of a large cluster.
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class ReclamationPacingTest : public SimulatedTest {
 protected:
  // Cycles are then more than 30 s apart.
  static ClusterOptions make_pacing_options() {
    ClusterOptions options{.data_disk_count = 1};
    options.specification.shards_per_node = 8;
    options.node.metadata.sessions.report_rounds_per_tick = 1;
    return options;
  }

  // The first cycle starts the pause, which then delays the reclamation of the second file.
  void SetUp() override {
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    const InodeId first_file = client_.create_file(kRootInode, "first");
    second_file_ = client_.create_file(kRootInode, "second");
    ASSERT_EQ(get_home_shard(first_file), get_home_shard(second_file_));
    remove_file("first");
    ASSERT_TRUE(wait_for_reclamation(first_file));
    remove_file("second");
  }

  void remove_file(const std::string& name) {
    ASSERT_TRUE(
        is_ok(client_.run_task(client_.get_session().remove_entry({}, {kRootInode, name}))));
  }
  bool wait_for_reclamation(InodeId inode, Duration timeout = 20s) {
    for (; timeout > Duration(); timeout -= 1s) {
      simulator_.run_for(1s);
      if (has_error(client_.run_task(client_.get_session().call(GetAttributesRequest{inode})),
                    ErrorCode::kStaleInode)) {
        return true;
      }
    }
    return false;
  }

  SimulatedCluster cluster_{simulator_, make_pacing_options()};
  TestClient client_{cluster_};
  InodeId second_file_;
};

TEST_F(ReclamationPacingTest, ClusterWithSpaceWaitsForTheNextCycle) {
  EXPECT_FALSE(wait_for_reclamation(second_file_));
  EXPECT_TRUE(wait_for_reclamation(second_file_, 3min));
}

TEST_F(ReclamationPacingTest, NearlyFullDataDisksEndThePause) {
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    SimulatedDisk& disk = cluster_.get_data_disk(node, 0);
    ASSERT_TRUE(
        is_ok(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(80 << 20)));
    disk.set_capacity(disk.get_used_bytes() / 100 * 123);
  }
  EXPECT_TRUE(wait_for_reclamation(second_file_));
  // A cluster without any space would restrict writes, which ends the pause too.
  const auto usage = client_.run_task(client_.get_session().call(GetUsageRequest())).value();
  EXPECT_GT(usage.available_bytes, 0);
  EXPECT_LT(usage.available_bytes, usage.total_bytes / 10);
}

}  // namespace
}  // namespace reelfs::simulation
