// Uploads, located reads and small writes through the client library, with the default limits.
#include <random>

#include "admin/snapshots.h"
#include "client/file/write_buffer.h"
#include "client/path.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::gateway {
namespace {

using simulation::TestClient;

constexpr size_t kMebibyte = size_t{1} << 20;

class DataPathTest : public simulation::FileSystemTest {
 protected:
  static constexpr size_t kNodeCount = 12;

  DataPathTest() : FileSystemTest(kNodeCount) {}

  void SetUp() override {
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    inode_ = client_.create_file(kRootInode, "file");
    file_ = &open_file(client_, kAccessRead | kAccessWrite);
  }

  client::OpenFile& open_file(TestClient& client, uint8_t access_mask = kAccessRead) {
    return client.get_process().adopt_object(
        client.run_task(client.get_session().open_file({}, inode_, {access_mask})).value());
  }
  OpenToken open_token(InodeId inode, uint8_t access_mask) {
    const OpenRequest request{session_.get_id(), {}, inode, access_mask};
    return client_.run_task(session_.call(request)).value().token;
  }
  template <typename Request>
  std::optional<ErrorCode> get_error_code(Request request) {
    const auto response = client_.run_task(session_.call(std::move(request)));
    return response ? std::nullopt : std::optional(response.error().code);
  }

  std::string generate_data(size_t size) {
    std::string data(size, '\0');
    for (size_t offset = 0; offset < size; offset += 61)
      data[offset] = static_cast<char>(random_());
    return data;
  }
  // Both also change expected_.
  void write_data(uint64_t offset, size_t size) {
    const std::string data = generate_data(size);
    expected_.resize(std::max(expected_.size(), offset + size));
    expected_.replace(offset, size, data);
    ASSERT_TRUE(is_ok(client_.run_task(file_->write_at(offset, Bytes(data)))));
  }
  void append_data(size_t size) {
    const std::string data = generate_data(size);
    EXPECT_EQ(client_.run_task(file_->append_data(Bytes(data))), expected_.size());
    expected_ += data;
  }
  void flush_writes() { ASSERT_TRUE(is_ok(client_.run_task(file_->flush_writes()))); }
  bool reads_expected_data(TestClient& client, client::OpenFile& file, uint64_t offset = 0,
                           size_t length = SIZE_MAX) {
    return client.run_task(file.read_at(offset, length)).value().get_view() ==
           std::string_view(expected_).substr(std::min(offset, expected_.size()), length);
  }
  bool has_expected_content() {
    TestClient reader(cluster_);
    return reads_expected_data(reader, open_file(reader));
  }

  uint64_t count_commits() { return client_.get_attributes(inode_).change_counter - 1; }
  uint64_t count_sent_bytes(NodeId node) {
    return cluster_.get_host(node).get_packet_queue().get_sent_byte_count();
  }
  uint64_t count_sent_bytes() {
    uint64_t byte_count = 0;
    for (uint32_t node = 0; node < kNodeCount; ++node) byte_count += count_sent_bytes(NodeId(node));
    return byte_count;
  }
  uint64_t count_written_bytes_per_replica() {
    uint64_t byte_count = 0;
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      byte_count += cluster_.get_host(NodeId(node)).get_data_disk().get_written_bytes();
    }
    return byte_count / cluster_.get_replica_count();
  }

  std::mt19937_64 random_{1};
  InodeId inode_;
  client::OpenFile* file_ = nullptr;
  std::string expected_;
};

