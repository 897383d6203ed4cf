#include "client/file/read_cache.h"

#include <deque>

#include "support/simulated_test.h"

namespace reelfs::client {
namespace {

class ReadCacheTest : public SimulatedTest {
 protected:
  static constexpr uint64_t kBlockSize = ReadCache::kBlockSize;
  static constexpr uint64_t kLimitBytes = 64 * kBlockSize;
  static constexpr uint64_t kFileSize = 1000 * kBlockSize;

  struct Reader {
    uint64_t offset = 0;
    uint64_t fetched_bytes = 0;
    std::optional<ReadCache> cache;

    [[nodiscard]] uint64_t count_blocks_ahead() const {
      return (fetched_bytes - offset) / kBlockSize;
    }
  };

  Reader& add_reader(std::optional<Bytes> whole_content = std::nullopt) {
    Reader& reader = readers_.emplace_back();
    const auto fetch = [this, &reader](uint64_t /*offset*/, uint32_t length) {
      reader.fetched_bytes += length;
      return fetch_range(length);
    };
    reader.cache.emplace(pool_, fetch, ContentGeneration(), std::move(whole_content));
    return reader;
  }
  Task<Result<ReadResponse>> fetch_range(uint32_t length) {
    co_await sleep_for(1ms);
    co_return ReadResponse{block_.get_slice(0, length), kFileSize};
  }
  Task<> read_next_bytes(Reader& reader, size_t length) {
    CO_ASSERT_OK_AND_ASSIGN(
        const ReadResponse response,
        co_await reader.cache->read_range(reader.offset, length, ContentGeneration(), kFileSize));
    EXPECT_EQ(response.data.size(), length);
    EXPECT_LT(pool_.get_used_bytes(), kLimitBytes + kBlockSize);
    reader.offset += length;
  }

  Bytes block_{std::string(kBlockSize, 'x')};
  ReadCachePool pool_{kLimitBytes};
  std::deque<Reader> readers_;
};

CO_TEST_F(ReadCacheTest, ContentOfTheOldestOpenIsEvicted) {
  constexpr size_t kContentSize = 60'000;
  for (int index = 0; index < 2000; ++index) add_reader(block_.get_slice(0, kContentSize));
  co_await read_next_bytes(readers_.front(), kContentSize);
  EXPECT_EQ(readers_.front().fetched_bytes, kContentSize);
  co_await read_next_bytes(readers_.back(), kContentSize);
  EXPECT_EQ(readers_.back().fetched_bytes, 0);
  readers_.clear();
  EXPECT_EQ(pool_.get_used_bytes(), 0);
}

CO_TEST_F(ReadCacheTest, IdleReadersLoseTheirBlocksToAnActiveOne) {
  for (int index = 0; index < 40; ++index) co_await read_next_bytes(add_reader(), kBlockSize);
  EXPECT_EQ(pool_.get_used_bytes(), kLimitBytes);
  co_await sleep_for(2s);
  Reader& reader = add_reader();
  for (int index = 0; index < 8; ++index) co_await read_next_bytes(reader, kBlockSize);
  EXPECT_EQ(reader.count_blocks_ahead(), ReadCache::kMaximumReadAheadBlocks);
}

CO_TEST_F(ReadCacheTest, ActiveReadersGetEqualSharesAndFetchNoBlockTwice) {
  for (int round = 0; round < 200; ++round) {
    if (round % 10 == 0 && readers_.size() < 16) add_reader();
    for (Reader& reader : readers_) co_await read_next_bytes(reader, kBlockSize);
  }
  for (const Reader& reader : readers_) EXPECT_EQ(reader.count_blocks_ahead(), 3);
}

class WholeReadTest : public SimulatedTest {
 protected:
  WholeReadTest() { cache_.enable_whole_read(); }

  Task<Result<ReadResponse>> fetch_range(uint64_t offset, uint32_t length) {
    ++fetch_count_;
    if (offset + length > readable_size_) co_return make_error(ErrorCode::kIoError);
    const ReadResponse response{Bytes(content_.substr(offset, length)), content_.size()};
    co_await sleep_for(1ms);
    co_return response;
  }
  Task<std::string> read_bytes(uint64_t offset, uint64_t generation = 0) {
    const auto response =
        co_await cache_.read_range(offset, 2, ContentGeneration(generation), known_size_);
    co_return response ? std::string(response->data.get_view()) : "error";
  }

  std::string content_ = "abcdefgh";
  uint64_t known_size_ = content_.size();
  uint64_t readable_size_ = UINT64_MAX;
  int fetch_count_ = 0;
  ReadCachePool pool_{ReadCache::kBlockSize};
  ReadCache cache_{pool_, std::bind_front(&WholeReadTest::fetch_range, this), ContentGeneration(),
                   std::nullopt};
};

CO_TEST_F(WholeReadTest, SmallFileIsFetchedOncePerGeneration) {
  EXPECT_EQ(co_await read_bytes(0), "ab");
  EXPECT_EQ(co_await read_bytes(6), "gh");
  EXPECT_EQ(fetch_count_, 1);
  content_ = "ABCDEFGH";
  EXPECT_EQ(co_await read_bytes(2, /*generation=*/1), "CD");
}

CO_TEST_F(WholeReadTest, FileThatHasGrownIsReadToItsEnd) {
  content_ += "ij";
  EXPECT_EQ(co_await read_bytes(0), "ab");
  EXPECT_EQ(co_await read_bytes(8), "ij");
}

CO_TEST_F(WholeReadTest, FailureOutsideTheRequestedRangeIsIgnored) {
  readable_size_ = 4;
  EXPECT_EQ(co_await read_bytes(0), "ab");
}

CO_TEST_F(WholeReadTest, ContentThatAnotherGenerationHasOvertakenIsDiscarded) {
  const auto read_first_bytes = [](Task<std::string> read) -> Task<> { co_await read; };
  TaskScope scope;
  scope.spawn_task(read_first_bytes(read_bytes(0)));
  content_ = "ABCDEFGH";
  EXPECT_EQ(co_await read_bytes(2, /*generation=*/1), "CD");
  co_await sleep_for(1s);
  EXPECT_EQ(co_await read_bytes(4, /*generation=*/1), "EF");
}

}  // namespace
}  // namespace reelfs::client
