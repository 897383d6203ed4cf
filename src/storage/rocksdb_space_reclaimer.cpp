#include "storage/rocksdb_space_reclaimer.h"

#include <rocksdb/concurrent_task_limiter.h>
#include <rocksdb/metadata.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <optional>
#include <utility>

namespace reelfs::storage {
namespace {

constexpr Duration kReclamationInterval = 1s;
constexpr Duration kFailedCompactionPause = 5s;
constexpr uint64_t kResumptionMarginBytes = uint64_t{1} << 20;
// A manifest, its pointer, a table file and a blob file.
constexpr size_t kResumptionFileCount = 4;
// The search for garbage pauses for this multiple of its duration.
constexpr int kSearchPauseFactor = 4;
// Space is scarce below this much. That is well before the chunk store or the log refuses data.
constexpr uint64_t kScarceSpaceBytes = uint64_t{8} << 30;
constexpr uint64_t kScarceSpaceDiskDivisor = 4;
// RocksDB extends a compaction to twice its limit, and a manual one may run beside it.
constexpr uint64_t kScarceSpaceCompactionDivisor = 4;
// The share of garbage that is worth a compaction: normally, and while space is scarce.
constexpr uint64_t kGarbagePercent = 33;
constexpr uint64_t kScarceSpaceGarbagePercent = 2;
// That share of a large store exceeds the disk's margin. Garbage above both this size and the
// available space is therefore worth it too.
constexpr uint64_t kScarceSpaceGarbageBytes = uint64_t{256} << 20;
// Every flush creates a blob file, however small, and each takes a file descriptor.
constexpr uint64_t kSurplusBlobFileLimit = 1024;
constexpr uint64_t kExpectedBlobFileBytes = uint64_t{16} << 20;

struct StoreStatistics {
  uint64_t row_count = 0;
  uint64_t tombstone_count = 0;
  uint64_t table_bytes = 0;
  // The rows above the last level, each of which may replace an older one.
  uint64_t upper_row_count = 0;
  uint64_t blob_count = 0;
  uint64_t blob_bytes = 0;
  // The blobs that compactions have found to be erased or replaced.
  uint64_t garbage_bytes = 0;
  // For each blob file, the oldest first.
  std::vector<uint64_t> live_blob_bytes;
};

StoreStatistics collect_store_statistics(rocksdb::DB& database) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  StoreStatistics statistics{.table_bytes = metadata.size};
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      statistics.row_count += file.num_entries;
      statistics.tombstone_count += file.num_deletions;
      if (&level != &metadata.levels.back())
        statistics.upper_row_count += file.num_entries - file.num_deletions;
    }
  }
  if (uint64_t count = 0;
      database.GetIntProperty(rocksdb::DB::Properties::kNumDeletesActiveMemTable, &count)) {
    statistics.tombstone_count += count;
  }
  for (const rocksdb::BlobMetaData& file : metadata.blob_files) {
    statistics.blob_count += file.total_blob_count;
    statistics.blob_bytes += file.total_blob_bytes;
    statistics.garbage_bytes += file.garbage_blob_bytes;
    statistics.live_blob_bytes.push_back(file.total_blob_bytes - file.garbage_blob_bytes);
  }
  return statistics;
}

// Returns the garbage that a disk with scarce space tolerates, or nothing if it has enough space.
std::optional<uint64_t> compute_garbage_limit(const StoreStatistics& statistics,
                                              const std::filesystem::space_info& space) {
  if (space.available >= std::min(kScarceSpaceBytes, space.capacity / kScarceSpaceDiskDivisor))
    return std::nullopt;
  return std::min(
      (statistics.blob_bytes + statistics.table_bytes) * kScarceSpaceGarbagePercent / 100,
      std::max<uint64_t>(space.available, kScarceSpaceGarbageBytes));
}

bool should_relocate_blobs(const StoreStatistics& statistics,
                           std::optional<uint64_t> garbage_limit) {
  if (statistics.live_blob_bytes.size() >
      kSurplusBlobFileLimit + statistics.blob_bytes / kExpectedBlobFileBytes) {
    return true;
  }
  if (garbage_limit) return statistics.garbage_bytes > *garbage_limit;
  return statistics.garbage_bytes > kExpectedBlobFileBytes &&
         statistics.garbage_bytes * 100 >
             (statistics.blob_bytes + statistics.table_bytes) * kGarbagePercent;
}

// A tombstone does not say how large its row was, so each may stand for a row or for a blob.
uint64_t estimate_hidden_garbage(const StoreStatistics& statistics,
                                 const std::filesystem::space_info& space) {
  const uint64_t mean_bytes =
      std::max(statistics.table_bytes / std::max<uint64_t>(statistics.row_count, 1),
               statistics.blob_bytes / std::max<uint64_t>(statistics.blob_count, 1));
  // Most recent rows replace nothing, so they count only once they rival the available space.
  const uint64_t replaced_bytes = statistics.upper_row_count * mean_bytes;
  return statistics.tombstone_count * mean_bytes +
         (replaced_bytes > space.available / 2 ? replaced_bytes : 0);
}

// Returns the fraction of the blob files, from the oldest, whose live values fit in `byte_limit`.
// It includes at least one file.
double select_blob_file_fraction(const StoreStatistics& statistics, uint64_t byte_limit) {
  size_t file_count = 0;
  uint64_t byte_count = 0;
  for (const uint64_t live_bytes : statistics.live_blob_bytes) {
    byte_count += live_bytes;
    if (file_count > 0 && byte_count > byte_limit) break;
    ++file_count;
  }
  // RocksDB rounds the number of files down.
  return std::min(1.0, (static_cast<double>(file_count) + 0.5) /
                           static_cast<double>(statistics.live_blob_bytes.size()));
}

