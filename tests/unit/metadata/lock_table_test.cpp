#include "metadata/transaction/lock_table.h"

#include <list>

#include "runtime/task_scope.h"
#include "support/simulated_test.h"

namespace reelfs::metadata {
namespace {

constexpr LockKey kLockedInode{LockScope::kInode, InodeId(7)};
constexpr LockClaim kSharedClaim{kLockedInode, LockMode::kShared};
constexpr LockClaim kExclusiveClaim{kLockedInode, LockMode::kExclusive};

class LockTableTest : public SimulatedTest {
 protected:
  static Age make_age(int seconds) { return {WallTime(std::chrono::seconds(seconds))}; }

  static Task<Status> acquire_claim(LockHolder& holder, LockClaim claim,
                                    WaitPolicy policy = WaitPolicy::kWaitForYounger) {
    return holder.acquire_locks({claim}, policy, 1s);
  }
  static Task<> store_status(Task<Status> task, std::optional<Status>& status) {
    status = co_await task;
  }

  static Task<> acquire_and_release(LockHolder& holder, LockClaim claim, size_t& grant_count) {
    if (co_await acquire_claim(holder, claim, WaitPolicy::kWaitForAny)) ++grant_count;
    holder.release_locks();
  }
  // Queues `waiter_count` claims behind an exclusive one, and every other of them is `odd_claim`.
  Task<uint64_t> count_visits_per_waiter(int waiter_count, LockClaim odd_claim) {
    const auto get_visit_count = [this] {
      return simulator_.get_hooks().get_coverage_count("metadata.lock_claimant_visited");
    };
    const uint64_t initial_count = get_visit_count();
    LockHolder first(table_, make_age(0));
    first.restore_locks({kExclusiveClaim});
    std::list<LockHolder> waiters;
    size_t grant_count = 0;
    TaskScope scope;
    for (int index = 1; index <= waiter_count; ++index) {
      scope.spawn_task(acquire_and_release(waiters.emplace_back(table_, make_age(index)),
                                           index % 2 == 0 ? kExclusiveClaim : odd_claim,
                                           grant_count));
    }
    first.release_locks();
    co_await sleep_for(2s);
    EXPECT_EQ(grant_count, waiter_count);
    co_return (get_visit_count() - initial_count) / waiter_count;
  }

  LockTable table_;
};

CO_TEST_F(LockTableTest, SharedClaimsCoexistAndYoungerExclusiveClaimDies) {
  LockHolder first(table_, make_age(1));
  LockHolder second(table_, make_age(2));
  LockHolder third(table_, make_age(3));
  CO_ASSERT_OK(co_await acquire_claim(first, kSharedClaim));
  CO_ASSERT_OK(co_await acquire_claim(second, kSharedClaim));
  const TimePoint start = get_loop().get_time();
  EXPECT_TRUE(has_error(co_await acquire_claim(third, kExclusiveClaim), ErrorCode::kConflict));
  EXPECT_EQ(get_loop().get_time(), start);
}

CO_TEST_F(LockTableTest, WaitingOlderClaimIsNotStarvedByYoungerSharedClaims) {
  LockHolder oldest(table_, make_age(1));
  LockHolder holder(table_, make_age(2));
  LockHolder later_holder(table_, make_age(3));
  std::optional<Status> oldest_status;
  TaskScope scope;
  CO_ASSERT_OK(co_await acquire_claim(holder, kSharedClaim));
  scope.spawn_task(store_status(acquire_claim(oldest, kExclusiveClaim), oldest_status));
  EXPECT_FALSE(oldest_status.has_value());
  EXPECT_TRUE(has_error(co_await acquire_claim(later_holder, kSharedClaim), ErrorCode::kConflict));
  holder.release_locks();
  co_await sleep_for(1ms);
  EXPECT_TRUE(oldest_status.has_value() && oldest_status->has_value());
}

CO_TEST_F(LockTableTest, WaitersAreGrantedInAgeOrder) {
  LockHolder holder(table_, make_age(9));
  LockHolder younger(table_, make_age(2));
  LockHolder older(table_, make_age(1));
  std::optional<Status> younger_status;
  std::optional<Status> older_status;
  TaskScope scope;
  CO_ASSERT_OK(co_await acquire_claim(holder, kExclusiveClaim));
  scope.spawn_task(store_status(acquire_claim(younger, kExclusiveClaim, WaitPolicy::kWaitForAny),
                                younger_status));
  scope.spawn_task(
      store_status(acquire_claim(older, kExclusiveClaim, WaitPolicy::kWaitForAny), older_status));
  holder.release_locks();
  co_await sleep_for(1ms);
  EXPECT_TRUE(older_status.has_value());
  EXPECT_FALSE(younger_status.has_value());
  older.release_locks();
  co_await sleep_for(1ms);
  EXPECT_TRUE(younger_status.has_value() && younger_status->has_value());
}

CO_TEST_F(LockTableTest, VisitsPerWaiterAreLogarithmicInTheQueueLength) {
  for (const LockClaim& odd_claim : {kExclusiveClaim, kSharedClaim}) {
    const uint64_t short_queue_count = co_await count_visits_per_waiter(64, odd_claim);
    EXPECT_GT(short_queue_count, 0);
    EXPECT_LT(co_await count_visits_per_waiter(8000, odd_claim), 4 * short_queue_count);
  }
}

CO_TEST_F(LockTableTest, ReaderWaitsOnlyForExclusiveIntentsThatPrecedeIt) {
  LockHolder earlier(table_, make_age(1));
  LockHolder later(table_, make_age(2));
  std::optional<Status> reader_status;
  TaskScope scope;
  earlier.restore_locks({kExclusiveClaim});
  EXPECT_FALSE(table_.has_intent(kSharedClaim));
  earlier.mark_as_intent();
  scope.spawn_task(store_status(table_.wait_for_intents({kSharedClaim}), reader_status));
  EXPECT_FALSE(reader_status.has_value());
  earlier.release_locks();
  later.restore_locks({kExclusiveClaim});
  later.mark_as_intent();
  co_await sleep_for(1ms);
  EXPECT_TRUE(reader_status.has_value() && reader_status->has_value());
}

CO_TEST_F(LockTableTest, SharedIntentDoesNotBlockReader) {
  LockHolder intent(table_, make_age(1));
  intent.restore_locks({kSharedClaim});
  intent.mark_as_intent();
  CO_ASSERT_OK(co_await table_.wait_for_intents({kSharedClaim}));
  EXPECT_TRUE(table_.has_intent(kExclusiveClaim));
}

}  // namespace
}  // namespace reelfs::metadata
