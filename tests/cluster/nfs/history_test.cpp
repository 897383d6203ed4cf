// The simulation's workloads and checker, over NFS against real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <random>

#include "checker/check_history.h"
#include "cli/config/client_config.h"
#include "cluster/support/cluster_fixture.h"
#include "history/recording.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

using NfsHistoryTest = ClusterFixture;

TEST_F(NfsHistoryTest, HistoryIsLinearizableWhileNodesAreKilledAndPaused) {
  constexpr size_t kNodeCount = 3;
  constexpr size_t kOperationsPerPhase = 1500;
  ASSERT_TRUE(start_cluster(kNodeCount));
  const auto config = cli::load_client_config(get_path("cluster/client.toml")).value();
  const auto process = cli::create_client_process(config).value();
  EventLoop& loop = process->create_loop("workloads");
  const history::RecordingOptions options{
      .client = config.client,
      .nfs_clients = {{get_node(0).nfs_address, get_node(1).nfs_address, get_node(2).nfs_address}},
      .workload_names = {"namespace", "move", "hot_directory", "content", "lock", "frame"},
      .seed = std::random_device()(),
      .burst_period = 30ms};
  std::optional<history::Recording> recording;
  history::Recording& active =
      *run_on_loop(loop, [&] { return &recording.emplace(*process, options); });
  EXPECT_TRUE(run_task_on_loop(loop, active.start_workloads()));
  const auto wait_for_progress = [&] {
    const auto get_count = [&] {
      return run_on_loop(loop, [&] { return active.get_history().operations.size(); });
    };
    const size_t expected_count = get_count() + kOperationsPerPhase;
    EXPECT_TRUE(wait_until([&] { return get_count() >= expected_count; }));
  };

  for (size_t index = 0; index < kNodeCount; ++index) {
    wait_for_progress();
    EXPECT_TRUE(run_task_on_loop(loop, active.apply_event("failure")));
    EXPECT_TRUE(kill_nodes({index}));
    wait_for_progress();
    EXPECT_TRUE(start_node(index));
    const pid_t paused_pid = get_node((index + 1) % kNodeCount).pid;
    EXPECT_TRUE(run_task_on_loop(loop, active.apply_event("failure")));
    kill(paused_pid, SIGSTOP);
    wait_for_progress();
    kill(paused_pid, SIGCONT);
    EXPECT_TRUE(run_task_on_loop(loop, active.apply_event("recovered")));
  }
  EXPECT_TRUE(run_task_on_loop(loop, active.finish_workloads()));
  EXPECT_THAT(
      run_on_loop(
          loop,
          [&] { return checker::check_history(active.get_history(), {.call_timeout = 30s}); }),
      testing::IsEmpty());
  run_on_loop(loop, [&] { recording.reset(); });
  process->stop_threads();
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_TRUE(run_fsck());
}

TEST_F(NfsHistoryTest, RenderBenchmarkVerifiesEveryAnswerOverNfs) {
  ASSERT_TRUE(start_cluster(3));
  EXPECT_TRUE(run_script(
      "reelfs bench render --protocol nfs --config cluster/client.toml --sessions 4 --duration 1 "
      "--json",
      R"("protocol":"nfs")"));
}

}  // namespace
}  // namespace reelfs::cluster_test
