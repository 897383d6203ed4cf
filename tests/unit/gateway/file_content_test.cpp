#include <random>

#include "admin/snapshots.h"
#include "chunk/garbage_query.h"
#include "chunk/inspection.h"
#include "file_cluster_test.h"
#include "metadata/file/messages.h"
#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

using metadata::Table;
using metadata::file::kBlockSize;

class FileContentTest : public FileClusterTest {
 protected:
  Task<Result<Attributes>> truncate_file(InodeId inode, uint64_t size) {
    return session_->call(SetAttributesRequest{.inode = inode, .size = size});
  }

  Task<Result<uint64_t>> seek_offset(InodeId inode, uint64_t offset, bool seeks_hole) {
    return session_->call(SeekRequest{inode, offset, seeks_hole});
  }

  // Applies a random change within `span` bytes from `base` to the file and to `model`, which is
  // the content from `base` on.
  Task<> change_at_random(InodeId inode, uint64_t base, uint64_t span, std::string& model) {
    const uint64_t offset = random_() % span;
    const size_t length = 1 + random_() % (random_() % 8 == 0 ? span / 2 : span / 64);
    const uint64_t choice = random_() % 40;
    if (choice == 0) {
      CO_ASSERT_OK(co_await truncate_file(inode, base + offset));
      model.resize(offset);
      co_return;
    }
    const std::string data(length, choice < 5 ? '\0' : static_cast<char>(1 + random_() % 255));
    if (choice < 5) {
      CO_ASSERT_OK(co_await session_->call(AllocateRequest{
          .inode = inode, .offset = base + offset, .length = length, .zeroes_range = true}));
    } else {
      CO_ASSERT_OK(co_await write_data(inode, base + offset, data));
    }
    model.resize(std::max(model.size(), offset + length));
    model.replace(offset, length, data);
  }

  Task<> check_random_changes(uint64_t base) {
    constexpr uint32_t kSpan = 128 << 10;
    const InodeId inode = co_await create_file();
    std::string model;
    for (int step = 0; step < 600; ++step) {
      co_await change_at_random(inode, base, kSpan, model);
      CO_ASSERT_TRUE(co_await read_data(inode, base, 2 * kSpan) == model);
    }
    EXPECT_GT(get_coverage_count("file.block_compacted"), 0);
    CO_ASSERT_OK_AND_ASSIGN(const Attributes attributes, co_await truncate_file(inode, 0));
    EXPECT_EQ(attributes.allocated_bytes, 0);
    for (const Table table : {Table::kInlineData, Table::kBlock, Table::kChunkUse}) {
      EXPECT_EQ(co_await count_rows(table), 0);
    }
  }

  // Writes one byte into each of `count` blocks, above the inline limit.
  Task<> write_sparse_blocks(InodeId inode, uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      CO_ASSERT_OK(co_await write_data(inode, (index + 1) * kBlockSize - 1, "x"));
    }
  }

  Task<chunk::ChunkReference> get_first_chunk(InodeId inode) {
    const auto layout = co_await get_router().call_leader(
        kRootShard, metadata::file::ReadLayoutRequest{inode, 0, kMaximumTransferSize});
    co_return layout.value().range.extents.at(0).chunk;
  }

  Task<chunk::CopyState> get_copy_state(chunk::ChunkReference chunk) {
    const auto reports = co_await chunk::verify_chunk_copies(get_router().get_endpoint(),
                                                             get_router().get_map(), {chunk});
    co_return reports.at(0).at(0).state;
  }

  Task<chunk::ChunkVerdict> classify_chunk(chunk::ChunkId chunk, bool fences_writers) {
    const chunk::FindUnreferencedChunksRequest request{{chunk}, fences_writers};
    co_return (co_await get_router().call_leader(kRootShard, request)).value().at(0);
  }

  std::mt19937_64 random_{1};
  const std::string large_data_ = std::string(100'000, 'a');
};