// A disk with available bytes may lack inodes.
bool can_create_files(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  bool has_succeeded = true;
  while (has_succeeded && paths.size() < kResumptionFileCount) {
    paths.push_back(directory / fmt::format("space-probe-{}", paths.size()));
    has_succeeded = std::ofstream(paths.back()).put('x').flush().good();
  }
  std::error_code ignored_error;
  for (const std::filesystem::path& path : paths) std::filesystem::remove(path, ignored_error);
  return has_succeeded;
}

}  // namespace

// Each failed Resume allocates another memtable, so it is repeated only with more space, and only
// if files can be created.
rocksdb::Status FullDiskListener::resume_database(rocksdb::DB& database) {
  const std::scoped_lock lock(resumption_mutex_);
  std::error_code error;
  const uint64_t available_bytes = std::filesystem::space(database.GetName(), error).available;
  uint64_t memtable_bytes = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &memtable_bytes);
  if (available_bytes < std::min(insufficient_bytes_, memtable_bytes) + kResumptionMarginBytes ||
      !can_create_files(database.GetName())) {
    return rocksdb::Status::NoSpace();
  }
  const rocksdb::Status status = database.Resume();
  insufficient_bytes_ = status.ok() ? 0 : available_bytes;
  return status;
}

// A failed compaction has changed nothing, and RocksDB repeats it after a second. Recording the
// error would also stop the flushes.
void FullDiskListener::OnBackgroundError(rocksdb::BackgroundErrorReason reason,
                                         rocksdb::Status* error) {
  if (!error->IsNoSpace()) return;
  has_failed_ = true;
  if (reason == rocksdb::BackgroundErrorReason::kCompaction) *error = rocksdb::Status::OK();
}

// RocksDB's own recovery polls every 5 s for the space of a whole memtable, and refuses Resume
// meanwhile.
void FullDiskListener::OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/,
                                            rocksdb::Status error, bool* recovers_automatically) {
  if (error.IsNoSpace()) *recovers_automatically = false;
}

RocksDbSpaceReclaimer::RocksDbSpaceReclaimer(rocksdb::DB& database,
                                             std::shared_ptr<FullDiskListener> listener)
    : database_(database),
      listener_(std::move(listener)),
      thread_([this](const std::stop_token& stop_token) { run_until_stopped(stop_token); }) {}

void RocksDbSpaceReclaimer::set_full_disk_handler(std::function<void()> handler) {
  const std::scoped_lock lock(handler_mutex_);
  full_disk_handler_ = std::move(handler);
}

void RocksDbSpaceReclaimer::run_until_stopped(const std::stop_token& stop_token) {
  const std::stop_callback cancellation(stop_token, [this] { is_cancelled_ = true; });
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_requested;
  for (Duration pause = kReclamationInterval;; pause = run_step()) {
    stop_requested.wait_for(lock, stop_token, pause, [] { return false; });
    if (stop_token.stop_requested()) return;
  }
}

Duration RocksDbSpaceReclaimer::run_step() {
  if (listener_->take_failure() || needs_resumption_) {
    if (const std::scoped_lock lock(handler_mutex_); full_disk_handler_) full_disk_handler_();
    needs_resumption_ = listener_->resume_database(database_).IsNoSpace();
    if (needs_resumption_) return kReclamationInterval;
  }
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(database_.GetName(), error);
  if (error) return kReclamationInterval;
  const StoreStatistics statistics = collect_store_statistics(database_);
  const std::optional<uint64_t> garbage_limit = compute_garbage_limit(statistics, space);
  limit_temporary_space(garbage_limit.has_value());
  rocksdb::Status status;
  Duration pause = kReclamationInterval;
  if (should_relocate_blobs(statistics, garbage_limit)) {
    // The copies form the newest files, so successive steps reach every file.
    status = compact_all_tables(select_blob_file_fraction(statistics, space.available / 4));
  } else if (garbage_limit && estimate_hidden_garbage(statistics, space) > *garbage_limit) {
    const auto start_time = std::chrono::steady_clock::now();
    status = compact_all_tables(0);
    pause += kSearchPauseFactor * (std::chrono::steady_clock::now() - start_time);
  }
  if (status.ok() || is_cancelled_) return pause;
  spdlog::warn("reclaiming the space of erased metadata failed: {}", status.ToString());
  return kFailedCompactionPause;
}

void RocksDbSpaceReclaimer::limit_temporary_space(bool is_space_scarce) {
  if (std::exchange(is_temporary_space_limited_, is_space_scarce) == is_space_scarce) return;
  const uint64_t compaction_bytes =
      options_.max_compaction_bytes / (is_space_scarce ? kScarceSpaceCompactionDivisor : 1);
  // The option takes effect even if a full disk refuses the options file.
  database_.SetOptions({{"max_compaction_bytes", std::to_string(compaction_bytes)}})
      .PermitUncheckedError();
  options_.compaction_thread_limiter->SetMaxOutstandingTask(is_space_scarce ? 1 : -1);
  options_.sst_file_manager->SetDeleteRateBytesPerSecond(
      is_space_scarce ? 0 : deleted_bytes_per_second_);
}

rocksdb::Status RocksDbSpaceReclaimer::compact_all_tables(double blob_file_fraction) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.canceled = &is_cancelled_;
  // A table with tombstones can reach the last level by a move, without being rewritten.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  if (blob_file_fraction > 0) {
    options.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
    options.blob_garbage_collection_age_cutoff = blob_file_fraction;
  }
  return database_.CompactRange(options, nullptr, nullptr);
}

}  // namespace reelfs::storage
