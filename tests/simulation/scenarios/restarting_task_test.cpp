#include "metadata/restarting_task.h"

#include "support/simulated_test.h"
#include "support/single_voter_store.h"

namespace reelfs::metadata {
namespace {

class RestartingTaskTest : public SimulatedTest {
 protected:
  // Fails until its third run, with an entry that exceeds the size limit.
  Task<Status> write_row() {
    const size_t size = ++run_count_ < 3 ? raft::kMaximumPayloadSize : 1;
    co_return co_await leadership_->execute_step([&](storage::View& view) {
      view.put_row("key", std::string(size, 'x'));
      return Status();
    });
  }

  storage::SingleVoterStore store_{simulator_};
  std::shared_ptr<storage::Leadership> leadership_ =
      simulator_.run_task(store_.get_leadership(ShardId(0)));
  int run_count_ = 0;
  RepeatedTaskFailure failure_;
};

CO_TEST_F(RestartingTaskTest, FailedTaskRunsAgainWithBackoffUntilItSucceeds) {
  const TimePoint start_time = get_loop().get_time();
  co_await run_with_restarts(*leadership_, "test", [this] { return write_row(); }, failure_);
  EXPECT_EQ(run_count_, 3);
  EXPECT_GE(get_loop().get_time() - start_time, 3s);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count(kTaskRestartCoverageName), 2);
}

CO_TEST_F(RestartingTaskTest, OnlyARepeatedFailureIsReportedAndExpires) {
  run_count_ = 1;
  co_await run_with_restarts(*leadership_, "test", [this] { return write_row(); }, failure_);
  EXPECT_EQ(failure_.get_recent_description(), "");
  run_count_ = 0;
  co_await run_with_restarts(*leadership_, "test", [this] { return write_row(); }, failure_);
  co_await sleep_for(1min);
  EXPECT_TRUE(failure_.get_recent_description().starts_with("test: "));
  co_await sleep_for(1min);
  EXPECT_EQ(failure_.get_recent_description(), "");
}

}  // namespace
}  // namespace reelfs::metadata