CO_TEST_F(FileContentTest, SnapshotKeepsTheChunksOfAFileWhoseErasureIsPending) {
  constexpr uint64_t kBlockCount = 60;
  const InodeId inode = co_await create_file();
  for (uint64_t index = 1; index <= kBlockCount; ++index)
    CO_ASSERT_OK(co_await write_data(inode, index * kBlockSize, "data"));
  const auto layout = co_await get_router().call_leader(
      kRootShard, metadata::file::ReadLayoutRequest{inode, (kBlockCount - 1) * kBlockSize, 1});
  const chunk::ChunkId chunk = layout.value().range.extents.at(0).chunk.id;
  CO_ASSERT_OK(co_await admin::create_snapshot(cluster_.get_admin_connection(), "backup"));
  CO_ASSERT_OK(co_await session_->call(RemoveRequest{.entry = {kRootInode, "file"}}));

  size_t unreferenced_count = 0;
  while (co_await count_rows(Table::kBlock) > 0)
    unreferenced_count += co_await classify_chunk(chunk, false) != chunk::ChunkVerdict::kReferenced;
  EXPECT_EQ(unreferenced_count, 0);
  EXPECT_GT(get_coverage_count("file.erasure_deferred"), 0);
  CO_ASSERT_OK(co_await admin::delete_snapshot(cluster_.get_admin_connection(), "backup"));
  co_await sleep_for(5s);
  EXPECT_EQ(co_await classify_chunk(chunk, false), chunk::ChunkVerdict::kUnreferenced);
}

CO_TEST_F(FileContentTest, MoveOfAReplacedTailWritesNoZeros) {
  const std::string line(2000, 'a');
  for (int index = 0; index < 40; ++index) {
    const InodeId inode = co_await create_file(std::to_string(index));
    CO_ASSERT_OK(co_await write_data(inode, 0, large_data_));
    CO_ASSERT_OK(co_await write_data(inode, std::nullopt, line));
    // This starts the move. The new tail then encloses the range that is being moved.
    CO_ASSERT_OK(co_await write_data(inode, std::nullopt, line.substr(0, 100)));
    const auto truncation =
        start_on_loop(get_simulated_loop(), truncate_file(inode, large_data_.size() - 1000));
    std::vector<Task<Result<WriteResponse>>> appends;
    while (appends.size() < 2) appends.push_back(write_data(inode, std::nullopt, line));
    co_await wait_for_all(std::move(appends));
    CO_ASSERT_OK(co_await truncation.get_value());
    co_await sleep_for(100ms);
    EXPECT_EQ((co_await read_data(inode, 0, kMaximumTransferSize)).find('\0'), std::string::npos);
  }
}

CO_TEST_F(FileContentTest, RandomChangesAroundInlineLimitMatchModel) {
  co_await check_random_changes(0);
}

CO_TEST_F(FileContentTest, RandomChangesAroundBlockBoundaryMatchModel) {
  co_await check_random_changes(1000 * kBlockSize - (64 << 10));
}

CO_TEST_F(FileContentTest, OpenReturnsInlineContentAndTokenSurvivesModeChange) {
  const InodeId inode = co_await create_file();
  const Credentials user{UserId(5), GroupId(5)};
  CO_ASSERT_OK(co_await write_data(inode, 0, "small"));
  OpenRequest open{session_->get_id(), user, inode, kAccessRead};
  CO_ASSERT_OK_AND_ASSIGN(const OpenResponse opened, co_await send_request(open));
  EXPECT_EQ(opened.content, Bytes(std::string("small")));
  EXPECT_EQ(co_await count_rows(Table::kBlock), 0);

  CO_ASSERT_OK(co_await session_->call(SetAttributesRequest{.inode = inode, .mode = 0}));
  EXPECT_TRUE(is_error(co_await send_request(open), ErrorCode::kAccessDenied));
  ReadRequest read{user, inode, opened.token, 0, 5};
  CO_ASSERT_OK(co_await send_request(read));
  WriteRequest write{.credentials = user, .inode = inode, .token = opened.token};
  EXPECT_TRUE(is_error(co_await session_->call(write), ErrorCode::kBadHandle));
  write.token->access_mask |= kAccessWrite;
  EXPECT_TRUE(is_error(co_await session_->call(write), ErrorCode::kBadHandle));
  read.inode = co_await create_file("other");
  EXPECT_TRUE(is_error(co_await send_request(read), ErrorCode::kBadHandle));
}

CO_TEST_F(FileContentTest, ConcurrentAppendsGetDisjointRanges) {
  constexpr size_t kRecordSize = 3000;
  const InodeId inode = co_await create_file();
  std::vector<Task<Result<WriteResponse>>> appends;
  for (char record = 1; record <= 100; ++record) {
    appends.push_back(write_data(inode, std::nullopt, std::string(kRecordSize, record)));
  }
  const auto replies = co_await wait_for_all(std::move(appends));
  const std::string content = co_await read_data(inode, 0, kMaximumTransferSize);
  CO_ASSERT_TRUE(content.size() == replies.size() * kRecordSize);
  for (size_t index = 0; index < replies.size(); ++index) {
    EXPECT_TRUE(content.substr(replies[index].value().offset, kRecordSize) ==
                std::string(kRecordSize, static_cast<char>(index + 1)));
  }
  EXPECT_GT(get_coverage_count("file.edit_awaits_compaction"), 0);
}

