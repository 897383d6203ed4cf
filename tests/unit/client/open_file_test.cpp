#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/file/write_buffer.h"
#include "runtime/wait_for_all.h"
#include "unit/client/fake_cluster.h"

namespace reelfs::client {
namespace {

using OpenFileTest = FakeClusterTest;

constexpr size_t kMebibyte = size_t{1} << 20;
constexpr FileLock kExclusiveLock{.owner = LockOwnerId(1), .type = LockType::kExclusive};

Task<std::string> read_text(OpenFile& file, uint64_t offset = 0, size_t length = 100) {
  const Result<Bytes> data = co_await file.read_at(offset, length);
  co_return data ? std::string(data->get_view()) : describe_error(data.error());
}

Task<> lose_buffered_write(FakeState& state, OpenFile& file) {
  state.write_error = ErrorCode::kNoSpace;
  EXPECT_TRUE(is_ok(co_await file.write_at(0, Bytes("data"))));
  co_await sleep_for(2 * WriteBuffer::kWriteBackDelay);
  state.write_error.reset();
}

// All locks must have one owner.
LockType get_lock_type(const FakeState& state, uint64_t offset) {
  LockType type = LockType::kUnlock;
  for (const FileLock& lock : state.applied_locks) {
    if (lock.first_byte <= offset && offset <= lock.last_byte) type = lock.type;
  }
  return type;
}

FileLock make_range_lock(LockType type, uint64_t first_byte, uint64_t last_byte) {
  return {.owner = LockOwnerId(1), .type = type, .first_byte = first_byte, .last_byte = last_byte};
}

int count_requests(const FakeState& state) {
  int request_count = 0;
  for (const auto& [address, count] : state.request_counts) request_count += count;
  return request_count - static_cast<int>(state.keep_alives.size());
}

CO_TEST_F(OpenFileTest, LostKeepAlivesDoNotDelayTheNextOnes) {
  state.drops_keep_alives = true;
  co_await sleep_for(3s);
  state.drops_keep_alives = false;
  state.keep_alives.clear();
  EXPECT_TRUE(co_await wait_until([this] { return !state.keep_alives.empty(); }, 5s));
}

CO_TEST_F(OpenFileTest, SmallFileCostsOneCreateAndOneWrite) {
  const int initial_count = count_requests(state);
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await session_->create_file({}, {kRootInode, "a"}));
  for (uint64_t offset = 0; offset < 100; ++offset) {
    CO_ASSERT_OK(co_await file->write_at(offset, Bytes("x")));
  }
  CO_ASSERT_OK(co_await file->close_file());
  EXPECT_EQ(state.content, std::string(100, 'x'));
  EXPECT_EQ(count_requests(state) - initial_count, 2);
}

CO_TEST_F(OpenFileTest, BufferedWritesAreVisibleAndWrittenBackWhenIdle) {
  CO_ASSERT_OK_AND_ASSIGN(const auto writer, co_await open_file());
  CO_ASSERT_OK_AND_ASSIGN(const auto reader, co_await open_file());
  CO_ASSERT_OK(co_await writer->write_at(0, Bytes("first")));
  CO_ASSERT_OK_AND_ASSIGN(const Attributes attributes,
                          co_await session_->get_attributes(kFakeFile));
  EXPECT_EQ(attributes.size, 5);
  EXPECT_TRUE(state.writes.empty());
  EXPECT_EQ(co_await read_text(*reader), "first");

  CO_ASSERT_OK(co_await writer->write_at(5, Bytes("second")));
  EXPECT_TRUE(co_await wait_until([&] { return state.content == "firstsecond"; }, 1s));
}

size_t count_committed_uploads(const FakeState& state) {
  size_t upload_count = 0;
  for (const WriteRequest& write : state.writes) upload_count += write.upload_receipts.size();
  return upload_count;
}

// Writes 40 MiB sequentially, and closes `file`.
Task<> write_stream_in_bounded_memory(Client& client, OpenFile& file, const FakeState& state) {
  const Bytes piece(std::string(kMebibyte / 8, 'x'));
  for (uint64_t offset = 0; offset < 40 * kMebibyte; offset += piece.size()) {
    CO_ASSERT_OK(co_await file.write_at(offset, piece));
    // An uploaded piece stays in memory until its commit.
    EXPECT_LT(client.get_write_budget().get_used_bytes(),
              WriteBuffer::kMinimumUnstoredBytes +
                  (state.uploads.size() - count_committed_uploads(state)) * kMebibyte);
  }
  CO_ASSERT_OK(co_await file.close_file());
  EXPECT_EQ(client.get_write_budget().get_used_bytes(), 0);
}

CO_TEST_F(OpenFileTest, StreamIsPipelinedInBoundedMemory) {
  state.mutation_delay = 50ms;
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  co_await write_stream_in_bounded_memory(client_, *file, state);
  EXPECT_EQ(count_committed_uploads(state), 40);
  EXPECT_GT(state.maximum_pending_upload_count, 4);
}

// Writes `record_count` bytes that are not adjacent, and returns the resulting content.
Task<std::string> write_scattered_records(OpenFile& file, size_t record_count) {
  std::string content(kMebibyte, '\0');
  for (size_t index = 0; index < record_count; ++index) {
    content += {'\0', static_cast<char>('a' + index % 26)};
    EXPECT_TRUE(is_ok(co_await file.write_at(
        content.size() - 1, Bytes::copy_from(content.substr(content.size() - 1)))));
  }
  co_return content;
}

CO_TEST_F(OpenFileTest, ExpiredUploadIsRepeatedAndCommittedInOneRequest) {
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  state.first_valid_receipt = 1;
  const std::string expected = co_await write_scattered_records(*file, 1000);
  CO_ASSERT_OK(co_await file->close_file());
  EXPECT_TRUE(state.content == expected);
  EXPECT_EQ(state.writes.size(), 1);
}

CO_TEST_F(OpenFileTest, FailedUploadsAreReplacedByFewWrites) {
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  state.failing_upload_count = 2;
  const std::string expected = co_await write_scattered_records(*file, 1000);
  CO_ASSERT_OK(co_await file->close_file());
  EXPECT_TRUE(state.content == expected);
  EXPECT_LT(state.writes.size(), 10);
  EXPECT_EQ(client_.get_write_budget().get_used_bytes(), 0);
}

CO_TEST_F(OpenFileTest, RecordsAreWrittenIfEveryUploadExpires) {
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  state.first_valid_receipt = SIZE_MAX;
  const std::string expected = co_await write_scattered_records(*file, 1000);
  CO_ASSERT_OK(co_await file->close_file());
  EXPECT_TRUE(state.content == expected);
  EXPECT_LT(state.uploads.size(), 10);
  EXPECT_EQ(client_.get_write_budget().get_used_bytes(), 0);
}

CO_TEST_F(OpenFileTest, ScatteredWriterIsAtMostAFewCommitsAhead) {
  state.mutation_delay = 200ms;
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  const std::string expected =
      co_await write_scattered_records(*file, 20 * UploadRequest::kMaximumRangeCount);
  const size_t commit_count = state.writes.size();
  CO_ASSERT_OK(co_await file->close_file());
  EXPECT_TRUE(state.content == expected);
  EXPECT_LE(state.writes.size() - commit_count, 5);
}

CO_TEST_F(OpenFileTest, LargeUploadsAvoidASlowGatewayUntilItRecovers) {
  const UploadRequest upload{.data = Bytes(std::string(2 * kMebibyte, 'x'))};
  const std::string address = state.slow_upload_address = session_->get_current_address();
  for (int round = 0; round < 20; ++round) {
    std::vector<Task<Result<UploadResponse>>> uploads;
    uploads.reserve(kNodeCount);
    for (size_t count = 0; count < kNodeCount; ++count) uploads.push_back(session_->call(upload));
    co_await wait_for_all(std::move(uploads));
  }
  EXPECT_EQ(state.upload_counts.size(), kNodeCount);
  EXPECT_LE(std::exchange(state.upload_counts[address], 0), 2);
  state.slow_upload_address.clear();
  co_await sleep_for(11s);
  CO_ASSERT_OK(co_await session_->call(upload));
  EXPECT_EQ(state.upload_counts[address], 1);
}

CO_TEST_F(OpenFileTest, RandomOperationsMatchModelAndWritesNeverOverlapInFlight) {
  state.mutation_delay = 5ms;
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  std::string expected;
  uint64_t offset = 0;
  for (int step = 0; step < 1500; ++step) {
    const auto draw_below = [](uint64_t limit) { return get_loop().generate_random() % limit; };
    if (draw_below(2) == 0) offset = draw_below(3 * kMebibyte);
    const size_t length = 1 + draw_below(draw_below(10) == 0 ? 3 * kMebibyte / 2 : 50'000);
    if (const uint64_t choice = draw_below(20); choice == 0) {
      expected.resize(offset);
      CO_ASSERT_OK(co_await file->truncate_file(offset));
    } else if (choice < 8) {
      const std::string actual = co_await read_text(*file, offset, length);
      CO_ASSERT_TRUE(actual == expected.substr(std::min(offset, expected.size()), length));
    } else {
      const std::string data(length, static_cast<char>('a' + step % 26));
      expected.resize(std::max(expected.size(), offset + length));
      expected.replace(offset, length, data);
      CO_ASSERT_OK(co_await file->write_at(offset, Bytes(data)));
    }
    offset = (offset + length) % (3 * kMebibyte);
  }
  CO_ASSERT_OK(co_await file->close_file());
  EXPECT_TRUE(state.content == expected);
  EXPECT_FALSE(state.has_overlapping_writes);
}

CO_TEST_F(OpenFileTest, GrowingFileIsCommittedInAscendingOrder) {
  state.mutation_delay = 50ms;
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  CO_ASSERT_OK(co_await file->write_at(0, Bytes("x")));
  CO_ASSERT_OK(co_await file->flush_writes());
  CO_ASSERT_OK(co_await file->write_at(1, Bytes(std::string(8 * kMebibyte, 'x'))));
  CO_ASSERT_OK(co_await file->close_file());
  EXPECT_TRUE(std::ranges::is_sorted(state.writes, {}, &WriteRequest::offset));
}

CO_TEST_F(OpenFileTest, FailedWriteFailsEveryLaterCallOfEachWritableFile) {
  CO_ASSERT_OK_AND_ASSIGN(const auto first_file, co_await open_file());
  CO_ASSERT_OK_AND_ASSIGN(const auto second_file, co_await open_file());
  CO_ASSERT_OK_AND_ASSIGN(const auto reader, co_await open_file({}));
  co_await lose_buffered_write(state, *first_file);
  for (OpenFile* file : {first_file.get(), second_file.get()}) {
    EXPECT_TRUE(has_error(co_await file->write_at(0, Bytes("data")), ErrorCode::kNoSpace));
    EXPECT_TRUE(has_error(co_await file->append_data(Bytes("data")), ErrorCode::kNoSpace));
    EXPECT_TRUE(has_error(co_await file->flush_for_descriptor_close(), ErrorCode::kNoSpace));
    EXPECT_TRUE(has_error(co_await file->flush_writes(), ErrorCode::kNoSpace));
    EXPECT_TRUE(has_error(co_await file->set_lock(kExclusiveLock), ErrorCode::kNoSpace));
    EXPECT_TRUE(has_error(co_await file->close_file(), ErrorCode::kNoSpace));
  }
  EXPECT_TRUE(is_ok(co_await reader->close_file()));
}

CO_TEST_F(OpenFileTest, FailedWriteLeavesNoHoleBelowLaterBufferedWrites) {
  state.mutation_delay = 20ms;
  for (const size_t size : {3 * kMebibyte, 12 * kMebibyte + 5}) {
    CO_ASSERT_OK_AND_ASSIGN(const auto file,
                            co_await open_file({.access_mask = kAccessWrite, .truncates = true}));
    state.write_error = ErrorCode::kNoSpace;
    CO_ASSERT_OK(co_await file->write_at(0, Bytes(std::string(size, 'x'))));
    while (!file->has_seen_lost_write()) co_await sleep_for(100us);
    state.write_error.reset();
    EXPECT_TRUE(has_error(co_await file->close_file(), ErrorCode::kNoSpace));
    EXPECT_FALSE(file->has_buffered_writes());
    EXPECT_EQ(std::ranges::count(state.content, '\0'), 0) << size;
  }
}

CO_TEST_F(OpenFileTest, WriterDoesNotReadOldContentAfterItsBufferedWriteHasFailed) {
  state.content = "old";
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  state.write_error = ErrorCode::kNoSpace;
  CO_ASSERT_OK(co_await file->write_at(0, Bytes("new")));
  EXPECT_TRUE(has_error(co_await file->read_at(0, 3), ErrorCode::kNoSpace));
}

// The check is expected to fail, because the attributes have the committed size and no error.
CO_TEST_F(OpenFileTest, KnownIssueSizeDoesNotShrinkBeforeAFailedWriteIsReported) {
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  co_await lose_buffered_write(state, *file);
  CO_ASSERT_OK_AND_ASSIGN(const Attributes attributes,
                          co_await session_->get_attributes(kFakeFile));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(attributes.size, 4), "attributes.size");
}

CO_TEST_F(OpenFileTest, EachOfSeveralFailedDirectWritesReturnsTheError) {
  CO_ASSERT_OK_AND_ASSIGN(const auto file,
                          co_await open_file({.access_mask = kAccessWrite, .is_direct = true}));
  state.write_error = ErrorCode::kNoSpace;
  std::vector<Task<Status>> writes;
  state.mutation_delay = 50ms;
  for (uint64_t offset = 0; offset < 160; offset += 10) {
    writes.push_back(file->write_at(offset, Bytes("data")));
  }
  for (const Status& status : co_await wait_for_all(std::move(writes))) {
    EXPECT_TRUE(has_error(status, ErrorCode::kNoSpace));
  }
  // No write that returned success was lost.
  state.write_error.reset();
  EXPECT_TRUE(is_ok(co_await file->write_at(0, Bytes("data"))));
  EXPECT_TRUE(is_ok(co_await file->flush_writes()));
}

CO_TEST_F(OpenFileTest, FsyncOfAnyFileFailsWhileTheFailedWriterIsOpen) {
  CO_ASSERT_OK_AND_ASSIGN(auto writer, co_await open_file());
  co_await lose_buffered_write(state, *writer);
  CO_ASSERT_OK_AND_ASSIGN(const auto reader, co_await open_file({}));
  EXPECT_TRUE(has_error(co_await reader->flush_writes(), ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(co_await reader->flush_writes(), ErrorCode::kNoSpace));
  writer.reset();
  EXPECT_TRUE(is_ok(co_await reader->flush_writes()));
}

CO_TEST_F(OpenFileTest, FailedWriteOfAClosedFileFailsOneFsyncUnlessTheFileWasEmptied) {
  for (const bool truncates : {false, true}) {
    CO_ASSERT_OK_AND_ASSIGN(auto file, co_await open_file());
    co_await lose_buffered_write(state, *file);
    EXPECT_FALSE(co_await file->close_file());
    file.reset();
    CO_ASSERT_OK_AND_ASSIGN(
        file, co_await open_file({.access_mask = kAccessWrite, .truncates = truncates}));
    EXPECT_EQ((co_await file->flush_writes()).has_value(), truncates);
    EXPECT_TRUE(is_ok(co_await file->flush_writes()));
  }
}

CO_TEST_F(OpenFileTest, SynchronousWritesAndAppendsAreCommittedOnReturn) {
  CO_ASSERT_OK_AND_ASSIGN(
      const auto file, co_await open_file({.access_mask = kAccessWrite, .is_synchronous = true}));
  CO_ASSERT_OK(co_await file->write_at(0, Bytes("a")));
  EXPECT_EQ(state.content, "a");
  state.replace_content("abc");
  EXPECT_EQ(co_await file->append_data(Bytes("d")), 3);
  EXPECT_EQ(state.content, "abcd");
}

CO_TEST_F(OpenFileTest, SequentialReadFetchesEachBlockOnce) {
  state.replace_content(std::string(10 * kMebibyte + 5, 'x'));
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  EXPECT_EQ((co_await read_text(*file)).size(), 100);
  co_await sleep_for(100ms);
  EXPECT_EQ(state.read_count, 1);
  for (uint64_t offset = 100; offset < state.content.size(); offset += 200'000) {
    EXPECT_TRUE(co_await read_text(*file, offset, 200'000) ==
                state.content.substr(offset, 200'000));
  }
  EXPECT_EQ(state.read_count, 1 + 11);
}

// The kernel's read-ahead sends such reads.
CO_TEST_F(OpenFileTest, ConcurrentReadsAcrossBlockBoundariesFetchEachBlockOnce) {
  constexpr int kBlockCount = 8;
  state.replace_content(std::string(kBlockCount * kMebibyte, 'x'));
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  std::vector<Task<Result<Bytes>>> reads;
  reads.push_back(file->read_at(0, kMebibyte / 2));
  for (uint64_t index = 0; index + 1 < kBlockCount; ++index) {
    reads.push_back(file->read_at(index * kMebibyte + kMebibyte / 2, kMebibyte));
  }
  for (const auto& data : co_await wait_for_all(std::move(reads))) EXPECT_TRUE(is_ok(data));
  EXPECT_EQ(state.read_count, kBlockCount);
}

CO_TEST_F(OpenFileTest, LockOrLaterOpenInvalidatesCachedContent) {
  state.replace_content("one");
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  EXPECT_EQ(co_await read_text(*file), "one");
  EXPECT_EQ(state.read_count, 0);
  state.replace_content("two");
  CO_ASSERT_OK_AND_ASSIGN(const auto later_file, co_await open_file());
  EXPECT_EQ(co_await read_text(*file), "two");
  state.replace_content("three");
  CO_ASSERT_OK(co_await later_file->wait_for_lock(kExclusiveLock));
  EXPECT_EQ(co_await read_text(*later_file), "three");
}

CO_TEST_F(OpenFileTest, CloseCommitsWritesBeforeReleasingLocks) {
  state.mutation_delay = 100ms;
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  CO_ASSERT_OK(co_await file->wait_for_lock(kExclusiveLock));
  EXPECT_FALSE(file->is_replaceable());
  CO_ASSERT_OK(co_await file->write_at(0, Bytes("data")));
  TaskScope scope;
  scope.spawn_task(file->close_file());
  CO_ASSERT_TRUE(co_await wait_until([&] { return state.applied_locks.size() == 2; }, 1s));
  EXPECT_EQ(state.applied_locks.back().type, LockType::kUnlock);
  EXPECT_EQ(state.content, "data");
}

// The kernel gives a new file the lock owner of a closed one whose release it has not sent yet.
CO_TEST_F(OpenFileTest, LateCloseKeepsTheLocksOfANewerFileWithTheSameOwner) {
  CO_ASSERT_OK_AND_ASSIGN(const auto old_file, co_await open_file());
  CO_ASSERT_OK_AND_ASSIGN(const auto new_file, co_await open_file());
  CO_ASSERT_OK(co_await old_file->set_lock(make_range_lock(LockType::kExclusive, 0, 29)));
  CO_ASSERT_OK(co_await new_file->set_lock(make_range_lock(LockType::kExclusive, 10, 19)));
  CO_ASSERT_OK(co_await old_file->close_file());
  for (const uint64_t offset : {9, 20}) EXPECT_EQ(get_lock_type(state, offset), LockType::kUnlock);
  for (const uint64_t offset : {10, 19}) {
    EXPECT_EQ(get_lock_type(state, offset), LockType::kExclusive);
  }
  CO_ASSERT_OK(co_await new_file->close_file());
  EXPECT_EQ(get_lock_type(state, 10), LockType::kUnlock);
}

CO_TEST_F(OpenFileTest, RefusedReleaseOfAClosedFileIsRepeated) {
  CO_ASSERT_OK_AND_ASSIGN(auto file, co_await open_file());
  CO_ASSERT_OK(co_await file->set_lock(kExclusiveLock));
  state.lock_error = ErrorCode::kAccessDenied;
  EXPECT_TRUE(has_error(co_await file->close_file(), ErrorCode::kAccessDenied));
  file.reset();
  co_await sleep_for(1min);
  state.lock_error.reset();
  EXPECT_TRUE(co_await wait_until([&] { return !session_->is_inode_open(kFakeFile); }, 5s));
  EXPECT_EQ(get_lock_type(state, 0), LockType::kUnlock);
}

CO_TEST_F(OpenFileTest, OnlyFilesThatDependOnALockAreIrreplaceable) {
  CO_ASSERT_OK_AND_ASSIGN(const auto holder, co_await open_file({}));
  CO_ASSERT_OK_AND_ASSIGN(const auto reader, co_await open_file({}));
  CO_ASSERT_OK_AND_ASSIGN(const auto writer, co_await open_file());
  CO_ASSERT_OK(co_await holder->set_lock(make_range_lock(LockType::kShared, 0, 9)));
  CO_ASSERT_OK(co_await holder->set_lock(make_range_lock(LockType::kUnlock, 0, 4)));
  EXPECT_FALSE(holder->is_replaceable());
  EXPECT_FALSE(writer->is_replaceable());
  EXPECT_TRUE(reader->is_replaceable());
  CO_ASSERT_OK(co_await holder->set_lock(make_range_lock(LockType::kUnlock, 5, 9)));
  EXPECT_TRUE(holder->is_replaceable());
  EXPECT_TRUE(writer->is_replaceable());
}

CO_TEST_F(OpenFileTest, OnlyTheOldestOfEqualBlockedRequestsIsSent) {
  constexpr int kWaiterCount = 50;
  SimulatedLoop& loop = simulator_.get_test_process().get_main_loop();
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  CO_ASSERT_OK(co_await file->set_lock({.owner = LockOwnerId(1), .type = LockType::kShared}));
  state.conflicting_lock = kExclusiveLock;
  const int initial_count = count_requests(state);
  std::array<Interruption, kWaiterCount> interruptions;
  std::vector<Future<Status>> waits;
  for (Interruption& interruption : interruptions) {
    const FileLock lock{.owner = LockOwnerId(2 + waits.size()), .type = LockType::kExclusive};
    waits.push_back(start_on_loop(loop, file->wait_for_lock(lock, &interruption)));
  }
  co_await sleep_for(100ms);
  EXPECT_EQ(count_requests(state) - initial_count, 2);
  // The queued requests may be waiting for the shared lock of this owner.
  const auto upgrade = start_on_loop(loop, file->wait_for_lock(kExclusiveLock));
  co_await sleep_for(100ms);
  EXPECT_EQ(count_requests(state) - initial_count, 4);

  interruptions.back().request_interruption();
  EXPECT_TRUE(has_error(co_await waits.back().get_value(), ErrorCode::kInterrupted));
  waits.back() = upgrade;
  state.conflicting_lock.reset();
  for (const Future<Status>& wait : waits) EXPECT_TRUE(is_ok(co_await wait.get_value()));
}

CO_TEST_F(OpenFileTest, RefusedFlockUpgradeKeepsTheGrantOfAnotherThread) {
  SimulatedLoop& loop = simulator_.get_test_process().get_main_loop();
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  FileLock lock{.owner = LockOwnerId(1), .family = LockFamily::kFlock, .type = LockType::kShared};
  CO_ASSERT_OK(co_await file->set_lock(lock));
  state.conflicting_lock = lock;
  lock.type = LockType::kExclusive;
  const int initial_count = count_requests(state);
  const std::array upgrades = {start_on_loop(loop, file->wait_for_lock(lock)),
                               start_on_loop(loop, file->wait_for_lock(lock))};
  while (count_requests(state) == initial_count) co_await sleep_for(1us);
  state.conflicting_lock.reset();
  for (const auto& upgrade : upgrades) CO_ASSERT_OK(co_await upgrade.get_value());
  EXPECT_EQ(std::ranges::count(state.applied_locks, LockType::kUnlock, &FileLock::type), 0);
}

CO_TEST_F(OpenFileTest, BlockedLockEndsOnInterruptionOrRelease) {
  SimulatedLoop& loop = simulator_.get_test_process().get_main_loop();
  state.conflicting_lock = kExclusiveLock;
  CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await open_file());
  Interruption interruption;
  const auto interrupted = start_on_loop(loop, file->wait_for_lock(kExclusiveLock, &interruption));
  const auto granted = start_on_loop(loop, file->wait_for_lock(kExclusiveLock));
  EXPECT_FALSE(co_await interrupted.wait_for(5s));
  interruption.request_interruption();
  CO_ASSERT_TRUE(co_await interrupted.wait_for(1ms));
  EXPECT_TRUE(has_error(co_await interrupted.get_value(), ErrorCode::kInterrupted));

  state.conflicting_lock.reset();
  CO_ASSERT_OK(co_await granted.get_value());
  EXPECT_EQ(state.applied_locks.size(), 1);
}

}  // namespace
}  // namespace reelfs::client
