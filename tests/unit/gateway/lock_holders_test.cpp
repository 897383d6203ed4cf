// Files that many sessions have locked.
#include <gtest/gtest-spi.h>

#include "file_cluster_test.h"

namespace reelfs::gateway {
namespace {

class LockHoldersTest : public FileClusterTest {
 protected:
  static constexpr size_t kHolderCount = 300;

  LockHoldersTest() : FileClusterTest(/*lock_limit=*/kHolderCount) {}

  Task<Result<std::optional<FileLock>>> set_lock(SessionId session, LockType type, uint64_t byte) {
    const FileLock lock{session, LockOwnerId(), LockFamily::kByteRange, type, byte, byte};
    return send_request(SetLockRequest{make_request_id(session), inode_, lock});
  }
  // Holder `index` locks the byte `index`.
  Task<> lock_records() {
    inode_ = co_await create_file();
    while (holders_.size() < kHolderCount) {
      holders_.push_back(co_await create_silent_session());
      EXPECT_FALSE(
          (co_await set_lock(holders_.back(), LockType::kExclusive, holders_.size() - 1)).value());
    }
  }
  Task<InodeId> lock_new_file(size_t index) {
    const SessionId session = session_->get_id();
    inode_ = co_await create_file(std::to_string(index));
    for (uint64_t byte = 0; byte < 2 * kHolderCount; byte += 2) {
      const FileLock lock{session,           LockOwnerId(), LockFamily::kByteRange,
                          LockType::kShared, byte,          byte};
      EXPECT_FALSE(
          (co_await session_->call(SetLockRequest{.inode = inode_, .lock = lock})).value());
    }
    co_return inode_;
  }
  Task<uint64_t> count_reloaded_locks(InodeId inode) {
    const uint64_t initial_count = get_coverage_count("file.lock_visited");
    EXPECT_TRUE(is_ok(co_await send_request(
        TestLockRequest{inode, {.session = session_->get_id(), .type = LockType::kShared}})));
    co_return get_coverage_count("file.lock_visited") - initial_count;
  }
  Task<size_t> count_lock_rows() {
    using enum metadata::Table;
    size_t row_count = 0;
    for (const metadata::Table table : {kFileLocks, kDividedLocks, kLockedInode})
      row_count += co_await count_rows(table);
    co_return row_count;
  }

  InodeId inode_;
  std::vector<SessionId> holders_;
};

CO_TEST_F(LockHoldersTest, ChangeNeitherRewritesNorVisitsTheLocksOfOtherSessions) {
  co_await lock_records();
  for (const storage::Row& row : co_await scan_rows(metadata::Key(metadata::Table::kFileLocks)))
    EXPECT_LT(row.value.size(), 64);
  const uint64_t initial_count = get_coverage_count("file.lock_visited");
  for (const LockType type : {LockType::kUnlock, LockType::kShared, LockType::kExclusive})
    EXPECT_FALSE((co_await set_lock(holders_[100], type, 100)).value());
  EXPECT_LE(get_coverage_count("file.lock_visited") - initial_count, 4);
}

CO_TEST_F(LockHoldersTest, CacheAboveItsThresholdEvictsOnlyIdleFiles) {
  constexpr size_t kFileCount = 18;
  std::vector<InodeId> inodes;
  while (inodes.size() < kFileCount) inodes.push_back(co_await lock_new_file(inodes.size()));
  for (const InodeId inode : inodes) EXPECT_EQ(co_await count_reloaded_locks(inode), 0);
  for (size_t index = kFileCount; index < kFileCount + 2; ++index) {
    co_await sleep_for(5min);
    EXPECT_EQ(co_await count_reloaded_locks(inodes[0]), 0);
    co_await lock_new_file(index);
  }
  EXPECT_EQ(co_await count_reloaded_locks(inodes[0]), 0);
  EXPECT_EQ(co_await count_reloaded_locks(inodes[1]), kHolderCount);
}

CO_TEST_F(LockHoldersTest, KnownIssueLocksOfOneSessionShareNoLargeRow) {
  co_await lock_new_file(0);
  size_t largest_size = 0;
  for (const storage::Row& row : co_await scan_rows(metadata::Key(metadata::Table::kFileLocks)))
    largest_size = std::max(largest_size, row.value.size());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(largest_size, 1024), "largest_size");
}

CO_TEST_F(LockHoldersTest, ConflictsAndTheLimitOutlastALeaderChange) {
  co_await lock_records();
  co_await restart_leader(kRootShard);
  for (size_t index = 1; index < kHolderCount; index += 13) {
    const auto conflict = (co_await set_lock(holders_[0], LockType::kShared, index)).value();
    EXPECT_EQ(conflict.value_or(FileLock()).session, holders_[index]);
  }
  EXPECT_TRUE(is_error(co_await set_lock(holders_[0], LockType::kShared, kHolderCount),
                       ErrorCode::kTooManyLocks));
  EXPECT_FALSE((co_await set_lock(holders_[1], LockType::kUnlock, 1)).value());
  EXPECT_FALSE((co_await set_lock(holders_[0], LockType::kShared, 1)).value());
}

CO_TEST_F(LockHoldersTest, EndOfASessionReleasesOnlyItsLocksAndTheLastLeavesNoRow) {
  co_await lock_records();
  CO_ASSERT_OK(co_await send_request(CloseSessionRequest{holders_[1]}));
  co_await sleep_for(5s);
  EXPECT_FALSE((co_await set_lock(holders_[0], LockType::kShared, 1)).value());
  EXPECT_TRUE((co_await set_lock(holders_[0], LockType::kShared, 2)).value());
  co_await sleep_for(2min);
  EXPECT_EQ(co_await count_lock_rows(), 0);
}

CO_TEST_F(LockHoldersTest, ReclamationErasesAllLockRows) {
  inode_ = co_await create_file();
  for (uint64_t index = 0; index < 40; ++index) {
    const FileLock lock{session_->get_id(), LockOwnerId(index), {}, LockType::kShared};
    CO_ASSERT_OK(co_await session_->call(SetLockRequest{.inode = inode_, .lock = lock}));
  }
  EXPECT_EQ(co_await count_rows(metadata::Table::kDividedLocks), 1);
  CO_ASSERT_OK(co_await session_->remove_entry({}, {kRootInode, "file"}));
  co_await sleep_for(20s);
  EXPECT_EQ(co_await count_lock_rows(), 0);
}

}  // namespace
}  // namespace reelfs::gateway