CO_TEST_F(FileContentTest, RetriedAppendAppliesOnceAfterLeaderCrash) {
  const InodeId inode = co_await create_file();
  const WriteRequest append{.id = make_request_id(co_await create_silent_session()),
                            .inode = inode,
                            .data = Bytes(large_data_)};
  CO_ASSERT_OK(co_await send_request(append));
  co_await restart_leader(kRootShard);
  CO_ASSERT_OK_AND_ASSIGN(const WriteResponse retry, co_await send_request(append));
  EXPECT_EQ(retry.offset, 0);
  EXPECT_TRUE(co_await read_data(inode, 0, kMaximumTransferSize) == large_data_);
}

CO_TEST_F(FileContentTest, SparseFileOfMaximumSizeSupportsSeekAndTruncation) {
  const InodeId inode = co_await create_file();
  CO_ASSERT_OK(co_await write_data(inode, 0, "head"));
  CO_ASSERT_OK(co_await write_data(inode, 3 * kBlockSize - 2, "span"));
  CO_ASSERT_OK(co_await write_data(inode, kMaximumFileSize - 4, "tail"));
  EXPECT_TRUE(is_error(co_await write_data(inode, std::nullopt, "x"), ErrorCode::kFileTooLarge));
  EXPECT_EQ(co_await read_data(inode, kMaximumFileSize - 5, 100), std::string("\0tail", 5));
  EXPECT_EQ(co_await read_data(inode, UINT64_MAX, 100), "");

  EXPECT_EQ(co_await seek_offset(inode, 1, true), 4);
  EXPECT_EQ(co_await seek_offset(inode, 4, false), 3 * kBlockSize - 2);
  EXPECT_EQ(co_await seek_offset(inode, 3 * kBlockSize - 1, true), 3 * kBlockSize + 2);
  EXPECT_EQ(co_await seek_offset(inode, 3 * kBlockSize + 2, false), kMaximumFileSize - 4);
  EXPECT_EQ(co_await seek_offset(inode, kMaximumFileSize - 4, true), kMaximumFileSize);

  CO_ASSERT_OK_AND_ASSIGN(const Attributes truncated, co_await truncate_file(inode, 2));
  EXPECT_EQ(truncated.allocated_bytes, 2);
  CO_ASSERT_OK(co_await truncate_file(inode, kMaximumFileSize));
  EXPECT_TRUE(is_error(co_await seek_offset(inode, 2, false), ErrorCode::kBeyondEndOfFile));
}

CO_TEST_F(FileContentTest, DeferredErasureHidesOldDataAndKeepsNewData) {
  constexpr uint64_t kBlockCount = 200;
  const InodeId inode = co_await create_file();
  co_await write_sparse_blocks(inode, kBlockCount);
  CO_ASSERT_OK(co_await truncate_file(inode, 0));
  CO_ASSERT_OK(co_await truncate_file(inode, kBlockCount * kBlockSize));
  EXPECT_EQ(co_await read_data(inode, 190 * kBlockSize - 1, 1), std::string(1, '\0'));
  EXPECT_TRUE(is_error(co_await seek_offset(inode, 0, false), ErrorCode::kBeyondEndOfFile));
  EXPECT_EQ(co_await count_rows(Table::kPendingErasure), 1);

  CO_ASSERT_OK(co_await write_data(inode, 190 * kBlockSize - 2, "y"));
  EXPECT_GT(get_coverage_count("file.edit_awaits_erasure"), 0);
  co_await restart_leader(kRootShard);
  co_await sleep_for(2s);
  EXPECT_EQ(co_await read_data(inode, 190 * kBlockSize - 2, 2), std::string("y\0", 2));
  EXPECT_EQ(co_await count_rows(Table::kBlock), 1);
  EXPECT_EQ(co_await count_rows(Table::kPendingErasure), 0);
  EXPECT_EQ((co_await session_->get_attributes(inode)).value().allocated_bytes, 1);
}

