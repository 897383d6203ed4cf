#include "storage/rocksdb_store.h"

#include <rocksdb/advanced_cache.h>
#include <rocksdb/concurrent_task_limiter.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/options.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <rocksdb/write_batch.h>

#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "storage/monitored_environment.h"
#include "storage/prefetching_table_factory.h"
#include "storage/range_deletion_collector.h"
#include "storage/rocksdb_space_reclaimer.h"

namespace reelfs::storage {
namespace {

constexpr int kMemtableCount = 4;
constexpr size_t kMinimumMemtableBytes = size_t{1} << 20;
// Fixed, so that a new release of RocksDB does not change the stored format.
constexpr uint32_t kTableFormatVersion = 5;
constexpr size_t kMinimumBlocksPerTable = 4;
constexpr size_t kBaseLevelTableCount = 4;
constexpr double kBloomBitsPerKey = 10;
// Bounds the time that loading indexes and filters adds to a restart.
constexpr Duration kStartupPrefetchTimeout = 3s;
// Larger values are stored in blob files, which compactions of small rows do not rewrite.
constexpr uint64_t kMinimumBlobSize = 4096;
// These two bound the space that a compaction needs before it frees any.
constexpr uint64_t kBlobFileBytes = uint64_t{32} << 20;
constexpr uint64_t kMaximumTablesPerCompaction = 8;
constexpr uint64_t kFileSizeDiskDivisor = 256;
// A cache-only scan that meets more tombstones than this is repeated on a worker.
constexpr uint64_t kCacheOnlyTombstoneLimit = 1024;
// A table file has at most this much in the disk's queue, where it delays the Raft log's fdatasync.
constexpr uint64_t kBytesPerSync = uint64_t{256} << 10;
// Obsolete files are truncated in steps. On a file system that discards freed blocks, deleting a
// whole file delays the log's fdatasync by over 10 ms, and a compaction deletes many.
constexpr uint64_t kDeletionStepBytes = uint64_t{2} << 20;
constexpr int64_t kDeletedBytesPerSecond = int64_t{256} << 20;
// Files are deleted at once while the waiting ones exceed this fraction of all files.
constexpr double kMaximumObsoleteFraction = 0.75;

// A table file with this many tombstones in a window of rows, or in this proportion overall, is
// compacted at once, so that deleted rows return their space and stop slowing down scans.
constexpr size_t kTombstoneWindowRows = 16384;
constexpr size_t kTombstoneWindowTrigger = 12288;
constexpr double kTombstoneFileRatio = 0.5;

Error convert_rocksdb_status(const rocksdb::Status& status) {
  if (status.IsIncomplete()) return {kCacheMissCode};
  ErrorCode code = ErrorCode::kIoError;
  if (status.IsNoSpace()) code = ErrorCode::kNoSpace;
  if (status.IsCorruption()) code = ErrorCode::kCorruptData;
  return {code, "RocksDB: " + status.ToString()};
}

// A full disk puts the database in read-only mode, which Resume ends if space is available again.
template <typename Write>
Status write_with_resumption(rocksdb::DB& database, FullDiskListener& listener, Write write) {
  rocksdb::Status status = write();
  if (status.IsNoSpace() && listener.resume_database(database).ok()) status = write();
  if (!status.ok()) return make_error(convert_rocksdb_status(status));
  return {};
}

rocksdb::BlockBasedTableOptions make_table_options(const CacheSizes& sizes, size_t table_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.format_version = kTableFormatVersion;
  table.block_size = std::min<uint64_t>(table.block_size, table_bytes / kMinimumBlocksPerTable);
  table.block_cache = rocksdb::NewLRUCache(sizes.block_cache_bytes);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  // Indexes and filters count against the cache, and are loaded in small partitions.
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.optimize_filters_for_memory = true;
  // The portable build computes CRC32C in software.
  table.checksum = rocksdb::kXXH3;
  return table;
}

rocksdb::Options make_database_options(const CacheSizes& sizes, size_t table_bytes,
                                       const rocksdb::BlockBasedTableOptions& table) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.avoid_flush_during_shutdown = true;
  // Iterators are destroyed on event loops, which must not delete files.
  options.avoid_unnecessary_blocking_io = true;
  options.allow_fallocate = false;
  options.table_factory = make_prefetching_table_factory(table, kStartupPrefetchTimeout);
  options.write_buffer_size =
      std::min(std::max(sizes.memtable_bytes / kMemtableCount, kMinimumMemtableBytes), table_bytes);
  options.target_file_size_base = table_bytes;
  options.max_bytes_for_level_base = kBaseLevelTableCount * table_bytes;
  options.max_write_buffer_number = kMemtableCount;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.03;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  // A compaction backlog slows writers only when it is far beyond the normal range.
  options.level0_slowdown_writes_trigger = 40;
  options.level0_stop_writes_trigger = 64;
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kTombstoneWindowRows, kTombstoneWindowTrigger,
                                                    kTombstoneFileRatio));
  options.table_properties_collector_factories.push_back(
      std::make_shared<RangeDeletionCollectorFactory>());
  options.max_background_jobs = 4;
  options.compaction_thread_limiter.reset(rocksdb::NewConcurrentTaskLimiter("compactions", -1));
  options.bytes_per_sync = kBytesPerSync;
  options.strict_bytes_per_sync = true;
  options.writable_file_max_buffer_size = kBytesPerSync;
  options.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options.env, /*info_log=*/nullptr, /*trash_dir=*/"", kDeletedBytesPerSecond,
      /*delete_existing_trash=*/false, /*status=*/nullptr, kMaximumObsoleteFraction,
      kDeletionStepBytes));
  options.enable_blob_files = true;
  options.min_blob_size = kMinimumBlobSize;
  options.blob_file_size = kBlobFileBytes;
  options.max_compaction_bytes = kMaximumTablesPerCompaction * table_bytes;
  options.blob_cache = table.block_cache;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.stats_dump_period_sec = 0;
  options.keep_log_file_num = 2;
  options.max_log_file_size = size_t{4} << 20;
  return options;
}