TEST_F(DataPathTest, LargeFrameTakesFewCommitsInBoundedMemory) {
  for (uint64_t offset = 0; offset < 210 * kMebibyte; offset += 700'000) {
    write_data(offset, 700'000);
    ASSERT_LT(session_.get_client().get_write_budget().get_used_bytes(),
              client::WriteBuffer::kMaximumBufferedBytes);
  }
  flush_writes();
  EXPECT_LE(count_commits(), 4);
  EXPECT_EQ(session_.get_client().get_write_budget().get_used_bytes(), 0);
  EXPECT_TRUE(has_expected_content());
}

TEST_F(DataPathTest, UploadsAreCommittedWithoutAFlush) {
  write_data(0, 20 * kMebibyte);
  simulator_.run_for(client::WriteBuffer::kWriteBackDelay + 100ms);
  EXPECT_TRUE(has_expected_content());
}

TEST_F(DataPathTest, SequentiallyWrittenFileNeverHasAHole) {
  TestClient observer(cluster_);
  // The second write begins just before the end of an upload's window, while the first is sent.
  write_data(0, UploadRequest::kWindowSize - 100);
  simulator_.run_for(client::WriteBuffer::kWriteBackDelay + 5ms);
  write_data(expected_.size(), 9 * kMebibyte);
  for (uint64_t size = 0; size < expected_.size();) {
    simulator_.run_for(1ms);
    const Attributes attributes = observer.get_attributes(inode_);
    ASSERT_EQ(attributes.allocated_bytes, attributes.size);
    size = attributes.size;
  }
}

TEST_F(DataPathTest, UploadsThatWereCollectedAreSentAgain) {
  write_data(0, 17 * kMebibyte);
  simulator_.run_for(200ms);
  client_.get_process().set_paused(true);
  simulator_.run_for(50s);
  client_.get_process().set_paused(false);
  EXPECT_GT(get_coverage("chunk.garbage_deleted"), 0);
  flush_writes();
  EXPECT_GT(get_coverage("file.stale_upload_refused"), 0);
  EXPECT_TRUE(has_expected_content());
}

TEST_F(DataPathTest, RandomBufferedWritesAppendsAndTruncationsMatchModel) {
  constexpr std::array<size_t, 4> kMaximumSizes = {100, 3000, 200'000, 3 * kMebibyte};
  for (int step = 0; step < 1000; ++step) {
    const size_t size = 1 + random_() % kMaximumSizes[random_() % (step % 8 == 0 ? 4 : 3)];
    const uint64_t distance = std::min<uint64_t>(random_() % 4000, expected_.size());
    const uint64_t offset =
        random_() % 2 == 0 ? expected_.size() - distance : random_() % (18 * kMebibyte);
    if (const uint64_t choice = random_() % 40; choice == 0) {
      expected_.resize(offset);
      ASSERT_TRUE(is_ok(client_.run_task(file_->truncate_file(offset))));
    } else if (choice < 4) {
      append_data(1 + size % 2500);
    } else if (choice < 7) {
      ASSERT_TRUE(reads_expected_data(client_, *file_, offset, size));
    } else {
      write_data(offset, size);
    }
  }
  flush_writes();
  EXPECT_TRUE(has_expected_content());
  EXPECT_GT(get_coverage("client.uploads_committed"), 0);
  EXPECT_GT(get_coverage("file.tail_moved"), 0);
}

TEST_F(DataPathTest, BurstOfSmallAppendsSharesChunks) {
  constexpr size_t kAppendCount = 600;
  constexpr size_t kRecordSize = 1000;
  const OpenToken token = open_token(inode_, kAccessWrite);
  for (NodeId node; node.value < kNodeCount; node = node.get_next())
    cluster_.get_host(node).set_disk_latency(5ms);
  std::vector<Future<Result<WriteResponse>>> appends;
  while (appends.size() < kAppendCount) {
    appends.push_back(client_.start_task(session_.call(WriteRequest{
        .inode = inode_, .token = token, .data = Bytes(std::string(kRecordSize, 'x'))})));
  }
  for (const auto& append : appends) ASSERT_TRUE(is_ok(wait_for_value(append)));
  EXPECT_EQ(client_.get_attributes(inode_).size, kAppendCount * kRecordSize);
  // All but those that move a tail to the inline row.
  EXPECT_GT(get_coverage("file.tail_written"), kAppendCount * 9 / 10);
}

TEST_F(DataPathTest, ColdDataCrossesTheNetworkOnce) {
  write_data(0, 70 * kMebibyte + 12'345);
  flush_writes();
  simulator_.run_for(1s);
  const uint64_t initial_bytes = count_sent_bytes();
  EXPECT_TRUE(has_expected_content());
  EXPECT_LT(count_sent_bytes() - initial_bytes, expected_.size() * 101 / 100);
}

TEST_F(DataPathTest, ScatteredReadsTransferOnlyTheirRanges) {
  constexpr size_t kTileSize = 64 << 10;
  constexpr size_t kTileCount = 200;
  write_data(0, 32 * kMebibyte);
  flush_writes();
  TestClient reader(cluster_);
  client::OpenFile& file = open_file(reader);
  const uint64_t initial_bytes = count_sent_bytes();
  for (size_t count = 0; count < kTileCount; ++count) {
    ASSERT_TRUE(reads_expected_data(reader, file, random_() % (31 * kMebibyte), kTileSize));
  }
  EXPECT_LT(count_sent_bytes() - initial_bytes, kTileCount * kTileSize * 105 / 100);
}

TEST_F(DataPathTest, HotDataIsServedByEveryNodeFromItsCache) {
  constexpr size_t kReaderCount = 25 * kNodeCount;
  write_data(0, 8 * kMebibyte);
  flush_writes();
  std::vector<uint64_t> initial_bytes;
  initial_bytes.reserve(kNodeCount);
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    initial_bytes.push_back(count_sent_bytes(NodeId(node)));
  }
  const uint64_t initial_total = count_sent_bytes();
  for (size_t count = 0; count < kReaderCount; ++count) {
    TestClient reader(cluster_);
    ASSERT_TRUE(reads_expected_data(reader, open_file(reader), kMebibyte, kMebibyte));
  }
  EXPECT_LT(count_sent_bytes() - initial_total, kReaderCount * kMebibyte * 115 / 100);
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    const uint64_t byte_count = count_sent_bytes(NodeId(node)) - initial_bytes[node];
    EXPECT_GT(byte_count, 2 * kMebibyte);
    EXPECT_LT(byte_count, kReaderCount * kMebibyte / 2);
  }
}

TEST_F(DataPathTest, OneNodeLoadsSeveralFragmentsOfAStripeAtOnce) {
  write_data(0, 8 * kMebibyte);
  flush_writes();
  for (int count = 0; count < 3; ++count) {
    TestClient reader(cluster_, {.preferred_address = cluster_.get_address(NodeId())});
    EXPECT_TRUE(reads_expected_data(reader, open_file(reader)));
  }
  EXPECT_GT(get_coverage("chunk.stripe_written"), 0);
}

TEST_F(DataPathTest, ReaderWithOldLocationsSeesNewDataAfterAnOpen) {
  write_data(0, 8 * kMebibyte);
  flush_writes();
  TestClient reader(cluster_);
  client::OpenFile& file = open_file(reader);
  EXPECT_TRUE(reads_expected_data(reader, file, 3 * kMebibyte, 100));
  write_data(0, 9 * kMebibyte);
  flush_writes();
  open_file(reader);
  EXPECT_TRUE(reads_expected_data(reader, file));
}

TEST_F(DataPathTest, SnapshotKeepsUploadedDataAndTheTail) {
  write_data(0, 9 * kMebibyte);
  append_data(100);
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::create_snapshot(cluster_.get_admin_connection(), "old"))));
  const std::string old_content = expected_;
  write_data(0, 10 * kMebibyte);
  simulator_.run_for(1min);
  EXPECT_TRUE(has_expected_content());
  expected_ = old_content;
  inode_ =
      client_.run_task(client::resolve_path(session_, {}, "/.snapshot/old/file")).value().inode;
  EXPECT_TRUE(has_expected_content());
  EXPECT_EQ(get_coverage("gateway.ticket_outdated"), 0);
}

