#include "chunk/chunk_store.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "chunk/erasure/fragment_format.h"
#include "chunk/store/index_keys.h"
#include "runtime/wait_for_all.h"
#include "storage/prefixed_store.h"
#include "storage/simulated_store.h"
#include "support/simulated_test.h"
#include "unit/chunk/chunk_test_support.h"

namespace reelfs::chunk {
namespace {

constexpr ChunkGroupId kStoreTestGroup{3};

class ChunkStoreTest : public SimulatedTest {
 protected:
  ChunkStoreTest() { start_store(); }

  Status try_start_store() {
    SimulatedProcess& process = host_.start_process();
    index_store_ = &process.adopt_object(*storage::open_simulated_store(disk_));
    ASSIGN_OR_RETURN(auto store, ChunkStore::open_store(process, *index_store_, options_));
    store_ = &process.adopt_object(std::move(store));
    return {};
  }
  void start_store() { ASSERT_TRUE(is_ok(try_start_store())); }
  void restart_after_power_loss(std::optional<UnsyncedDataFate> fate = std::nullopt) {
    host_.cut_power(fate);
    start_store();
  }
  void restart_without_index() {
    const auto batch = index_store_->create_batch();
    batch->erase_range(std::string(1, kIndexKeyPrefix), std::string(1, kIndexKeyPrefix + 1));
    ASSERT_TRUE(is_ok(batch->commit_writes()));
    ASSERT_TRUE(is_ok(index_store_->flush_to_disk()));
    host_.kill_process();
    start_store();
  }

  SimulatedLoop& get_store_loop() { return host_.get_latest_process().get_main_loop(); }
  template <typename T>
  T run_task(Task<T> task) {
    return simulator_.run_task(get_store_loop(), std::move(task));
  }

