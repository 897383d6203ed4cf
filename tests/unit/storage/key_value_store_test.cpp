#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/mount.h>

#include <fstream>
#include <map>
#include <thread>

#include "runtime/real/posix_disk.h"
#include "runtime/real/wait_until.h"
#include "storage/rocksdb_store.h"
#include "storage/shard_layout.h"
#include "storage/simulated_store.h"
#include "support/simulated_test.h"
#include "support/temporary_directory.h"

namespace reelfs::storage {
namespace {

enum class StoreKind : uint8_t { kSimulated, kRocksDb };
using StoreContent = std::map<std::string, std::string>;

StoreContent convert_page(const Result<ScanPage>& page) {
  StoreContent content;
  for (const Row& row : page.value().rows) content[row.key] = row.value.get_view();
  return content;
}

class KeyValueStoreTest : public testing::TestWithParam<StoreKind> {
 protected:
  KeyValueStoreTest() { reopen_store(); }

  void reopen_store() {
    store_.reset();
    disk_.discard_unsynced_data();
    store_ = (GetParam() == StoreKind::kSimulated ? open_simulated_store(disk_)
                                                  : open_rocksdb_store(directory_.get_path()))
                 .value();
  }

  void put_rows(const StoreContent& rows) {
    const auto batch = store_->create_batch();
    for (const auto& [key, value] : rows) batch->put_value(key, value);
    ASSERT_TRUE(is_ok(batch->commit_writes()));
  }

  StoreContent read_all_rows() {
    return convert_page(store_->scan_rows({"", "\xff\xff"}, ReadMode::kBlocking));
  }