TEST_F(DataPathTest, TicketOfCollectedDataReturnsTheCurrentData) {
  write_data(0, 8 * kMebibyte);
  flush_writes();
  const OpenToken token = open_token(inode_, kAccessRead);
  const DataLocations locations =
      client_.run_task(session_.call(LocateDataRequest{inode_, token})).value();
  write_data(0, 8 * kMebibyte);
  simulator_.run_for(1min);
  const ReadRequest read{{}, inode_, token, 0, 1000, {}, locations.ranges.at(0).ticket};
  EXPECT_EQ(client_.run_task(session_.call(read)).value().data.get_view(),
            expected_.substr(0, 1000));
}

TEST_F(DataPathTest, TicketIsValidOnlyForItsFileAndRange) {
  write_data(0, 2 * kMebibyte);
  flush_writes();
  const InodeId other = client_.create_file(kRootInode, "other");
  const OpenToken token = open_token(inode_, kAccessRead);
  EXPECT_EQ(get_error_code(LocateDataRequest{inode_}), ErrorCode::kBadHandle);
  EXPECT_EQ(get_error_code(LocateDataRequest{inode_, open_token(inode_, kAccessWrite)}),
            ErrorCode::kBadHandle);
  const LocatedRange range =
      client_.run_task(session_.call(LocateDataRequest{inode_, token})).value().ranges.at(0);
  EXPECT_EQ(get_error_code(ReadRequest{{}, inode_, token, 0, range.length, {}, range.ticket}),
            std::nullopt);
  EXPECT_EQ(get_error_code(ReadRequest{{}, inode_, token, 1, range.length, {}, range.ticket}),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(
                ReadRequest{{}, other, open_token(other, kAccessRead), 0, 1, {}, range.ticket}),
            ErrorCode::kBadHandle);
  EXPECT_EQ(get_error_code(WriteRequest{.inode = inode_, .upload_receipts = {range.ticket}}),
            ErrorCode::kBadHandle);
}