// RocksDB's files are readable by all users, and contain the content of small files.
Status create_private_directory(const std::string& directory) {
  std::error_code error;
  std::filesystem::create_directory(directory, error);
  if (!error) std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  if (!error) return {};
  return make_error(convert_from_errno(error.value()), "cannot create {} with mode 0700: {}",
                    directory, error.message());
}

// A small disk has a small reserve, which must hold a flush and the output of a compaction.
uint64_t compute_file_size_limit(const std::string& directory) {
  // After an error, the capacity is the maximum value, and opening the database fails.
  std::error_code error;
  const uint64_t disk_bytes = std::filesystem::space(directory, error).capacity;
  return std::max<uint64_t>(disk_bytes / kFileSizeDiskDivisor, kMinimumMemtableBytes);
}

rocksdb::ReadOptions make_read_options(ReadMode mode) {
  rocksdb::ReadOptions options;
  if (mode == ReadMode::kCacheOnly) {
    options.read_tier = rocksdb::kBlockCacheTier;
    options.max_skippable_internal_keys = kCacheOnlyTombstoneLimit;
  }
  return options;
}

Result<std::optional<Bytes>> convert_read_result(const rocksdb::Status& status,
                                                 const rocksdb::Slice& value) {
  if (status.IsNotFound()) return std::nullopt;
  if (!status.ok()) return make_error(convert_rocksdb_status(status));
  return Bytes::copy_from(value.ToStringView());
}

Result<ScanPage> scan_database(rocksdb::DB& database, rocksdb::ReadOptions options,
                               const ScanRequest& request) {
  const rocksdb::Slice upper_bound(request.end);
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
  ScanPage page;
  for (iterator->Seek(request.begin); iterator->Valid(); iterator->Next()) {
    Bytes value = Bytes::copy_from(iterator->value().ToStringView());
    if (!page.append_row(iterator->key().ToStringView(), std::move(value), request)) break;
  }
  if (!iterator->status().ok()) return make_error(convert_rocksdb_status(iterator->status()));
  return page;
}

class RocksDbBatch final : public KeyValueBatch {
 public:
  RocksDbBatch(rocksdb::DB& database, FullDiskListener& listener)
      : database_(database), listener_(listener) {}

  void put_value(std::string_view key, std::string_view value) override {
    check_status(batch_.Put(key, value));
  }
  void erase_row(std::string_view key) override { check_status(batch_.Delete(key)); }
  void erase_range(std::string_view begin, std::string_view end) override {
    check_status(batch_.DeleteRange(begin, end));
  }
  Status commit_writes() override {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    // Write-back batches are sorted, so each insertion starts at the previous one's position.
    // RocksDB would use that position also in its separate list of range deletions, and corrupt
    // both.
    options.memtable_insert_hint_per_batch = !batch_.HasDeleteRange();
    return write_with_resumption(database_, listener_,
                                 [&] { return database_.Write(options, &batch_); });
  }

 private:
  static void check_status(const rocksdb::Status& status) {
    REELFS_CHECK(status.ok(), "write batch rejected an operation: {}", status.ToString());
  }

  rocksdb::DB& database_;
  FullDiskListener& listener_;
  rocksdb::WriteBatch batch_;
};

class RocksDbSnapshot final : public KeyValueSnapshot {
 public:
  explicit RocksDbSnapshot(std::shared_ptr<rocksdb::DB> database)
      : database_(std::move(database)), snapshot_(database_->GetSnapshot()) {}
  RocksDbSnapshot(const RocksDbSnapshot&) = delete;
  RocksDbSnapshot& operator=(const RocksDbSnapshot&) = delete;
  ~RocksDbSnapshot() override { database_->ReleaseSnapshot(snapshot_); }

  Result<ScanPage> scan_rows(const ScanRequest& request) override {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    options.fill_cache = false;
    return scan_database(*database_, options, request);
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
  const rocksdb::Snapshot* snapshot_;
};

class RocksDbBlockCache final : public ResizableCache {
 public:
  explicit RocksDbBlockCache(std::shared_ptr<rocksdb::Cache> cache) : cache_(std::move(cache)) {}

