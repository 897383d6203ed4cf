// A node that returns before it is declared dead catches up from the log.
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class LogRetentionTest : public SimulatedTest {
 protected:
  static constexpr NodeId kAbsentNode{2};
  static constexpr Duration kAbsenceTimeout = 1min;
  // Includes the free segments, and those that groups get for compacting.
  static constexpr size_t kNormalSegmentLimit = 10;

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.node.log = {.segment_bytes = 8192,
                        .retained_segment_count = 2,
                        .extended_segment_count = 200,
                        .follower_absence_timeout = kAbsenceTimeout,
                        .reserve_bytes = 65536};
    return options;
  }

  LogRetentionTest() {
    cluster_.get_host(kAbsentNode).cut_power();
    for (int index = 0; index < 400; ++index) {
      client_.create_file(kRootInode, fmt::format("{:0200}", index));
      simulator_.run_for(50ms);
    }
  }

  size_t count_segments_of_largest_log() {
    size_t maximum_count = 0;
    for (NodeId node; node < kAbsentNode; node = node.get_next()) {
      maximum_count = std::max<size_t>(
          maximum_count, std::ranges::count_if(
                             cluster_.get_host(node).get_data_disk().list_file_paths(),
                             [](const auto& path) { return path.starts_with("raft/segment-"); }));
    }
    return maximum_count;
  }

  // Returns the number of shards that the node copies.
  uint64_t restart_absent_node() {
    cluster_.start_node(kAbsentNode);
    EXPECT_TRUE(is_ok(cluster_.wait_until_healthy()));
    return simulator_.get_hooks().get_coverage_count("raft.install_snapshot");
  }

  SimulatedCluster cluster_{simulator_, make_options()};
  TestClient client_{cluster_};
};

TEST_F(LogRetentionTest, RebootedNodeCopiesNoShardAndTheLogShrinksAgain) {
  EXPECT_GT(count_segments_of_largest_log(), 2 * kNormalSegmentLimit);
  EXPECT_EQ(restart_absent_node(), 0);
  simulator_.run_for(30s);
  EXPECT_LE(count_segments_of_largest_log(), kNormalSegmentLimit);
  EXPECT_TRUE(cluster_.run_fsck().is_clean());
}

TEST_F(LogRetentionTest, LogShrinksAfterTheAbsenceTimeout) {
  simulator_.run_for(kAbsenceTimeout + 10s);
  EXPECT_LE(count_segments_of_largest_log(), kNormalSegmentLimit);
  EXPECT_GT(restart_absent_node(), 0);
}

}  // namespace
}  // namespace reelfs::simulation