  Random random_{1};
  SimulatedDisk disk_{random_};
  TemporaryDirectory directory_;
  std::unique_ptr<KeyValueStore> store_;
};

TEST_P(KeyValueStoreTest, ShardOfANewerFormatIsRefused) {
  const auto batch = store_->create_batch();
  put_shard_state(*batch, ShardId(3), {.format_version = ShardState::kFormatVersion + 1});
  ASSERT_TRUE(is_ok(batch->commit_writes()));
  const Result<ShardStates> states = read_shard_states(*store_);
  ASSERT_TRUE(has_error(states, ErrorCode::kNotSupported));
  EXPECT_TRUE(states.error().message.starts_with("the rows of shard 3 have a format other than"));
}

TEST_P(KeyValueStoreTest, BatchAppliesOperationsInOrder) {
  put_rows({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}, {"\xf0", "5"}});
  const auto batch = store_->create_batch();
  batch->erase_range("b", "d");
  batch->put_value("c", "new");
  batch->erase_row("a");
  EXPECT_EQ(read_all_rows().size(), 5);
  ASSERT_TRUE(is_ok(batch->commit_writes()));
  EXPECT_EQ(read_all_rows(), (StoreContent{{"c", "new"}, {"d", "4"}, {"\xf0", "5"}}));
  EXPECT_EQ(store_->get_value("b", ReadMode::kBlocking).value(), std::nullopt);
}

TEST_P(KeyValueStoreTest, GetValuesKeepsTheOrderOfItsKeys) {
  put_rows({{"a", "1"}, {"c", "old"}});
  ASSERT_TRUE(is_ok(store_->flush_to_disk()));
  reopen_store();
  put_rows({{"c", "new"}});
  EXPECT_EQ(store_->get_values(std::vector<std::string>{"c", "b", "a"}).value(),
            (std::vector<std::optional<Bytes>>{Bytes("new"), std::nullopt, Bytes("1")}));
}

// RocksDB takes another insertion path for batches that are committed at the same time.
TEST(RocksDbStoreTest, ConcurrentBatchesEraseRangesAndRows) {
  constexpr uint32_t kThreadCount = 8;
  constexpr uint32_t kShardsPerThread = 200;
  const TemporaryDirectory directory;
  const auto store = open_rocksdb_store(directory.get_path()).value();
  std::vector<std::jthread> threads;
  for (uint32_t first = 0; first < kThreadCount; ++first) {
    threads.emplace_back([&store, first] {
      for (uint32_t index = 0; index < kShardsPerThread; ++index) {
        const ShardId shard(first + (index * kThreadCount));
        const auto batch = store->create_batch();
        batch->put_value(get_slot_prefix(shard, 0) + "key", "value");
        put_shard_state(*batch, shard, {});
        ASSERT_TRUE(is_ok(batch->commit_writes()));
        ASSERT_TRUE(is_ok(erase_shard(*store, shard)));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(convert_page(store->scan_rows({"", "\xff"}, ReadMode::kBlocking)).size(), 0);
}

// A store whose rows are below level 0. Their keys start with "a".
class CompactedStoreTest : public testing::Test {
 protected:
  static constexpr int kRowCount = 20'000;

  // The second table has only tombstones, so it is merged with the first one at once.
  void SetUp() override {
    const auto insertions = store_->create_batch();
    const auto erasures = store_->create_batch();
    for (int index = 0; index < kRowCount; ++index) {
      insertions->put_value(fmt::format("a{:08}", index), "value");
      insertions->put_value(fmt::format("b{:08}", index), "value");
      erasures->erase_row(fmt::format("b{:08}", index));
    }
    for (KeyValueBatch* batch : {insertions.get(), erasures.get()}) {
      ASSERT_TRUE(is_ok(batch->commit_writes()));
      ASSERT_TRUE(is_ok(store_->flush_to_disk()));
    }
    ASSERT_TRUE(wait_until([&] { return store_->estimate_byte_count("b", "c") == 0; }));
  }

  TemporaryDirectory directory_;
  std::unique_ptr<KeyValueStore> store_ = open_rocksdb_store(directory_.get_path()).value();
};

TEST_F(CompactedStoreTest, OpeningLoadsTheFilters) {
  store_.reset();
  store_ = open_rocksdb_store(directory_.get_path()).value();
  int miss_count = 0;
  for (int index = 0; index < kRowCount; ++index) {
    const std::string absent_key = fmt::format("a{:08}-absent", index);
    if (has_error(store_->get_value(absent_key, ReadMode::kCacheOnly), kCacheMissCode))
      ++miss_count;
  }
  EXPECT_LT(miss_count, kRowCount / 20);
}

TEST_F(CompactedStoreTest, ErasedRangeReturnsItsSpaceWithoutFurtherWrites) {
  const auto batch = store_->create_batch();
  batch->erase_range("a", "b");
  ASSERT_TRUE(is_ok(batch->commit_writes()));
  ASSERT_TRUE(is_ok(store_->flush_to_disk()));
  EXPECT_TRUE(wait_until([&] { return store_->estimate_byte_count("", "z") == 0; }));
}

TEST(RocksDbStoreTest, ErasedValuesReturnTheirSpaceAlthoughOlderValuesRemain) {
  constexpr int kFlushCount = 8;
  constexpr int kRowsPerFlush = 100;
  const std::string value(50'000, 'x');
  const TemporaryDirectory directory;
  const auto store = open_rocksdb_store(directory.get_path()).value();
  const auto erasures = store->create_batch();
  StoreContent expected;
  for (int flush = 0; flush < kFlushCount; ++flush) {
    const auto insertions = store->create_batch();
    for (int row = 0; row < kRowsPerFlush; ++row) {
      const std::string key = fmt::format("{}-{}", row, flush);
      insertions->put_value(key, value);
      if (flush < kFlushCount / 4 || row % 10 == 0) {
        expected[key] = value;
      } else {
        erasures->erase_row(key);
      }
    }
    ASSERT_TRUE(insertions->commit_writes() && store->flush_to_disk());
  }
  EXPECT_GT(store->estimate_byte_count("", "z"), value.size() * kFlushCount * kRowsPerFlush / 4);
  ASSERT_TRUE(erasures->commit_writes() && store->flush_to_disk());
  EXPECT_TRUE(wait_until([&] {
    uint64_t byte_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(directory.get_path())) {
      std::error_code error;
      byte_count += file.file_size(error);
      if (error) return false;
    }
    return byte_count < expected.size() * value.size() / 10 * 11;
  }));
  EXPECT_TRUE(convert_page(store->scan_rows({"", "z"}, ReadMode::kBlocking)) == expected);
}

TEST_P(KeyValueStoreTest, ScanStopsAtEachLimit) {
  put_rows({{"a", "1"}, {"b", "2"}, {"c", "3"}});
  const auto by_end = store_->scan_rows({"a", "c"}, ReadMode::kBlocking);
  EXPECT_EQ(convert_page(by_end), (StoreContent{{"a", "1"}, {"b", "2"}}));
  EXPECT_TRUE(by_end->is_last);
  const auto by_rows = store_->scan_rows({"b", "z", 1}, ReadMode::kBlocking);
  EXPECT_EQ(convert_page(by_rows), (StoreContent{{"b", "2"}}));
  EXPECT_FALSE(by_rows->is_last);
  const auto by_bytes = store_->scan_rows({"a", "z", 10, 3}, ReadMode::kBlocking);
  EXPECT_EQ(by_bytes->rows.size(), 2);
  EXPECT_FALSE(by_bytes->is_last);
}

TEST_P(KeyValueStoreTest, SnapshotIgnoresLaterWrites) {
  put_rows({{"a", "old"}});
  const auto snapshot = store_->create_snapshot();
  put_rows({{"a", "new"}, {"b", "new"}});
  ASSERT_TRUE(is_ok(store_->flush_to_disk()));
  EXPECT_EQ(convert_page(snapshot->scan_rows({"", "z"})), (StoreContent{{"a", "old"}}));
}

TEST_P(KeyValueStoreTest, RestartKeepsOnlyFlushedBatches) {
  StoreContent expected;
  for (int round = 0; round < 30; ++round) {
    const std::string key = std::to_string(round % 3);
    expected[key] = std::string(2000, static_cast<char>('a' + round));
    put_rows({{key, expected[key]}});
    ASSERT_TRUE(is_ok(store_->flush_to_disk()));
  }
  put_rows({{"unflushed", "value"}});
  reopen_store();
  EXPECT_EQ(read_all_rows(), expected);
  EXPECT_GT(store_->estimate_byte_count("", "z"), 0);
}

TEST_P(KeyValueStoreTest, CacheOnlyReadIsRightOrMissesUntilLoaded) {
  StoreContent rows{{"empty", ""}, {"large", std::string(65536, 'x')}};
  for (int index = 0; index < 20000; ++index) rows[fmt::format("{:08}", index)] = "value";
  put_rows(rows);
  ASSERT_TRUE(is_ok(store_->flush_to_disk()));
  reopen_store();
  size_t miss_count = 0;
  for (const auto& [key, expected] : rows) {
    auto value = store_->get_value(key, ReadMode::kCacheOnly);
    if (has_error(value, kCacheMissCode)) {
      ++miss_count;
      ASSERT_TRUE(is_ok(store_->get_value(key, ReadMode::kBlocking)));
      value = store_->get_value(key, ReadMode::kCacheOnly);
    }
    ASSERT_TRUE(is_ok(value)) << key;
    ASSERT_EQ(*value, Bytes(expected)) << key;
  }
  EXPECT_EQ(miss_count > 0, GetParam() == StoreKind::kRocksDb);
}

TEST_P(KeyValueStoreTest, CacheOnlyScanNeverReturnsPartialRows) {
  StoreContent rows{{"large", std::string(65536, 'x')}};
  for (int index = 0; index < 2000; ++index) rows[fmt::format("{:08}", index)] = "value";
  put_rows(rows);
  ASSERT_TRUE(is_ok(store_->flush_to_disk()));
  reopen_store();
  for (const char* const warmed_end : {"0", "00001000", "l", "z"}) {
    ASSERT_TRUE(is_ok(store_->scan_rows({"", warmed_end}, ReadMode::kBlocking)));
    const auto page = store_->scan_rows({"", "z"}, ReadMode::kCacheOnly);
    EXPECT_TRUE(has_error(page, kCacheMissCode) || convert_page(page) == rows) << warmed_end;
  }
  EXPECT_TRUE(is_ok(store_->scan_rows({"", "z"}, ReadMode::kCacheOnly)));
}

// Tombstones, range deletions and blobs in several levels of small table files, of which the block
// cache holds a changing part.
TEST(RocksDbStoreTest, CacheOnlyReadsMatchAMapAcrossFilesAndLevels) {
  constexpr uint64_t kKeyCount = 2000;
  const TemporaryDirectory directory;
  const auto store = open_rocksdb_store(directory.get_path(), kDefaultCacheBytes, 2048).value();
  Random random(1);
  StoreContent model;
  size_t hit_count = 0;
  size_t miss_count = 0;
  const auto draw_range = [&] {
    const uint64_t index = random.generate_below(kKeyCount);
    return ScanRequest{fmt::format("{:08}", index),
                       fmt::format("{:08}", index + 1 + random.generate_below(20))};
  };
  for (int round = 0; round < 20; ++round) {
    const auto batch = store->create_batch();
    for (int index = 0; index < 300; ++index) {
      const ScanRequest range = draw_range();
      if (index % 100 == 0) {
        batch->erase_range(range.begin, range.end);
        model.erase(model.lower_bound(range.begin), model.lower_bound(range.end));
      } else if (index % 5 == 0) {
        batch->erase_row(range.begin);
        model.erase(range.begin);
      } else {
        model[range.begin] = std::string(random.generate_below(index % 5 == 1 ? 6000 : 50),
                                         static_cast<char>('a' + round));
        batch->put_value(range.begin, model[range.begin]);
      }
    }
    ASSERT_TRUE(is_ok(batch->commit_writes()));
    ASSERT_TRUE(is_ok(store->flush_to_disk()));
    store->get_block_cache()->set_capacity(0);
    store->get_block_cache()->set_capacity(kDefaultCacheBytes);
    for (int index = 0; index < 300; ++index) {
      const ScanRequest range = draw_range();
      const StoreContent expected(model.lower_bound(range.begin), model.lower_bound(range.end));
      for (const ReadMode mode : {ReadMode::kCacheOnly, ReadMode::kBlocking}) {
        const auto value = store->get_value(range.begin, mode);
        if (!has_error(value, kCacheMissCode)) {
          ASSERT_EQ(value.value(), model.contains(range.begin)
                                       ? std::optional(Bytes(model.at(range.begin)))
                                       : std::nullopt);
        }
        const auto page = store->scan_rows(range, mode);
        if (mode == ReadMode::kCacheOnly) ++(page ? hit_count : miss_count);
        if (!has_error(page, kCacheMissCode)) ASSERT_EQ(convert_page(page), expected);
      }
    }
  }
  EXPECT_GT(hit_count, 0);
  EXPECT_GT(miss_count, 0);
}

// A new store deletes this file in the background, which frees an inode and a page.
bool wait_for_deletion_of_first_manifest(const std::filesystem::path& store_path) {
  return wait_until([&] {
    return !std::filesystem::exists(store_path / "MANIFEST-000001") &&
           !std::filesystem::exists(store_path / "MANIFEST-000001.trash");
  });
}

TEST(RocksDbStoreTest, RetriedFlushSucceedsAfterAFullDiskHasSpaceAgain) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  ASSERT_EQ(mount("tmpfs", path.c_str(), "tmpfs", 0, "size=8M"), 0) << "the test needs root";
  const absl::Cleanup unmount = [&] { umount2(path.c_str(), MNT_DETACH); };
  auto store = open_rocksdb_store(path / "store", size_t{16} << 20).value();
  ASSERT_TRUE(wait_for_deletion_of_first_manifest(path / "store"));
  const std::string block(4096, 'x');
  for (std::ofstream filler(path / "filler"); filler;) filler << block;
  const auto batch = store->create_batch();
  batch->put_value("key", "value");
  ASSERT_TRUE(is_ok(batch->commit_writes()));
  for (int attempt = 0; attempt < 3; ++attempt) {
    ASSERT_TRUE(has_error(store->flush_to_disk(), ErrorCode::kNoSpace));
  }
  std::filesystem::remove(path / "filler");
  ASSERT_TRUE(wait_until([&] { return store->flush_to_disk().has_value(); }));
  store.reset();
  store = open_rocksdb_store(path / "store").value();
  EXPECT_EQ(store->get_value("key", ReadMode::kBlocking).value(), Bytes("value"));
}

TEST(RocksDbStoreTest, RetriedFlushSucceedsAfterADiskHasInodesAgain) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  ASSERT_EQ(mount("tmpfs", path.c_str(), "tmpfs", 0, "size=8M,nr_inodes=64"), 0)
      << "the test needs root";
  const absl::Cleanup unmount = [&] { umount2(path.c_str(), MNT_DETACH); };
  const auto store = open_rocksdb_store(path / "store").value();
  ASSERT_TRUE(wait_for_deletion_of_first_manifest(path / "store"));
  std::filesystem::create_directory(path / "filler");
  for (int index = 0; std::ofstream(path / "filler" / std::to_string(index));) ++index;
  EXPECT_EQ(PosixDisk(path).get_usage()->available_bytes, 0);
  for (int attempt = 0; attempt < 10'000; ++attempt) {
    const auto batch = store->create_batch();
    batch->put_value("key", "value");
    static_cast<void>(batch->commit_writes());
    const Status status = store->flush_to_disk();
    ASSERT_TRUE(has_error(status, ErrorCode::kNoSpace))
        << "attempt " << attempt << ": " << (status ? "success" : describe_error(status.error()));
  }
  std::filesystem::remove_all(path / "filler");
  EXPECT_TRUE(wait_until([&] { return store->flush_to_disk().has_value(); }));
}

TEST(RocksDbStoreTest, ReplacedRowsAreFreedOnANearlyFullDisk) {
  constexpr size_t kRowCount = 1600;
  constexpr size_t kRowBytes = size_t{64} << 10;
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  ASSERT_EQ(mount("tmpfs", path.c_str(), "tmpfs", 0, "size=128M"), 0) << "the test needs root";
  const absl::Cleanup unmount = [&] { umount2(path.c_str(), MNT_DETACH); };
  const auto store = open_rocksdb_store(path / "store").value();
  const auto write_rows = [&](size_t row_count, size_t row_bytes) {
    const auto batch = store->create_batch();
    for (size_t index = 0; index < row_count; ++index)
      batch->put_value(fmt::format("{:08}", index), std::string(row_bytes, 'x'));
    return batch->commit_writes().and_then([&] { return store->flush_to_disk(); });
  };
  ASSERT_TRUE(is_ok(write_rows(kRowCount, kRowBytes)));
  const uint64_t expected_bytes =
      std::filesystem::space(path).available + kRowCount * kRowBytes / 5;
  ASSERT_TRUE(is_ok(write_rows(kRowCount / 4, 1)));
  EXPECT_TRUE(wait_until([&] { return std::filesystem::space(path).available > expected_bytes; }));
}

TEST(RocksDbStoreTest, ErasedRowsAreFreedIfTheOthersExceedTheAvailableSpace) {
  constexpr size_t kRowCount = 50'000;
  constexpr size_t kRowBytes = 2048;
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  ASSERT_EQ(mount("tmpfs", path.c_str(), "tmpfs", 0, "size=128M"), 0) << "the test needs root";
  const absl::Cleanup unmount = [&] { umount2(path.c_str(), MNT_DETACH); };
  const auto store = open_rocksdb_store(path / "store").value();
  Random random(1);
  std::string values(4 * kRowBytes, '\0');
  for (char& byte : values) byte = static_cast<char>(random.generate_below(256));
  for (size_t index = 0; index < kRowCount; ++index) {
    const auto batch = store->create_batch();
    batch->put_value(fmt::format("{:08}", index), values.substr(index % 4 * kRowBytes, kRowBytes));
    ASSERT_TRUE(is_ok(batch->commit_writes()));
  }
  ASSERT_TRUE(is_ok(store->flush_to_disk()));
  const uint64_t expected_bytes =
      std::filesystem::space(path).available + kRowCount * kRowBytes / 5;
  const auto batch = store->create_batch();
  for (size_t index = 0; index < kRowCount; index += 4)
    batch->erase_row(fmt::format("{:08}", index));
  ASSERT_TRUE(is_ok(batch->commit_writes()));
  ASSERT_TRUE(is_ok(store->flush_to_disk()));
  EXPECT_TRUE(wait_until([&] { return std::filesystem::space(path).available > expected_bytes; }));
}

INSTANTIATE_TEST_SUITE_P(BothStores, KeyValueStoreTest,
                         testing::Values(StoreKind::kSimulated, StoreKind::kRocksDb));

}  // namespace
}  // namespace reelfs::storage
