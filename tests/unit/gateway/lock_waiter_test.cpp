#include "client/file/open_file.h"
#include "file_cluster_test.h"
#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

class LockWaiterTest : public FileClusterTest {
 protected:
  using Reply = Future<Result<std::optional<FileLock>>>;

  static constexpr uint64_t kWaiterCount = 200;

  [[nodiscard]] FileLock make_lock(uint64_t owner, LockType type, uint64_t byte = 0) const {
    return {session_->get_id(), LockOwnerId(owner), LockFamily::kByteRange, type, byte, byte};
  }
  Task<> set_lock(InodeId inode, FileLock lock) {
    EXPECT_FALSE((co_await session_->call(SetLockRequest{.inode = inode, .lock = lock})).value());
  }
  // The owners 1 to kWaiterCount wait for byte 0, which owner 0 holds.
  Task<> start_waiters(InodeId inode, LockType type, Duration interval = {}) {
    co_await set_lock(inode, make_lock(0, LockType::kExclusive));
    for (uint64_t owner = 1; owner <= kWaiterCount; ++owner) {
      replies_.push_back(
          start_on_loop(simulator_.get_test_process().get_main_loop(),
                        send_request(TestLockRequest{inode, make_lock(owner, type), 1s})));
      if (interval > Duration()) co_await sleep_for(interval);
    }
    co_await sleep_for(100ms);
  }
  Task<> hold_lock(InodeId inode, Duration hold_time) {
    const auto session = (co_await client::Session::create_session(client_)).value();
    const auto file =
        (co_await session->open_file({}, inode, {.access_mask = kAccessWrite})).value();
    EXPECT_TRUE(is_ok(co_await file->wait_for_lock({.type = LockType::kExclusive})));
    co_await sleep_for(hold_time);
    EXPECT_TRUE(is_ok(co_await file->close_file()));
  }
  [[nodiscard]] size_t count_replies() const {
    return std::ranges::count_if(replies_, &Reply::is_ready);
  }

  std::vector<Reply> replies_;
};

CO_TEST_F(LockWaiterTest, WaitersShareTheDecodingOfTheLocks) {
  const InodeId inode = co_await create_file();
  co_await start_waiters(inode, LockType::kExclusive);
  const uint64_t initial_count = get_coverage_count("file.locks_decoded");
  co_await set_lock(inode, make_lock(0, LockType::kShared, 5));
  co_await sleep_for(100ms);
  EXPECT_LE(get_coverage_count("file.locks_decoded") - initial_count, 3);
  EXPECT_EQ(count_replies(), 0);
  for (const Reply& reply : replies_) EXPECT_TRUE((co_await reply.get_value()).value());
}

CO_TEST_F(LockWaiterTest, ReleaseAnswersFewOfTheWaitersThatExcludeEachOther) {
  const InodeId inode = co_await create_file();
  co_await start_waiters(inode, LockType::kExclusive);
  co_await set_lock(inode, make_lock(0, LockType::kUnlock));
  co_await sleep_for(100ms);
  EXPECT_GE(count_replies(), 1);
  EXPECT_LE(count_replies(), 2);
  // None of those takes the lock, so the others learn at their timeout that it is free.
  for (const Reply& reply : replies_) EXPECT_FALSE((co_await reply.get_value()).value());
}

CO_TEST_F(LockWaiterTest, WaitersAreAnsweredInTheOrderOfTheirRequests) {
  const InodeId inode = co_await create_file();
  co_await start_waiters(inode, LockType::kExclusive, /*interval=*/2ms);
  for (uint64_t owner = 1; owner <= 5; ++owner) {
    co_await set_lock(inode, make_lock(owner - 1, LockType::kUnlock));
    co_await sleep_for(20ms);
    EXPECT_EQ(count_replies(), owner);
    EXPECT_TRUE(replies_[owner - 1].is_ready());
    co_await set_lock(inode, make_lock(owner, LockType::kExclusive));
  }
  for (const Reply& reply : replies_) EXPECT_TRUE(is_ok(co_await reply.get_value()));
}

CO_TEST_F(LockWaiterTest, ReleaseWakesOnlyTheFirstWaitersOfItsRange) {
  const InodeId inode = co_await create_file();
  co_await start_waiters(inode, LockType::kExclusive);
  const uint64_t initial_count = get_coverage_count("file.lock_tested");
  for (const LockType type : {LockType::kExclusive, LockType::kUnlock})
    co_await set_lock(inode, make_lock(0, type, 5));
  co_await sleep_for(20ms);
  EXPECT_EQ(get_coverage_count("file.lock_tested"), initial_count);
  co_await set_lock(inode, make_lock(0, LockType::kUnlock));
  co_await sleep_for(20ms);
  EXPECT_EQ(count_replies(), 1);
  EXPECT_EQ(get_coverage_count("file.lock_tested") - initial_count, 2);
  for (const Reply& reply : replies_) EXPECT_TRUE(is_ok(co_await reply.get_value()));
}

CO_TEST_F(LockWaiterTest, UpgradeOvertakesAWaiterThatItsSharedLockBlocks) {
  const InodeId inode = co_await create_file();
  for (const uint64_t owner : {1, 2}) co_await set_lock(inode, make_lock(owner, LockType::kShared));
  for (const uint64_t owner : {3, 1}) {
    replies_.push_back(start_on_loop(
        simulator_.get_test_process().get_main_loop(),
        send_request(TestLockRequest{inode, make_lock(owner, LockType::kExclusive), 1s})));
    co_await sleep_for(20ms);
  }
  co_await set_lock(inode, make_lock(2, LockType::kUnlock));
  co_await sleep_for(20ms);
  EXPECT_TRUE(replies_[1].is_ready());
  EXPECT_FALSE((co_await replies_[1].get_value()).value());
  EXPECT_TRUE((co_await replies_[0].get_value()).value());
}

CO_TEST_F(LockWaiterTest, LongQueuePollsLessThanOncePerSecondAndKeepsTheLockBusy) {
  constexpr Duration kHoldTime = 200ms;
  constexpr Duration kQueueDuration = kHoldTime * static_cast<int64_t>(kWaiterCount);
  const InodeId inode = co_await create_file();
  std::vector<Task<>> holders;
  while (holders.size() < kWaiterCount) holders.push_back(hold_lock(inode, kHoldTime));
  const Duration start_time = simulator_.get_time();
  co_await wait_for_all(std::move(holders));
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, (kQueueDuration + 5s) / 1ms);
  // The mean wait is half of kQueueDuration, and a poll of 1 s tests the lock twice.
  EXPECT_LT(get_coverage_count("file.lock_tested"), kWaiterCount * (kQueueDuration / 1s) * 2 / 3);
}

CO_TEST_F(LockWaiterTest, ReleaseAnswersAllSharedWaiters) {
  const InodeId inode = co_await create_file();
  co_await start_waiters(inode, LockType::kShared);
  co_await set_lock(inode, make_lock(0, LockType::kUnlock));
  co_await sleep_for(100ms);
  EXPECT_EQ(count_replies(), kWaiterCount);
  for (const Reply& reply : replies_) EXPECT_FALSE((co_await reply.get_value()).value());
}

}  // namespace
}  // namespace reelfs::gateway
