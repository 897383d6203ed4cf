#include "client/file/change_history.h"

#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "support/simulated_test.h"

namespace reelfs::client {
namespace {

class ChangeHistoryTest : public SimulatedTest {
 protected:
  ChangeHistoryTest() { history_.observe_attributes({}, {.change_counter = 1}); }

  void record_own_change(uint64_t change_counter) {
    ChangeHistory::PendingChange(history_).record_reply({.change_counter = change_counter});
  }

  Task<> report_base_version(uint64_t change_counter, Future<BaseVersion> result) {
    result.set_value(co_await history_.obtain_base_version(change_counter));
  }

  ChangeHistory history_;
};

CO_TEST_F(ChangeHistoryTest, OnlyACounterWithoutAReplyChangesTheBaseVersion) {
  for (const uint64_t change_counter : {3, 2, 5, 6}) record_own_change(change_counter);
  EXPECT_EQ(co_await history_.obtain_base_version(3), BaseVersion(1));
  EXPECT_EQ(co_await history_.obtain_base_version(5), BaseVersion(5));
  EXPECT_EQ(co_await history_.obtain_base_version(6), BaseVersion(5));
  EXPECT_EQ(co_await history_.obtain_base_version(7), BaseVersion(7));
}

CO_TEST_F(ChangeHistoryTest, WaitsOnlyForEarlierPendingChanges) {
  const Future<BaseVersion> version;
  TaskScope scope;
  std::optional<ChangeHistory::PendingChange> change(std::in_place, history_);
  scope.spawn_task(report_base_version(2, version));
  const ChangeHistory::PendingChange later_change(history_);
  change->record_reply({.change_counter = 2});
  change.reset();
  EXPECT_EQ(co_await version.get_value(), BaseVersion(1));
}

CO_TEST_F(ChangeHistoryTest, UnchangedModificationTimeCoversOnlyASingleChange) {
  const auto make_attributes = [](uint64_t change_counter) {
    return Attributes{.change_time = WallTime(Duration(change_counter)),
                      .change_counter = change_counter};
  };
  history_.observe_attributes(make_attributes(1), make_attributes(2));
  EXPECT_EQ(co_await history_.obtain_base_version(2), BaseVersion(1));
  history_.observe_attributes(make_attributes(2), make_attributes(4));
  EXPECT_EQ(co_await history_.obtain_base_version(4), BaseVersion(4));
}

}  // namespace
}  // namespace reelfs::client
