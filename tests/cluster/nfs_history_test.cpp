// The simulation's workloads and checker, over NFS against real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <deque>

#include "checker/check_history.h"
#include "checker/workloads/workload.h"
#include "cli/config/client_config.h"
#include "cluster/cluster_fixture.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/real/tcp_record_network.h"
#include "runtime/real/wait_until.h"
#include "runtime/wait_for_all.h"

namespace reelfs::cluster_test {
namespace {

// Lives on one event loop.
class NfsRecording {
 public:
  NfsRecording(Network& network, client::ClientOptions options,
               std::vector<std::string> nfs_addresses)
      : nfs_addresses_(std::move(nfs_addresses)), client_(network, std::move(options)) {}

  Task<Status> create_workloads() {
    CO_RETURN_IF_ERROR(co_await auditor_.open_session());
    for (const auto create_workload :
         {checker::create_namespace_workload, checker::create_move_workload,
          checker::create_hot_directory_workload, checker::create_lock_workload,
          checker::create_frame_workload}) {
      checker::Workload& workload = *workloads_.emplace_back(create_workload(random_));
      CO_RETURN_IF_ERROR(co_await workload.create_scope(
          auditor_, {kRootInode, fmt::format("scope{}", workloads_.size())}));
    }
    co_return Status();
  }

  // Each workload has two NFS workers and a native one. Returns the violations.
  Task<std::vector<std::string>> run_and_check() {
    std::vector<Task<Status>> tasks;
    for (const auto& workload : workloads_) {
      for (const bool uses_nfs : {true, true, false}) {
        checker::Worker& worker =
            workers_.emplace_back(run_, client_, checker::ClientId(), random_.generate_bits());
        if (uses_nfs) worker.enable_nfs(record_network_, nfs_addresses_);
        tasks.push_back(workload->run_worker(worker));
      }
    }
    for (const Status& status : co_await wait_for_all(std::move(tasks))) {
      if (!status) co_return std::vector{describe_error(status.error())};
    }
    for (const auto& workload : workloads_) co_await workload->read_final_state(auditor_);
    co_return checker::check_history(recorder_.get_history());
  }

  void stop_workloads() { run_.is_stopping = true; }
  size_t get_operation_count() { return recorder_.get_history().operations.size(); }

 private:
  std::vector<std::string> nfs_addresses_;
  Random random_{get_loop().generate_random()};
  TcpRecordNetwork record_network_;
  client::Client client_;
  checker::Recorder recorder_{[] { return get_loop().get_time().time_since_epoch(); }};
  checker::WorkloadRun run_{.recorder = recorder_, .burst_period = 30ms};
  checker::Worker auditor_{run_, client_, checker::ClientId(), random_.generate_bits()};
  std::deque<checker::Worker> workers_;
  std::vector<std::unique_ptr<checker::Workload>> workloads_;
};

using NfsHistoryTest = ClusterFixture;

TEST_F(NfsHistoryTest, HistoryIsLinearizableWhileNodesAreKilledAndPaused) {
  constexpr size_t kNodeCount = 3;
  constexpr size_t kOperationsPerPhase = 500;
  ASSERT_TRUE(start_cluster(kNodeCount));
  const auto config = cli::load_client_config(get_path("cluster/client.toml")).value();
  const auto process = cli::create_client_process(config).value();
  EventLoop& loop = process->create_loop("workloads");
  std::optional<NfsRecording> recording;
  NfsRecording& active = *run_on_loop(loop, [&] {
    return &recording.emplace(
        process->get_network(), config.client,
        std::vector{get_node(0).nfs_address, get_node(1).nfs_address, get_node(2).nfs_address});
  });
  EXPECT_TRUE(run_task_on_loop(loop, active.create_workloads()));
  auto violations = std::async([&] { return run_task_on_loop(loop, active.run_and_check()); });
  const auto wait_for_progress = [&] {
    const auto get_count = [&] {
      return run_on_loop(loop, [&] { return active.get_operation_count(); });
    };
    const size_t expected_count = get_count() + kOperationsPerPhase;
    EXPECT_TRUE(wait_until([&] { return get_count() >= expected_count; }));
  };

  for (size_t index = 0; index < kNodeCount; ++index) {
    wait_for_progress();
    EXPECT_TRUE(kill_nodes({index}));
    wait_for_progress();
    EXPECT_TRUE(start_node(index));
    const pid_t paused_pid = get_node((index + 1) % kNodeCount).pid;
    kill(paused_pid, SIGSTOP);
    wait_for_progress();
    kill(paused_pid, SIGCONT);
  }
  run_on_loop(loop, [&] { active.stop_workloads(); });
  EXPECT_THAT(violations.get(), testing::IsEmpty());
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