  size_t get_byte_count() override { return cache_->GetUsage(); }
  void set_capacity(size_t capacity_bytes) override { cache_->SetCapacity(capacity_bytes); }

 private:
  std::shared_ptr<rocksdb::Cache> cache_;
};

class RocksDbStore final : public KeyValueStore {
 public:
  RocksDbStore(std::shared_ptr<rocksdb::DB> database, std::shared_ptr<rocksdb::Cache> block_cache,
               std::shared_ptr<FullDiskListener> listener)
      : database_(std::move(database)),
        block_cache_(std::move(block_cache)),
        listener_(std::move(listener)),
        space_reclaimer_(*database_, listener_) {}

  Result<std::optional<Bytes>> get_value(std::string_view key, ReadMode mode) override {
    rocksdb::PinnableSlice value;
    const rocksdb::Status status =
        database_->Get(make_read_options(mode), database_->DefaultColumnFamily(), key, &value);
    return convert_read_result(status, value);
  }

  Result<std::vector<std::optional<Bytes>>> get_values(std::span<const std::string> keys) override {
    const std::vector<rocksdb::Slice> key_slices(keys.begin(), keys.end());
    std::vector<rocksdb::PinnableSlice> value_slices(keys.size());
    std::vector<rocksdb::Status> statuses(keys.size());
    database_->MultiGet(make_read_options(ReadMode::kBlocking), database_->DefaultColumnFamily(),
                        keys.size(), key_slices.data(), value_slices.data(), statuses.data());
    std::vector<std::optional<Bytes>> values(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      ASSIGN_OR_RETURN(values[index], convert_read_result(statuses[index], value_slices[index]));
    }
    return values;
  }

  Result<ScanPage> scan_rows(const ScanRequest& request, ReadMode mode) override {
    return scan_database(*database_, make_read_options(mode), request);
  }

  std::shared_ptr<KeyValueSnapshot> create_snapshot() override {
    return std::make_shared<RocksDbSnapshot>(database_);
  }

  std::unique_ptr<KeyValueBatch> create_batch() override {
    return std::make_unique<RocksDbBatch>(*database_, *listener_);
  }

  Status flush_to_disk() override {
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    return write_with_resumption(*database_, *listener_, [&] { return database_->Flush(options); });
  }

  uint64_t estimate_byte_count(std::string_view begin, std::string_view end) override {
    const rocksdb::Range range(begin, end);
    uint64_t range_table_bytes = 0;
    uint64_t range_memtable_bytes = 0;
    uint64_t memtable_row_count = 0;
    if (!database_->GetApproximateSizes(&range, 1, &range_table_bytes).ok()) return 0;
    database_->GetApproximateMemTableStats(range, &memtable_row_count, &range_memtable_bytes);
    // Blob files are not ordered by key, so the range is assumed to have its share of them.
    uint64_t table_bytes = 0;
    uint64_t blob_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileSize, &blob_bytes);
    return range_memtable_bytes +
           range_table_bytes * (1 + blob_bytes / std::max<uint64_t>(table_bytes, 1));
  }

  ResizableCache* get_block_cache() override { return &block_cache_; }

  void set_full_disk_handler(std::function<void()> handler) override {
    space_reclaimer_.set_full_disk_handler(std::move(handler));
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
  RocksDbBlockCache block_cache_;
  std::shared_ptr<FullDiskListener> listener_;
  RocksDbSpaceReclaimer space_reclaimer_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          size_t cache_bytes, size_t table_bytes,
                                                          DiskMonitor* monitor) {
  const CacheSizes sizes = CacheSizes::divide_cache(cache_bytes);
  const rocksdb::BlockBasedTableOptions table = make_table_options(sizes, table_bytes);
  rocksdb::DB* database = nullptr;
  RETURN_IF_ERROR(create_private_directory(directory));
  const uint64_t file_size_limit = compute_file_size_limit(directory);
  rocksdb::Options options =
      make_database_options(sizes, std::min<uint64_t>(table_bytes, file_size_limit), table);
  options.blob_file_size = std::min(options.blob_file_size, file_size_limit);
  const auto listener = std::make_shared<FullDiskListener>();
  options.listeners.push_back(listener);
  const auto is_open = std::make_shared<std::atomic<bool>>(false);
  const std::shared_ptr environment =
      monitor != nullptr ? create_monitored_environment(*monitor, is_open) : nullptr;
  if (environment) options.env = environment.get();
  const rocksdb::Status status = rocksdb::DB::Open(options, directory, &database);
  if (!status.ok()) return make_error(convert_rocksdb_status(status));
  *is_open = true;
  // The deleter owns the environment, which must outlive the database.
  std::shared_ptr<rocksdb::DB> shared_database(database,
                                               [environment, is_open](rocksdb::DB* pointer) {
                                                 *is_open = false;
                                                 delete pointer;
                                               });
  return std::make_unique<RocksDbStore>(std::move(shared_database), table.block_cache, listener);
}

}  // namespace reelfs::storage