  ChunkReference make_chunk(uint32_t size) {
    return {{InodeId(7), WriteEpoch(1), get_loop().generate_random()}, kStoreTestGroup, size};
  }
  static Bytes get_content(const ChunkReference& chunk) {
    return generate_content(chunk.id.nonce, chunk.size);
  }
  Task<Status> write_content(const ChunkReference& chunk) {
    return store_->write_chunk(chunk, get_content(chunk));
  }
  std::vector<ChunkReference> write_chunks(size_t count, uint32_t size) {
    std::vector<ChunkReference> chunks;
    for (size_t index = 0; index < count; ++index) {
      chunks.push_back(make_chunk(size));
      EXPECT_TRUE(is_ok(run_task(write_content(chunks.back()))));
    }
    return chunks;
  }
  Result<Bytes> read_content(const ChunkReference& chunk) {
    return run_task(store_->read_chunk(chunk, 0, chunk.size));
  }
  void expect_intact(const std::vector<ChunkReference>& chunks) {
    for (const ChunkReference& chunk : chunks) {
      const Result<Bytes> content = read_content(chunk);
      ASSERT_TRUE(is_ok(content));
      ASSERT_TRUE(*content == get_content(chunk));
    }
  }
  // Deletes all but every `stride`th chunk, and returns the others.
  std::vector<ChunkReference> keep_every_nth(const std::vector<ChunkReference>& chunks,
                                             size_t stride) {
    std::vector<ChunkReference> kept_chunks;
    std::vector<ChunkReference> deleted_chunks;
    for (size_t index = 0; index < chunks.size(); ++index) {
      (index % stride == 0 ? kept_chunks : deleted_chunks).push_back(chunks[index]);
    }
    EXPECT_TRUE(is_ok(run_task(store_->delete_chunks(deleted_chunks))));
    return kept_chunks;
  }
  void compact_segments() {
    const std::vector<SegmentId> segments = run_task(store_->reclaim_segments()).value();
    for (const SegmentId segment : segments) {
      const auto chunks = run_task(store_->list_segment_chunks(segment)).value();
      for (const ChunkReference& chunk : chunks) {
        ASSERT_TRUE(is_ok(run_task(store_->relocate_chunk(chunk))));
      }
    }
    ASSERT_TRUE(is_ok(run_task(store_->reclaim_segments())));
  }
  // Returns how many chunks were intact after a failed sync and a restart, but not on the device.
  size_t count_false_copies_after_failed_syncs() {
    size_t false_copy_count = 0;
    for (int round = 0; round < 20; ++round) {
      const ChunkReference chunk = make_chunk(20'000);
      disk_.set_next_sync_failing(true);
      start_on_loop(get_store_loop(), write_content(chunk));
      simulator_.run_for(1s);
      start_store();
      const bool is_counted = run_task(store_->verify_chunk(chunk)) == CopyState::kIntact;
      restart_after_power_loss(UnsyncedDataFate::kLost);
      if (is_counted && !read_content(chunk)) ++false_copy_count;
    }
    return false_copy_count;
  }

  StoreOptions options_{.segment_bytes = 100'000};
  SimulatedHost& host_ = simulator_.create_host("node0");
  SimulatedDisk& disk_ = host_.get_data_disk();
  storage::KeyValueStore* index_store_ = nullptr;
  ChunkStore* store_ = nullptr;
};

TEST_F(ChunkStoreTest, HungDiskRefusesReadsBeyondItsBacklog) {
  const ChunkReference chunk = write_chunks(1, 100).front();
  host_.set_disk_stalled(true);
  for (int count = 0; count < 5000; ++count)
    start_on_loop(get_store_loop(), store_->read_chunk(chunk, 0, 1));
  EXPECT_TRUE(has_error(read_content(chunk), ErrorCode::kUnavailable));
  host_.set_disk_stalled(false);
  simulator_.run_for(1s);
  expect_intact({chunk});
  EXPECT_TRUE(store_->take_damaged_chunks().empty());
}

TEST_F(ChunkStoreTest, ReadsRangesAtBlockBoundaries) {
  for (const uint32_t size : {1U, kBlockSize, kBlockSize + 1, kMaximumChunkSize}) {
    const ChunkReference chunk = write_chunks(1, size).front();
    for (const uint32_t offset : {0U, size / 2, size - 1, size}) {
      for (const uint32_t length : {0U, std::min(2U, size - offset), size - offset}) {
        EXPECT_TRUE(run_task(store_->read_chunk(chunk, offset, length)).value() ==
                    get_content(chunk).get_slice(offset, length));
      }
    }
  }
}

TEST_F(ChunkStoreTest, RejectsInvalidSizesAndRanges) {
  constexpr ErrorCode kExpected = ErrorCode::kInvalidArgument;
  EXPECT_TRUE(has_error(run_task(write_content(make_chunk(0))), kExpected));
  EXPECT_TRUE(has_error(run_task(write_content(make_chunk(kMaximumChunkSize + 1))), kExpected));
  EXPECT_TRUE(has_error(run_task(store_->write_chunk(make_chunk(2), Bytes("x"))), kExpected));
  const ChunkReference chunk = write_chunks(1, 10).front();
  EXPECT_TRUE(has_error(run_task(store_->read_chunk(chunk, 5, 6)), kExpected));
  EXPECT_TRUE(has_error(run_task(store_->read_chunk(chunk, UINT32_MAX, 2)), kExpected));
}

TEST_F(ChunkStoreTest, ConcurrentWritesShareASync) {
  write_chunks(1, 10);
  const uint64_t initial_sync_count = disk_.get_sync_count();
  std::vector<Task<Status>> writes;
  writes.reserve(100);
  for (int index = 0; index < 100; ++index) writes.push_back(write_content(make_chunk(100)));
  for (const Status& status : run_task(wait_for_all(std::move(writes)))) EXPECT_TRUE(is_ok(status));
  EXPECT_LE(disk_.get_sync_count() - initial_sync_count, 3);
}

TEST_F(ChunkStoreTest, FullQueueRefusesWrites) {
  options_.queue_bytes = 10'000;
  restart_after_power_loss();
  std::vector<Task<Status>> writes;
  writes.reserve(3);
  for (int index = 0; index < 3; ++index) writes.push_back(write_content(make_chunk(6000)));
  const std::vector<Status> statuses = run_task(wait_for_all(std::move(writes)));
  EXPECT_TRUE(statuses[0] && statuses[1] && has_error(statuses[2], ErrorCode::kUnavailable));
}

TEST_F(ChunkStoreTest, AcknowledgedChunksSurviveTornTails) {
  std::vector<ChunkReference> chunks;
  for (int round = 0; round < 60; ++round) {
    std::ranges::copy(write_chunks(2, 9000), std::back_inserter(chunks));
    if (round % 7 == 0) ASSERT_TRUE(is_ok(index_store_->flush_to_disk()));
    const ChunkReference interrupted_chunk = make_chunk(20'000);
    disk_.call_before_next_sync([this] { host_.cut_power(); });
    const auto write = start_on_loop(get_store_loop(), write_content(interrupted_chunk));
    simulator_.run_for(1s);
    ASSERT_FALSE(write.is_ready());
    start_store();
    ASSERT_NE(run_task(store_->verify_chunk(interrupted_chunk)), CopyState::kCorrupt);
  }
  expect_intact(chunks);
  EXPECT_GT(simulator_.get_hooks().get_coverage_count("chunk.torn_batch"), 0);
}

TEST_F(ChunkStoreTest, ChunkRecoveredFromPageCacheSurvivesLaterPowerLoss) {
  write_chunks(1, 10);
  const ChunkReference chunk = make_chunk(5000);
  disk_.call_before_next_sync([this] { host_.kill_process(); });
  start_on_loop(get_store_loop(), write_content(chunk));
  simulator_.run_for(1s);
  start_store();
  ASSERT_TRUE(is_ok(index_store_->flush_to_disk()));
  restart_after_power_loss(UnsyncedDataFate::kLost);
  expect_intact({chunk});
}

TEST_F(ChunkStoreTest, PlantedAcknowledgementBeforeSyncLosesAChunk) {
  simulator_.get_hooks().plant_bug("chunk.acknowledge_before_sync");
  const ChunkReference chunk = write_chunks(1, 5000).front();
  restart_after_power_loss(UnsyncedDataFate::kLost);
  EXPECT_TRUE(has_error(read_content(chunk), ErrorCode::kNotFound));
}

TEST_F(ChunkStoreTest, FailedSyncEndsTheProcessWithoutAcknowledging) {
  write_chunks(1, 10);
  disk_.set_next_sync_failing(true);
  const auto write = start_on_loop(get_store_loop(), write_content(make_chunk(5000)));
  simulator_.run_for(1s);
  EXPECT_FALSE(write.is_ready());
  EXPECT_THAT(host_.get_latest_process().get_exit_message(), testing::HasSubstr("fdatasync"));
}

TEST_F(ChunkStoreTest, ChunkRecoveredAfterAFailedWriteBackIsOnTheDevice) {
  EXPECT_EQ(count_false_copies_after_failed_syncs(), 0);
  simulator_.get_hooks().plant_bug("chunk.trust_clean_pages");
  EXPECT_GT(count_false_copies_after_failed_syncs(), 0);
}

TEST_F(ChunkStoreTest, IndexAssertsItsInvariants) {
  const ChunkReference chunk = write_chunks(1, 100).front();
  restart_after_power_loss();
  ChunkIndex index(*index_store_);
  EXPECT_DEATH(static_cast<void>(index.erase_chunks({&chunk, 1})), "omits a chunk of size=100");
  ASSERT_TRUE(is_ok(index.load_summaries()));
  EXPECT_DEATH(static_cast<void>(index.erase_segments({SegmentId(1)})), "chunk_count=1");
  EXPECT_DEATH(static_cast<void>(index.add_batch(SegmentId(1), {.end_offset = 9000})),
               "is_sealed=true");
}

TEST_F(ChunkStoreTest, DamageAffectsOnlyReadsOfItsBlock) {
  const ChunkReference chunk = write_chunks(1, 3 * kBlockSize).front();
  ASSERT_TRUE(corrupt_content(disk_, get_content(chunk), kBlockSize + 5));
  EXPECT_TRUE(is_ok(run_task(store_->read_chunk(chunk, 0, kBlockSize))));
  EXPECT_TRUE(store_->take_damaged_chunks().empty());
  EXPECT_TRUE(
      has_error(run_task(store_->read_chunk(chunk, kBlockSize, 1)), ErrorCode::kCorruptData));
  EXPECT_EQ(store_->take_damaged_chunks(), std::vector{chunk});

  simulator_.get_hooks().plant_bug("chunk.skip_checksum");
  EXPECT_FALSE(read_content(chunk).value() == get_content(chunk));
}

TEST_F(ChunkStoreTest, RewriteReplacesTheCopyAndKeepsTheDigest) {
  const ChunkReference chunk = write_chunks(1, 5000).front();
  const Digest digest = store_->get_group_digest(kStoreTestGroup);
  ASSERT_TRUE(corrupt_content(disk_, get_content(chunk), 0));
  std::vector<Task<Status>> writes;
  writes.push_back(write_content(chunk));
  writes.push_back(write_content(chunk));
  run_task(wait_for_all(std::move(writes)));
  restart_after_power_loss();
  expect_intact({chunk});
  EXPECT_EQ(store_->get_group_digest(kStoreTestGroup), digest);
  EXPECT_EQ(store_->get_group_byte_count(kStoreTestGroup), 5000);
  EXPECT_EQ(store_->get_usage().chunk_count, 1);
}

TEST_F(ChunkStoreTest, ListsEachChunkOnceAcrossPages) {
  const std::vector<ChunkReference> chunks = write_chunks(50, 10);
  std::vector<ChunkReference> listed_chunks;
  for (ChunkRange range : {ChunkRange{kStoreTestGroup, 0, 99}, {kStoreTestGroup, 100, 255}}) {
    for (auto page = *run_task(store_->list_chunks(range, 7)); !page.empty();
         page = *run_task(store_->list_chunks(range, 7))) {
      range.cursor = page.back().id;
      std::ranges::copy(page, std::back_inserter(listed_chunks));
    }
  }
  EXPECT_THAT(listed_chunks, testing::UnorderedElementsAreArray(chunks));
  EXPECT_TRUE(run_task(store_->list_chunks({ChunkGroupId(2)}, 7))->empty());
}

TEST_F(ChunkStoreTest, DeletingAllChunksRemovesAllSegments) {
  ASSERT_TRUE(is_ok(run_task(store_->delete_chunks(write_chunks(25, 9000)))));
  compact_segments();
  restart_after_power_loss();
  EXPECT_TRUE(list_segment_paths(disk_).empty());
  EXPECT_TRUE(store_->list_groups().empty());
  EXPECT_EQ(store_->get_group_digest(kStoreTestGroup), 0);
  EXPECT_EQ(store_->get_usage().segment_bytes, 0);
}

TEST_F(ChunkStoreTest, CompactionFreesSparseSegmentsDespiteADamagedHeader) {
  const std::vector<ChunkReference> chunks = keep_every_nth(write_chunks(60, 9000), 4);
  ASSERT_TRUE(disk_.corrupt_byte(list_segment_paths(disk_).front(), 14));
  compact_segments();
  restart_after_power_loss();
  expect_intact(chunks);
  EXPECT_EQ(store_->get_usage().chunk_count, chunks.size());
  EXPECT_LT(store_->get_usage().segment_bytes, chunks.size() * 9100);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("chunk.damaged_batch_header"), 1);
}

TEST_F(ChunkStoreTest, DamagedHeaderAndLostSegmentNeedNoScanOfTheIndex) {
  ASSERT_TRUE(is_ok(run_task(store_->store_recheck_progress({}, 0))));
  const std::vector<ChunkReference> chunks = keep_every_nth(write_chunks(60, 9000), 4);
  ASSERT_TRUE(disk_.corrupt_byte(list_segment_paths(disk_).front(), 14));
  compact_segments();
  restart_after_power_loss();
  expect_intact(chunks);
  EXPECT_LT(store_->get_usage().segment_bytes, chunks.size() * 9100);
  host_.kill_process();
  disk_.set_offline(false);
  for (const std::string& path : list_segment_paths(disk_))
    ASSERT_TRUE(is_ok(disk_.remove_file(path)));
  start_store();
  EXPECT_EQ(store_->get_usage().chunk_count, 0);
  EXPECT_EQ(simulator_.get_hooks().get_coverage_count("chunk.index_scanned"), 0);
  const storage::ScanRequest batch_table{make_index_key(IndexTable::kBatch),
                                         make_table_end_key(IndexTable::kBatch)};
  EXPECT_TRUE(index_store_->scan_rows(batch_table, storage::ReadMode::kBlocking)->rows.empty());
}

TEST_F(ChunkStoreTest, RecoveryContinuesAfterADamagedHeader) {
  // The sizes put the third header at every position relative to the end of a 4 KiB page.
  for (uint32_t size = 3880; size < 4040; ++size) {
    const ChunkReference first_chunk = write_chunks(1, 10).front();
    const std::string path = list_segment_paths(disk_).back();
    const uint64_t header_offset = *disk_.open_file(path, OpenMode::kExisting).value()->get_size();
    const ChunkReference lost_chunk = write_chunks(1, size).front();
    const std::vector<ChunkReference> later_chunks = write_chunks(2, 10);
    ASSERT_TRUE(disk_.corrupt_byte(path, header_offset + size % 20));
    restart_after_power_loss();
    ASSERT_NO_FATAL_FAILURE(expect_intact({first_chunk, later_chunks[0], later_chunks[1]}));
    ASSERT_EQ(run_task(store_->verify_chunk(lost_chunk)), CopyState::kMissing);
  }
}

TEST_F(ChunkStoreTest, RecoveryContinuesAfterAnUnreadableHeader) {
  const std::vector<ChunkReference> earlier_chunks = write_chunks(2, 9000);
  const uint64_t header_offset = store_->get_usage().segment_bytes;
  write_chunks(1, 9000);
  const std::vector<ChunkReference> later_chunks = write_chunks(3, 9000);
  disk_.set_bad_sector({list_segment_paths(disk_).front(), header_offset});
  ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
  expect_intact(earlier_chunks);
  expect_intact(later_chunks);
}

TEST_F(ChunkStoreTest, ChunksThatRecoveryCouldNotReadReturnWithTheirSector) {
  // The sector has a middle header, the last header, or the data of the last batch.
  for (const auto [later_count, distance] : {std::pair{2, 0}, {0, 0}, {0, 5000}}) {
    SCOPED_TRACE(fmt::format("later_count={} distance={}", later_count, distance));
    std::vector<ChunkReference> other_chunks = write_chunks(2, 9000);
    const std::string path = list_segment_paths(disk_).back();
    const uint64_t header_offset =
        disk_.open_file(path, OpenMode::kExisting).value()->get_size().value();
    const std::vector<ChunkReference> chunks = write_chunks(1, 9000);
    std::ranges::copy(write_chunks(later_count, 9000), std::back_inserter(other_chunks));
    disk_.set_bad_sector({path, header_offset + distance});
    ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
    ASSERT_TRUE(is_ok(run_task(store_->delete_chunks(other_chunks))));
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(is_ok(run_task(store_->reclaim_segments())));
      ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
    }

    disk_.set_bad_sector({});
    ASSERT_TRUE(is_ok(run_task(store_->reclaim_segments())));
    expect_intact(chunks);
    EXPECT_EQ(store_->get_usage().chunk_count, 1);
    ASSERT_TRUE(is_ok(run_task(store_->delete_chunks(chunks))));
    compact_segments();
    EXPECT_THAT(list_segment_paths(disk_), testing::IsEmpty());
  }
}

TEST_F(ChunkStoreTest, PunchingKeepsAnUnreadRangeThatHasBecomeReadable) {
  write_chunks(1, 9000);
  const uint64_t header_offset = store_->get_usage().segment_bytes;
  const std::vector<ChunkReference> chunks = write_chunks(1, kBlockSize + 9000);
  disk_.set_bad_sector({list_segment_paths(disk_).front(), header_offset});
  ASSERT_NO_FATAL_FAILURE(restart_after_power_loss());
  disk_.set_bad_sector({});
  ASSERT_TRUE(is_ok(run_task(store_->punch_unused_ranges(store_->get_segment_range().begin))));
  ASSERT_TRUE(is_ok(run_task(store_->reclaim_segments())));
  expect_intact(chunks);
}

TEST_F(ChunkStoreTest, PunchingKeepsTheChunksOfADamagedFirstHeader) {
  const std::vector<ChunkReference> chunks = write_chunks(12, 9000);
  ASSERT_TRUE(disk_.corrupt_byte(list_segment_paths(disk_).front(), 1));
  ASSERT_TRUE(is_ok(run_task(store_->punch_unused_ranges(store_->get_segment_range().begin))));
  expect_intact(chunks);
}

TEST_F(ChunkStoreTest, RebuiltIndexOmitsThePunchedStartOfASegment) {
  options_.stores_header_files = true;
  restart_after_power_loss();
  ASSERT_TRUE(is_ok(run_task(store_->delete_chunks(write_chunks(8, 9000)))));
  const std::vector<ChunkReference> kept_chunks = write_chunks(4, 9000);
  ASSERT_TRUE(is_ok(run_task(store_->punch_unused_ranges(store_->get_segment_range().begin))));
  host_.kill_process();
  for (const std::string& path : disk_.list_file_paths()) {
    if (path.starts_with("chunks/")) continue;
    ASSERT_TRUE(is_ok(disk_.remove_file(path)));
  }
  start_store();
  EXPECT_EQ(store_->get_usage().chunk_count, kept_chunks.size());
  expect_intact(kept_chunks);
}

TEST_F(ChunkStoreTest, LateWriteOfAClosedStoreKeepsTheBatchThatItsSuccessorHasReplayed) {
  SimulatedProcess& process = *host_.get_process();
  SimulatedDisk& disk = host_.get_disk("/disk");
  const auto open_store = [&](storage::PrefixedStore& index) {
    store_ = &process.adopt_object(
        ChunkStore::open_data_disk_store(process, disk, index, options_).value());
  };
  auto& closed_index = process.create_object<storage::PrefixedStore>(*index_store_, "\xfd");
  open_store(closed_index);
  write_chunks(1, 9000);
  disk.call_before_next_sync([&] {
    closed_index.refuse_writes();
    open_store(process.create_object<storage::PrefixedStore>(*index_store_, "\xfd"));
  });
  const ChunkReference chunk = make_chunk(9000);
  EXPECT_FALSE(run_task(write_content(chunk)));
  ASSERT_EQ(store_->get_usage().chunk_count, 2);
  expect_intact({chunk});
}

TEST_F(ChunkStoreTest, RecoveryDiscardsNothingWhileAllReadsFail) {
  const std::vector<ChunkReference> chunks = write_chunks(3, 9000);
  host_.cut_power();
  disk_.set_read_error(ErrorCode::kIoError, "chunks/");
  EXPECT_TRUE(has_error(try_start_store(), ErrorCode::kIoError));
  ASSERT_TRUE(is_ok(index_store_->flush_to_disk()));
  disk_.set_read_error(std::nullopt);
  restart_after_power_loss();
  expect_intact(chunks);
}

TEST_F(ChunkStoreTest, WritesThatCannotBeIndexedTakeNoSpace) {
  const std::vector<ChunkReference> chunks = write_chunks(1, 9000);
  const uint64_t expected = disk_.get_used_bytes();
  disk_.set_read_error(ErrorCode::kCorruptData, "rows");
  for (int count = 0; count < 3; ++count) ASSERT_FALSE(run_task(write_content(make_chunk(9000))));
  EXPECT_EQ(disk_.get_used_bytes(), expected);
  disk_.set_read_error(std::nullopt);
  expect_intact(chunks);
}

TEST_F(ChunkStoreTest, SegmentOfTinyLiveChunksIsNotSparse) {
  write_chunks(20, 1);
  restart_after_power_loss();
  EXPECT_TRUE(run_task(store_->reclaim_segments())->empty());
}

TEST_F(ChunkStoreTest, RelocationReportsADamagedCopyAndDoesNotMoveIt) {
  const ChunkReference chunk = write_chunks(1, 9000).front();
  ASSERT_TRUE(corrupt_content(disk_, get_content(chunk), 100));
  const uint64_t segment_bytes = store_->get_usage().segment_bytes;
  EXPECT_TRUE(has_error(run_task(store_->relocate_chunk(chunk)), ErrorCode::kCorruptData));
  EXPECT_EQ(store_->take_damaged_chunks(), std::vector{chunk});
  EXPECT_EQ(store_->get_usage().segment_bytes, segment_bytes);
  EXPECT_EQ(run_task(store_->verify_chunk(chunk)), CopyState::kCorrupt);
}

TEST_F(ChunkStoreTest, RelocationDoesNotReplaceARepairedCopy) {
  for (const ChunkReference& chunk : write_chunks(10, 1000)) {
    ASSERT_TRUE(corrupt_content(disk_, get_content(chunk), 100));
    std::vector<Task<Status>> tasks;
    tasks.push_back(store_->relocate_chunk(chunk));
    tasks.push_back(write_content(chunk));
    ASSERT_TRUE(is_ok(run_task(wait_for_all(std::move(tasks))).back()));
    expect_intact({chunk});
  }
}

TEST_F(ChunkStoreTest, RelocationDoesNotResurrectADeletedChunk) {
  for (const ChunkReference& chunk : write_chunks(10, 100)) {
    std::vector<Task<Status>> tasks;
    tasks.push_back(store_->relocate_chunk(chunk));
    tasks.push_back(delete_chunk(*store_, chunk));
    run_task(wait_for_all(std::move(tasks)));
  }
  EXPECT_EQ(store_->get_usage().chunk_count, 0);
}

TEST_F(ChunkStoreTest, CrashDuringTruncationOfEmptySegmentKeepsRelocatedChunks) {
  options_.removal_step_bytes = 16384;
  restart_after_power_loss();
  const std::vector<ChunkReference> chunks = keep_every_nth(write_chunks(10, 10'000), 5);
  for (const ChunkReference& chunk : chunks)
    ASSERT_TRUE(is_ok(run_task(store_->relocate_chunk(chunk))));
  simulator_.get_hooks().arm_crash_point("chunk.segment_truncated");
  start_on_loop(get_store_loop(), store_->reclaim_segments());
  ASSERT_TRUE(simulator_.run_until([&] { return host_.get_process() == nullptr; }, 1s));
  start_store();
  expect_intact(chunks);
  compact_segments();
  EXPECT_EQ(disk_.list_directory("chunks").value().size(), 1);
}

TEST_F(ChunkStoreTest, RebuiltIndexOmitsPunchedFragmentsAndKeepsThoseOfZeros) {
  options_.segment_bytes = 10'000'000;
  restart_after_power_loss();
  std::vector<ChunkReference> fragments;
  for (const size_t size : {100, 400'000}) {
    for (const Bytes& data : {generate_content(1, size), Bytes(std::string(size, '\0'))}) {
      const Bytes content = encode_stripe(data.get_view(), {2, 2}).front();
      for (int count = 0; count < 2; ++count) {
        fragments.emplace_back(make_chunk(content.size())).group =
            get_fragment_group(kStoreTestGroup, 0);
        ASSERT_TRUE(is_ok(run_task(store_->write_chunk(fragments.back(), content))));
      }
    }
  }
  const std::vector<ChunkReference> expected = keep_every_nth(fragments, 2);
  ASSERT_TRUE(is_ok(run_task(store_->reclaim_segments())));
  ASSERT_NO_FATAL_FAILURE(restart_without_index());
  EXPECT_EQ(store_->get_usage().chunk_count, expected.size());
  for (const ChunkReference& fragment : expected)
    EXPECT_EQ(run_task(store_->verify_chunk(fragment)), CopyState::kIntact);
}

TEST_F(ChunkStoreTest, RebuiltIndexPrefersTheIntactOneOfTwoCopies) {
  for (const size_t damaged_index : {0, 1}) {
    const ChunkReference chunk = make_chunk(9000);
    std::vector<std::string> paths;
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(is_ok(run_task(write_content(chunk))));
      // Recovery always verifies the last batch of a segment.
      write_chunks(1, 10);
      paths.push_back(list_segment_paths(disk_).back());
      restart_after_power_loss();
    }
    ASSERT_TRUE(disk_.corrupt_byte(paths[damaged_index], 5000));
    ASSERT_NO_FATAL_FAILURE(restart_without_index());
    expect_intact({chunk});
  }
}

TEST_F(ChunkStoreTest, LostSegmentIsForgottenAtStartup) {
  const std::vector<ChunkReference> chunks = write_chunks(2, 100'000);
  ASSERT_TRUE(is_ok(index_store_->flush_to_disk()));
  host_.kill_process();
  disk_.set_offline(false);
  ASSERT_TRUE(is_ok(disk_.remove_file(list_segment_paths(disk_).front())));
  start_store();
  EXPECT_EQ(*run_task(store_->find_missing_chunks(chunks)), std::vector{chunks.front()});
}

TEST_F(ChunkStoreTest, FullDiskKeepsTheReserveAndRecoversThroughCompaction) {
  constexpr uint64_t kCapacity = 800'000;
  disk_.set_capacity(kCapacity);
  std::vector<ChunkReference> chunks;
  Status status;
  while (status) {
    chunks.push_back(make_chunk(9000));
    status = run_task(write_content(chunks.back()));
  }
  chunks.pop_back();
  EXPECT_TRUE(has_error(status, ErrorCode::kNoSpace));
  EXPECT_NEAR(kCapacity - disk_.get_used_bytes(), kCapacity / 8.0, 10'000);

  chunks = keep_every_nth(chunks, 4);
  const std::vector<SegmentId> segments = run_task(store_->reclaim_segments()).value();
  for (const SegmentId segment : segments) {
    const auto live_chunks = run_task(store_->list_segment_chunks(segment)).value();
    for (const ChunkReference& chunk : live_chunks) {
      ASSERT_TRUE(is_ok(run_task(store_->relocate_chunk(chunk))));
    }
    ASSERT_TRUE(is_ok(run_task(store_->reclaim_segments())));
  }
  expect_intact(chunks);
  expect_intact(write_chunks(40, 9000));
}

TEST_F(ChunkStoreTest, CompactionWorksAfterMetadataHasUsedMostOfTheReserve) {
  const std::vector<ChunkReference> chunks = keep_every_nth(write_chunks(100, 9000), 10);
  const std::vector<SegmentId> segments = run_task(store_->reclaim_segments()).value();
  ASSERT_FALSE(segments.empty());
  const auto live_chunks = run_task(store_->list_segment_chunks(segments.front())).value();
  disk_.set_capacity(disk_.get_used_bytes() / 31 * 32);
  EXPECT_TRUE(is_ok(run_task(store_->relocate_chunk(live_chunks.front()))));
  expect_intact(chunks);
}

TEST_F(ChunkStoreTest, RefusesANewerFormat) {
  auto batch = index_store_->create_batch();
  batch->put_value(make_index_key(IndexTable::kVersion), encode_value(kStoreFormatVersion + 1));
  ASSERT_TRUE(batch->commit_writes() && index_store_->flush_to_disk());
  batch.reset();
  host_.kill_process();
  EXPECT_TRUE(has_error(try_start_store(), ErrorCode::kNotSupported));
}

}  // namespace
}  // namespace reelfs::chunk
