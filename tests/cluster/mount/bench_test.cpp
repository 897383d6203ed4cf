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

TEST_F(MountBenchTest, HeadlineTasksShareMountsAndSeeEveryReleaseAndMove) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "a"));
  EXPECT_TRUE(run_script(R"(
    reelfs bench task --config cluster/client.toml --headline --sessions 4 --sessions-per-mount 2 \
      --duration 2 --release-rate 5 --move-rate 50 --json >report
    jq --exit-status '.is_headline == false and .stale_task_count == 0 and
      .phases.first_task.operation_count == 4 and
      .phases.publish.operation_count == 4 * .operation_count and
      .phases.release.operation_count > 0 and .phases.move.operation_count > 0' report
    find a/bench-export/* -type d -printf '%m %G\n' | sort -u | diff - <(echo 2770 50000)
    find a/bench-export -name '*.exr' -printf '%U\n' | sort -u | diff - <(seq 50001 50002))"));
}

TEST_F(MountBenchTest, StaleTaskOnALocalDirectoryFailsTheRunUnlessAllowed) {
  // Version 0 is complete when the shots exist.
  const auto make_script = [](const std::string& option) {
    return R"(directory=$(mktemp -d -p .)
      reelfs bench task --mounts "$directory" --sessions 1 --duration 5 --idle-time 0.1 --json )" +
           option + R"( >report &
      until [[ $(find "$directory" -name shot0) ]]; do sleep 0.05; done
      rm "$directory"/*/software/packages/linux/package3/1.0.released
      exit_code=0
      wait $! || exit_code=$?
      jq -c "[$exit_code, .stale_task_count > 0, .violation_count > 0]" report)";
  };
  EXPECT_TRUE(run_script(make_script(""), "[1,true,true]"));
  EXPECT_TRUE(run_script(make_script("--allow-stale"), "[0,true,false]"));
}

TEST_F(MountBenchTest, OutdatedTimeOfAPackageDirectoryMakesATaskStale) {
  EXPECT_TRUE(expect_failure(R"(mkdir local
    reelfs bench task --mounts local --sessions 1 --duration 5 --idle-time 0.1 &
    until [[ $(find local -name shot0) ]]; do sleep 0.05; done
    touch --date @1 local/*/software/packages/linux/package23
    wait $!)",
                             1, "package23 had modification time 1000000000 ns after a release"));
}

TEST_F(MountBenchTest, OrdinaryUsersOfTheFarmDeleteTheirFiles) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "a"));
  EXPECT_TRUE(run_script(R"(
    reelfs bench farm --config cluster/client.toml --ordinary-users --sessions 2 --duration 2 \
      --move-rate 1 --directory-count 16 --frame-interval 0.1 --delete-after 0 --json >report
    jq --exit-status '.phases | .delete.operation_count > 0 and
      .delete.operation_count == .create.operation_count + .publish.operation_count' report
    find a -name 'tile.*' -o -name '*.exr' | diff - /dev/null)"));
}

TEST_F(MountBenchTest, CountsTheRequestsOfOnePublish) {
  ASSERT_TRUE(start_cluster(3));
  EXPECT_TRUE(run_script(R"(
    reelfs bench hot-publish --config cluster/client.toml --headline --sessions 1 --duration 4 \
      --idle-time 60 --count-requests --json >report
    jq --exit-status '.is_headline and
      (.requests_per_operation | .create == 1 and .rename == 1)' report)"));
}

TEST_F(MountBenchTest, RefusesMoreMountsThanTheThreadLimitAllows) {
  ASSERT_TRUE(start_cluster(1));
  EXPECT_TRUE(expect_failure(
      "ulimit -u 300; reelfs bench farm --config cluster/client.toml --sessions 20 --move-rate 0",
      1, "20 sessions on 20 new mounts need 340 threads, but ulimit -u is 300"));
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
