#include "chunk/store/write_back_limiter.h"

#include <gmock/gmock.h>

#include "unit/chunk/chunk_test_support.h"

namespace reelfs::chunk {
namespace {

constexpr uint64_t kLimiterBatchBytes = uint64_t{4} << 20;

class WriteBackRecorder final : public File {
 public:
  Result<Bytes> read_at(uint64_t /*offset*/, size_t /*length*/) override { return Bytes(content); }
  Status write_at(uint64_t offset, std::span<const std::string_view> buffers) override {
    content.resize(offset);
    for (const std::string_view buffer : buffers) content += buffer;
    largest_write_size = std::max(largest_write_size, content.size() - offset);
    return {};
  }
  Status write_back_range(uint64_t /*offset*/, uint64_t length) override {
    piece_sizes.push_back(length);
    if (piece_sizes.size() == failing_piece_number) return make_error(ErrorCode::kIoError);
    return {};
  }
  Status sync_data() override { return {}; }
  Status allocate_space(uint64_t /*size*/) override { return {}; }
  Status set_size(uint64_t /*size*/) override { return {}; }
  Result<uint64_t> get_size() override { return content.size(); }

  std::string content;
  size_t largest_write_size = 0;
  std::vector<uint64_t> piece_sizes;
  size_t failing_piece_number = 0;
};

class WriteBackLimiterTest : public testing::Test {
 protected:
  // Returns the size of the last piece.
  uint64_t write_back_stream(uint64_t entries_per_batch) {
    for (int index = 0; index < 16; ++index) {
      log_entry_count_ += entries_per_batch;
      EXPECT_TRUE(limiter_.write_back_range(file_, 0, kLimiterBatchBytes));
    }
    return file_.piece_sizes.back();
  }

  StoreOptions options_;
  uint64_t log_entry_count_ = 0;
  WriteBackLimiter limiter_{options_, [this] { return log_entry_count_; }};
  WriteBackRecorder file_;
};

TEST_F(WriteBackLimiterTest, DepthFollowsLogEntriesOfOtherClients) {
  EXPECT_EQ(write_back_stream(6), kMaximumChunkSize);
  EXPECT_EQ(write_back_stream(40), options_.contended_depth_bytes);
  EXPECT_EQ(write_back_stream(6), kMaximumChunkSize);
}

TEST_F(WriteBackLimiterTest, DataDiskGetsLargePiecesOnlyWhileItIsKnownToBeFast) {
  WriteBackLimiter limiter(ChunkOptions().data_disk_store, {});
  const auto measure_piece_kib = [&](Duration latency) {
    limiter.record_write_latency(latency);
    EXPECT_TRUE(limiter.write_back_range(file_, 0, kLimiterBatchBytes));
    return file_.piece_sizes.back() >> 10;
  };
  EXPECT_EQ(measure_piece_kib({}), 512);
  EXPECT_EQ(measure_piece_kib(500ms), 512);
  EXPECT_EQ(measure_piece_kib(20ms), 4096);
  EXPECT_EQ(measure_piece_kib(500ms), 4096);
  EXPECT_EQ(measure_piece_kib(4s), 512);
}

TEST_F(WriteBackLimiterTest, BurstsKeepTheFullDepthBesideABusyLog) {
  for (int index = 0; index < 32; ++index) {
    log_entry_count_ += 1000;
    limiter_.record_empty_backlog();
    ASSERT_TRUE(limiter_.write_back_range(file_, 0, kLimiterBatchBytes));
  }
  EXPECT_THAT(file_.piece_sizes, testing::Each(kMaximumChunkSize));
}

TEST_F(WriteBackLimiterTest, SplitsWritesWithoutChangingTheContent) {
  write_back_stream(40);
  const Bytes content = generate_content(1, 3 * options_.contended_depth_bytes);
  const std::string_view view = content.get_view();
  // The second buffer ends at the end of a piece.
  const size_t boundary = options_.contended_depth_bytes - 7;
  const std::array buffers{view.substr(0, 100), view.substr(100, boundary - 100),
                           view.substr(boundary)};
  ASSERT_TRUE(limiter_.write_to_cache(file_, 7, buffers));
  EXPECT_TRUE(file_.content.substr(7) == view);
  EXPECT_EQ(file_.largest_write_size, options_.contended_depth_bytes);
}

// The kernel reports an error once, so the following fdatasync would succeed.
TEST_F(WriteBackLimiterTest, ReportsTheFailureOfAnyPiece) {
  write_back_stream(40);
  file_.failing_piece_number = file_.piece_sizes.size() + 2;
  EXPECT_TRUE(
      has_error(limiter_.write_back_range(file_, 0, kLimiterBatchBytes), ErrorCode::kIoError));
  EXPECT_TRUE(limiter_.write_back_range(file_, 0, kLimiterBatchBytes));
}

}  // namespace
}  // namespace reelfs::chunk
