// The render workload records each acknowledged frame in a manifest while nodes and disks fail.
#include <future>

#include "base/time.h"
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

class DurabilityTest : public ClusterFixture {
 protected:
  Outcome run_render(Duration duration, const std::string& manifest = "frames") const {
    return run_script(
        fmt::format("reelfs bench render --config cluster/client.toml --sessions 16 --duration {} "
                    "--manifest {} "
                    "--frame-space 256MiB --json",
                    duration / 1s, manifest));
  }
  Outcome wait_for_first_frames() const {
    return run_script("until [[ -e frames && $(wc -l <frames) -ge 20 ]]; do sleep 0.05; done");
  }
  Outcome verify_frames(const std::string& manifest = "frames") const {
    return run_script(fmt::format(
        "test $(wc -l <{0}) -ge 2; reelfs bench verify --config cluster/client.toml --manifest {0}",
        manifest));
  }
  // fsck compares the replicas. The frames are then read while node 0 is needed for a majority.
  void verify_recovery_of_node_0(const std::vector<std::string>& manifests) const {
    ASSERT_TRUE(wait_until_healthy());
    EXPECT_TRUE(run_fsck());
    ASSERT_TRUE(kill_nodes({1}));
    for (const std::string& manifest : manifests) EXPECT_TRUE(verify_frames(manifest));
  }
};

TEST_F(DurabilityTest, RenderSeesNoErrorWhileNodesAreKilledInTurn) {
  constexpr size_t kNodeCount = 5;
  ASSERT_TRUE(start_cluster(kNodeCount));
  std::future<Outcome> render = std::async(std::launch::async, [&] { return run_render(25s); });
  ASSERT_TRUE(wait_for_first_frames());
  for (size_t index = 0; render.wait_for(0s) == std::future_status::timeout; ++index) {
    ASSERT_TRUE(kill_nodes({index % kNodeCount}));
    render.wait_for(2s);
    ASSERT_TRUE(start_node(index % kNodeCount));
    ASSERT_TRUE(wait_until_healthy());
  }
  EXPECT_TRUE(render.get());
  EXPECT_TRUE(run_fsck());
}

TEST_F(DurabilityTest, AcknowledgedFramesSurviveTheDeathOfEveryProcess) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(run_script(R"sh(
    reelfs bench render --config cluster/client.toml --sessions 16 --duration 600 --manifest frames &
    trap 'kill -KILL $! $(jq ".nodes[].pid" cluster/cluster.json)' EXIT
    until [[ -e frames && $(wc -l <frames) -ge 100 ]]; do kill -0 $!; sleep 0.05; done
  )sh"));
  ASSERT_TRUE(start_cluster(3));
  EXPECT_TRUE(verify_frames());
  EXPECT_TRUE(run_fsck());
}

TEST_F(DurabilityTest, ClusterRecoversWhenEveryMachineHasRebooted) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(run_render(2s));
  ASSERT_TRUE(kill_nodes({0, 1, 2}));
  ASSERT_TRUE(run_script("jq -r '.nodes[].volatile_directory' cluster/cluster.json | xargs rm -r"));
  ASSERT_TRUE(start_cluster(3));
  verify_recovery_of_node_0({"frames"});
}

TEST_F(DurabilityTest, EmptiedNodeGetsItsDataBack) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(run_render(2s));
  ASSERT_TRUE(kill_nodes({0}));
  ASSERT_TRUE(run_script("rm -r cluster/node-0/data"));
  ASSERT_TRUE(start_node(0));
  verify_recovery_of_node_0({"frames"});
}

TEST_F(DurabilityTest, NodeRestoredFromAnOldCopyCatchesUp) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(run_render(2s, "old_frames"));
  ASSERT_TRUE(kill_nodes({0}));
  ASSERT_TRUE(run_script("cp -a cluster/node-0/data backup"));
  ASSERT_TRUE(start_node(0));
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_TRUE(run_render(2s, "new_frames"));
  ASSERT_TRUE(kill_nodes({0}));
  ASSERT_TRUE(run_script("rm -r cluster/node-0/data; mv backup cluster/node-0/data"));
  ASSERT_TRUE(start_node(0));
  verify_recovery_of_node_0({"old_frames", "new_frames"});
}

TEST_F(DurabilityTest, EmptiedMajorityDoesNotFormANewFileSystem) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(kill_nodes({0, 1}));
  ASSERT_TRUE(run_script("rm -r cluster/node-{0,1}/data"));
  ASSERT_TRUE(start_node(0));
  ASSERT_TRUE(start_node(1));
  // Many election timeouts pass, in which a wrong bootstrap would elect leaders.
  EXPECT_TRUE(
      expect_failure("sleep 5; reelfs status --config cluster/client.toml --json | jq -r .health",
                     1, "unavailable"));
}

}  // namespace
}  // namespace reelfs::cluster_test