CO_TEST_F(FileContentTest, ReclaimingRemovesEveryRowAndChunk) {
  const InodeId inode = co_await create_file();
  CO_ASSERT_OK(co_await write_data(inode, 0, "inline"));
  CO_ASSERT_OK(co_await write_data(inode, 100, large_data_));
  co_await write_sparse_blocks(inode, 20);
  CO_ASSERT_OK(
      co_await session_->call(SetExtendedAttributeRequest{.inode = inode, .name = "user.a"}));
  CO_ASSERT_OK(co_await session_->call(SetLockRequest{
      .inode = inode, .lock = {.session = session_->get_id(), .type = LockType::kShared}}));
  const chunk::ChunkReference chunk = co_await get_first_chunk(inode);

  CO_ASSERT_OK(co_await session_->remove_entry({}, {kRootInode, "file"}));
  co_await sleep_for(20s);
  for (const Table table :
       {Table::kOrphan, Table::kInlineData, Table::kBlock, Table::kChunkUse, Table::kPendingErasure,
        Table::kFileLocks, Table::kLockedInode, Table::kExtendedAttributes}) {
    EXPECT_EQ(co_await count_rows(table), 0) << static_cast<int>(table);
  }
  EXPECT_EQ(co_await get_copy_state(chunk), chunk::CopyState::kMissing);
  co_await sleep_for(45s);
  EXPECT_EQ(co_await count_rows(Table::kReleasedChunk), 0);
}

CO_TEST_F(FileContentTest, OverwrittenChunkIsCollectedAndWritersAreNotDisturbed) {
  const InodeId inode = co_await create_file();
  CO_ASSERT_OK(co_await write_data(inode, 0, large_data_));
  const chunk::ChunkReference first = co_await get_first_chunk(inode);
  for (int second = 0; second < 40; ++second) {
    CO_ASSERT_OK(co_await write_data(inode, 0, large_data_));
    co_await sleep_for(1s);
  }
  EXPECT_EQ(co_await get_copy_state(first), chunk::CopyState::kMissing);
  EXPECT_EQ(get_coverage_count("file.stale_epoch_refused"), 0);
  co_await sleep_for(1min);
  EXPECT_TRUE(co_await read_data(inode, 0, kMaximumTransferSize) == large_data_);
}