TEST_F(DataPathTest, ReceiptIsValidOnlyForItsSessionAndFile) {
  UploadRequest upload{inode_, open_token(inode_, kAccessRead), {{0, 4}}, Bytes("data")};
  EXPECT_EQ(get_error_code(upload), ErrorCode::kBadHandle);
  upload.token = open_token(inode_, kAccessWrite);
  const std::string receipt = client_.run_task(session_.call(upload)).value().receipt;
  EXPECT_TRUE(has_expected_content());

  const WriteRequest commit{.inode = inode_, .upload_receipts = {receipt}};
  TestClient other_client(cluster_);
  EXPECT_TRUE(has_error(other_client.run_task(other_client.get_session().call(commit)),
                        ErrorCode::kBadHandle));
  EXPECT_EQ(get_error_code(WriteRequest{.inode = client_.create_file(kRootInode, "other"),
                                        .upload_receipts = {receipt}}),
            ErrorCode::kBadHandle);
  for (size_t index = 0; index < receipt.size(); ++index) {
    WriteRequest changed_commit = commit;
    changed_commit.upload_receipts[0][index] ^= 1;
    EXPECT_EQ(get_error_code(changed_commit), ErrorCode::kBadHandle);
  }
  EXPECT_EQ(get_error_code(commit), std::nullopt);
  expected_ = "data";
  EXPECT_TRUE(has_expected_content());
}

TEST_F(DataPathTest, UploadWithInvalidRangesIsRefused) {
  UploadRequest upload{inode_, open_token(inode_, kAccessWrite), {}, Bytes("data")};
  const std::vector<std::vector<FileRange>> invalid_ranges = {
      {},
      {{0, 3}},
      {{0, 5}},
      {{0, 2}, {1, 2}},
      {{9, 2}, {0, 2}},
      {{0, 4}, {8, 0}},
      {{UploadRequest::kWindowSize - 2, 4}}};
  for (const std::vector<FileRange>& ranges : invalid_ranges) {
    upload.ranges = ranges;
    EXPECT_EQ(get_error_code(upload), ErrorCode::kInvalidArgument);
  }
  upload.ranges = {{UINT64_MAX - 4, 4}};
  EXPECT_EQ(get_error_code(upload), ErrorCode::kFileTooLarge);
}

TEST_F(DataPathTest, SeekAndOpenSeeTheTail) {
  append_data(3000);
  append_data(100);
  EXPECT_EQ(get_coverage("file.tail_written"), 1);
  const OpenRequest open{session_.get_id(), {}, inode_, kAccessRead};
  EXPECT_EQ(client_.run_task(session_.call(open)).value().content, Bytes(expected_));

  ASSERT_TRUE(is_ok(client_.run_task(file_->truncate_file(3000))));
  expected_.resize(3000);
  ASSERT_TRUE(is_ok(client_.run_task(file_->truncate_file(10 * kMebibyte))));
  expected_.resize(10 * kMebibyte);
  append_data(100);
  ASSERT_TRUE(is_ok(client_.run_task(file_->truncate_file(20 * kMebibyte))));
  EXPECT_EQ(client_.get_attributes(inode_).allocated_bytes, 3100);
  EXPECT_EQ(client_.run_task(file_->seek_offset(0, true)), 3000);
  EXPECT_EQ(client_.run_task(file_->seek_offset(3000, false)), 10 * kMebibyte);
  EXPECT_EQ(client_.run_task(file_->seek_offset(10 * kMebibyte + 1, false)), 10 * kMebibyte + 1);
  EXPECT_EQ(client_.run_task(file_->seek_offset(10 * kMebibyte, true)), 10 * kMebibyte + 100);
}

// Each append is durable when it returns, which takes one page of the log of each voter.
TEST_F(DataPathTest, SmallAppendWritesLittleMoreThanOnePagePerVoter) {
  constexpr size_t kAppendCount = 2000;
  const size_t voter_count =
      cluster_.get_admin_connection().get_map().shards.front().replicas.size();
  const uint64_t initial_bytes = count_written_bytes_per_replica();
  for (size_t count = 0; count < kAppendCount; ++count) append_data(100);
  const uint64_t byte_count =
      (count_written_bytes_per_replica() - initial_bytes) * cluster_.get_replica_count();
  EXPECT_LT(byte_count / voter_count / kAppendCount, 7000);
  EXPECT_TRUE(has_expected_content());
}

TEST_F(DataPathTest, SmallOverwritesWriteFewTimesTheirSize) {
  constexpr size_t kPageSize = 4096;
  constexpr size_t kPageCount = 8192;
  write_data(0, kPageCount * kPageSize);
  flush_writes();
  const uint64_t initial_bytes = count_written_bytes_per_replica();
  for (size_t count = 0; count < kPageCount; ++count) {
    write_data(random_() % kPageCount * kPageSize, kPageSize);
  }
  flush_writes();
  simulator_.run_for(5s);
  EXPECT_LT(count_written_bytes_per_replica() - initial_bytes, 4 * kPageCount * kPageSize);
  EXPECT_TRUE(has_expected_content());
}

}  // namespace
}  // namespace reelfs::gateway
