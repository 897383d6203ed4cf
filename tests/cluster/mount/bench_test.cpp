// The workloads of reelfs bench on real mounts.
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

using MountBenchTest = ClusterFixture;

TEST_F(MountBenchTest, TwoProcessesRunTheFarmAndLeaveNoMount) {
  ASSERT_TRUE(start_cluster(3));
  EXPECT_TRUE(run_script(R"(
    export TMPDIR=$PWD/mounts
    mkdir mounts
    reelfs echo-server 127.0.0.1:900 >/dev/null 2>&1 &
    trap "kill $!" EXIT
    run_farm() {
      reelfs bench farm --config cluster/client.toml --sessions 6 --duration 3 --move-rate 6 \
        --directory-count 16 \
        --echo-address 127.0.0.1:900 --group test --process-count 2 --process-index "$1" --json
    }
    run_farm 1 >/dev/null &
    run_farm 0 >report
    wait $!
    jq --exit-status '[.phases | .warm_stat, .create, .move, .echo_chain | .operation_count] +
      [.mount_cpu_us_per_operation, .packets_per_operation] | min > 0' report
    rmdir mounts)"));
}

TEST_F(MountBenchTest, LargeFramesAreWrittenAndPlayedBack) {
  ASSERT_TRUE(start_cluster(3));
  EXPECT_TRUE(run_script(R"(
    for workload in stream playback; do
      reelfs bench $workload --config cluster/client.toml --sessions 2 --rate 8 --duration 1 \
        --frame-size 20MB --frame-space 40MB --json | jq --exit-status '.operation_count > 0'
    done)"));
}

TEST_F(MountBenchTest, StormPassesAndDetectsAForeignChange) {
  ASSERT_TRUE(start_cluster(3));
  const std::string storm =
      "reelfs bench storm --protocol mount --config cluster/client.toml --sessions 3";
  ASSERT_TRUE(mount_through_node(0, "a"));
  EXPECT_TRUE(expect_failure(storm + R"( --duration 10 &
    until sequence=$(find a -name 'sequence*' -print -quit) && [[ $sequence ]]; do sleep 0.1; done
    touch "$sequence/foreign"
    wait $!)",
                             1, "differs from the acknowledged entries"));
  EXPECT_TRUE(run_script(storm + " --duration 1"));
}

}  // namespace
}  // namespace reelfs::cluster_test