// A gateway writes a chunk and pauses; the collector finds no reference; the commit arrives.
CO_TEST_F(FileContentTest, CommitAfterCollectorFoundNoReferenceIsRefused) {
  const InodeId inode = co_await create_file();
  const metadata::file::CommitWriteRequest late_commit{
      {.id = make_request_id(co_await create_silent_session()), .inode = inode},
      chunk::ChunkReference{.id = {inode, WriteEpoch(1), 42}, .size = 100'000}};
  const chunk::ChunkId chunk = (*late_commit.chunk)->id;
  for (const bool fences_writers : {false, true}) {
    EXPECT_EQ(co_await classify_chunk(chunk, fences_writers), chunk::ChunkVerdict::kUndecided);
    co_await sleep_for(10s);
  }
  EXPECT_EQ(co_await classify_chunk(chunk, false), chunk::ChunkVerdict::kUndecided);
  EXPECT_EQ(co_await classify_chunk(chunk, true), chunk::ChunkVerdict::kUnreferenced);

  co_await restart_leader(kRootShard);
  EXPECT_TRUE(
      is_error(co_await get_router().call_leader(kRootShard, late_commit), ErrorCode::kConflict));
  WriteRequest rewrite = late_commit.write;
  rewrite.data = Bytes(large_data_);
  CO_ASSERT_OK(co_await send_request(rewrite));
  EXPECT_TRUE(co_await read_data(inode, 0, kMaximumTransferSize) == large_data_);
}

CO_TEST_F(FileContentTest, WriteToFragmentedBlockWithLostDataFailsUntilHoleIsPunched) {
  const InodeId inode = co_await create_file();
  const SessionId session = co_await create_silent_session();
  const auto make_write = [&](uint64_t index) {
    return WriteRequest{
        .id = make_request_id(session), .inode = inode, .offset = kBlockSize + index};
  };
  // No node stores these chunks.
  const size_t extent_count = make_cluster_options().node.metadata.files.maximum_extent_count;
  for (uint64_t index = 0; index < extent_count; ++index) {
    const chunk::ChunkReference chunk{.id = {inode, WriteEpoch(1), index}, .size = 1};
    CO_ASSERT_OK(co_await get_router().call_leader(
        kRootShard, metadata::file::CommitWriteRequest{make_write(index), chunk}));
  }
  WriteRequest write = make_write(extent_count - 1);
  write.data = Bytes(std::string("x"));
  EXPECT_TRUE(is_error(co_await client_.call(route_, write, 20s), ErrorCode::kIoError));

  CO_ASSERT_OK(co_await session_->call(AllocateRequest{
      .inode = inode, .offset = kBlockSize, .length = extent_count, .zeroes_range = true}));
  EXPECT_TRUE(is_error(co_await send_request(write), ErrorCode::kIoError));
  CO_ASSERT_OK(co_await write_data(inode, kBlockSize, "y"));
  EXPECT_EQ(co_await read_data(inode, kBlockSize, 2), std::string("y\0", 2));
}

CO_TEST_F(FileContentTest, GatewayRewritesChunkOfFencedEpoch) {
  simulator_.get_hooks().set_path_probability("file.raise_minimum_epoch_early", 1);
  const InodeId inode = co_await create_file();
  CO_ASSERT_OK(co_await write_data(inode, 0, std::string(large_data_.size(), 'b')));
  for (int count = 0; count < 2; ++count) co_await classify_chunk({inode, WriteEpoch(1), 42}, true);
  CO_ASSERT_OK(co_await write_data(inode, 0, large_data_));
  EXPECT_EQ(get_coverage_count("file.stale_epoch_refused"), 1);
  EXPECT_TRUE(co_await read_data(inode, 0, kMaximumTransferSize) == large_data_);
}

CO_TEST_F(FileContentTest, ChunkErrorIsRecordedSoThatNoCopyAppliesLater) {
  const auto set_disks_full = [&](bool is_full) {
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      SimulatedDisk& disk = cluster_.get_host(node).get_data_disk();
      disk.set_capacity(is_full ? disk.get_used_bytes() / 11 * 12
                                : SimulatedDisk::kDefaultCapacity);
    }
  };
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    SimulatedDisk& disk = cluster_.get_host(node).get_data_disk();
    CO_ASSERT_OK(disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(10 << 20));
  }
  constexpr Duration kSpaceReportDelay = 7s;
  for (const ErrorCode code : {ErrorCode::kNoSpace, ErrorCode::kIoError}) {
    const InodeId inode = co_await create_file(fmt::format("file-{}", static_cast<int>(code)));
    WriteRequest write{.id = make_request_id(co_await create_silent_session()), .inode = inode};
    // kNoSpace is a final result only while the cluster has no available space.
    set_disks_full(code == ErrorCode::kNoSpace);
    co_await sleep_for(kSpaceReportDelay);
    const metadata::file::CommitWriteRequest failed{
        write, Result<chunk::ChunkReference>(make_error(code))};
    EXPECT_TRUE(is_error(co_await get_router().call_leader(kRootShard, failed), code));
    set_disks_full(false);
    co_await sleep_for(kSpaceReportDelay);
    write.data = Bytes(large_data_);
    EXPECT_TRUE(is_error(co_await send_request(write), code));
    EXPECT_EQ(co_await read_data(inode, 0, 1), "");
    write.id = make_request_id(co_await create_silent_session());
    EXPECT_TRUE(is_ok(co_await send_request(write)));
  }
}

CO_TEST_F(FileContentTest, ExtendedAttributesFollowModesAndLimits) {
  using enum ExtendedAttributeMode;
  const InodeId inode = co_await create_file();
  const auto set = [&](std::string name, ExtendedAttributeMode mode, size_t size = 1) {
    return session_->call(SetExtendedAttributeRequest{
        .inode = inode, .name = std::move(name), .value = std::string(size, 'v'), .mode = mode});
  };
  EXPECT_TRUE(is_error(co_await set("trusted.a", kSet), ErrorCode::kNotSupported));
  EXPECT_TRUE(is_error(co_await set("user.a", kReplace), ErrorCode::kNoAttribute));
  CO_ASSERT_OK(co_await set("user.a", kCreate));
  EXPECT_TRUE(is_error(co_await set("user.a", kCreate), ErrorCode::kAlreadyExists));
  EXPECT_EQ(co_await send_request(GetExtendedAttributeRequest{{}, inode, "user.a"}), "v");
  EXPECT_TRUE(is_error(co_await set("user.b", kSet, 65'537), ErrorCode::kValueTooLarge));
  for (const char* name : {"user.b", "user.c", "user.d"})
    CO_ASSERT_OK(co_await set(name, kSet, 65'536));
  EXPECT_TRUE(is_error(co_await set("user.e", kSet, 65'536), ErrorCode::kNoSpace));
  CO_ASSERT_OK(co_await set("user.a", kRemove));
  EXPECT_EQ(co_await send_request(ListExtendedAttributesRequest{{}, inode}),
            (std::vector<std::string>{"user.b", "user.c", "user.d"}));
}

}  // namespace
}  // namespace reelfs::gateway
