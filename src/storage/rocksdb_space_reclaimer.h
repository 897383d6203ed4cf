#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_manager.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace reelfs::storage {

// Keeps a database usable after a background write has found the disk full.
class FullDiskListener final : public rocksdb::EventListener {
 public:
  // Returns whether a background write has found the disk full since the previous call.
  bool take_failure() { return has_failed_.exchange(false); }
  // Ends the read-only mode that a full disk causes, if space is available again.
  rocksdb::Status resume_database(rocksdb::DB& database);

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason reason, rocksdb::Status error,
                            bool* recovers_automatically) override;

 private:
  std::atomic<bool> has_failed_ = false;
  // Concurrent calls of Resume could both start a recovery.
  std::mutex resumption_mutex_;
  // The available space with which the last resumption failed.
  uint64_t insufficient_bytes_ = 0;
};

// Returns the space of erased rows to the file system, on a thread of its own.
//
// It replaces RocksDB's blob garbage collection, which copies a fixed fraction of all blob files
// before it frees any, whatever the available space, and overlooks garbage in the newer files.
class RocksDbSpaceReclaimer {
 public:
  // `listener` is one of the listeners of `database`, which has an sst_file_manager and a
  // compaction_thread_limiter.
  RocksDbSpaceReclaimer(rocksdb::DB& database, std::shared_ptr<FullDiskListener> listener);

  // See KeyValueStore::set_full_disk_handler.
  void set_full_disk_handler(std::function<void()> handler);

 private:
  void run_until_stopped(const std::stop_token& stop_token);
  // Returns the pause before the next step.
  Duration run_step();
  // With scarce space, one small compaction runs at a time, and its inputs are deleted at once.
  void limit_temporary_space(bool is_space_scarce);
  // Also copies the live values out of the oldest `blob_file_fraction` of the blob files.
  rocksdb::Status compact_all_tables(double blob_file_fraction);

  rocksdb::DB& database_;
  const rocksdb::Options options_ = database_.GetOptions();
  const int64_t deleted_bytes_per_second_ =
      options_.sst_file_manager->GetDeleteRateBytesPerSecond();
  std::shared_ptr<FullDiskListener> listener_;
  std::mutex handler_mutex_;
  std::function<void()> full_disk_handler_;
  bool needs_resumption_ = false;
  bool is_temporary_space_limited_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::jthread thread_;
};

}  // namespace reelfs::storage
