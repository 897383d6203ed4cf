// A cluster of five nodes survives two failures without an administrator.
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

class DoubleFailureTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(5));
    ASSERT_TRUE(wait_until_healthy());
    ASSERT_TRUE(render_frames("old_frames"));
  }

  // Each run creates a new tree, with directories on every shard.
  Outcome render_frames(const std::string& manifest) const {
    return run_script(
        fmt::format("reelfs bench render --config cluster/client.toml --sessions 4 --duration 1 "
                    "--texture-size 4KiB --manifest {0}; test $(wc -l <{0}) -ge 2",
                    manifest));
  }
  Outcome start_after_reboot(size_t node_index) const {
    std::filesystem::remove_all(get_node(node_index).volatile_directory);
    return start_node(node_index);
  }
  void verify_service_without(const std::vector<size_t>& absent_nodes) const {
    ASSERT_TRUE(run_script(R"sh(
      until { reelfs status --config cluster/client.toml --json || true; } | jq -e 'all(.shards[]; .leader != null)'; do
        sleep 0.5
      done
    )sh"));
    EXPECT_TRUE(
        run_script("reelfs bench verify --config cluster/client.toml --manifest old_frames"));
    EXPECT_TRUE(render_frames("new_frames"));
    for (const size_t node_index : absent_nodes) ASSERT_TRUE(start_after_reboot(node_index));
    ASSERT_TRUE(wait_until_healthy());
    EXPECT_TRUE(run_fsck());
  }
};

TEST_F(DoubleFailureTest, ClusterServesWithTwoDeadNodes) {
  ASSERT_TRUE(kill_nodes({0, 2}));
  verify_service_without({0, 2});
}

TEST_F(DoubleFailureTest, ClusterServesWithOneDeadAndOneRebootedNode) {
  ASSERT_TRUE(kill_nodes({0, 1}));
  ASSERT_TRUE(start_after_reboot(1));
  verify_service_without({0});
}

TEST_F(DoubleFailureTest, ClusterServesAfterAPowerCutFromWhichOneNodeDoesNotReturn) {
  ASSERT_TRUE(kill_nodes({0, 1, 2, 3, 4}));
  for (const size_t node_index : {1, 2, 3, 4}) ASSERT_TRUE(start_after_reboot(node_index));
  verify_service_without({0});
}

}  // namespace
}  // namespace reelfs::cluster_test
