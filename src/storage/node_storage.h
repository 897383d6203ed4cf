#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "raft/log/segmented_log.h"
#include "runtime/process.h"
#include "storage/cache_sizes.h"
#include "storage/key_value_store.h"
#include "storage/shard_layout.h"

namespace reelfs::storage {

struct StorageOptions {
  // The number of lanes that host shards.
  uint32_t lane_count = 1;
  // The value that was passed to open_rocksdb_store.
  size_t cache_bytes = kDefaultCacheBytes;
  // Applied rows wait this long in memory, where most short-lived rows are erased again.
  Duration write_back_delay = 2s;
  raft::LogOptions log;
};

// What the lanes of a node share: the Raft log, the key-value store and their worker threads.
// Thread-safe. It outlives the ReplicaSets.
class NodeStorage {
 public:
  // Blocks while it recovers or creates the log in the process's data disk. `store` comes from
  // open_rocksdb_store or open_simulated_store. kCorruptData means that the disk is lost: the node
  // must not serve until its data directory has been emptied.
  static Result<std::unique_ptr<NodeStorage>> open_storage(Process& process,
                                                           std::unique_ptr<KeyValueStore> store,
                                                           const StorageOptions& options);

  [[nodiscard]] DiskId get_disk_id() const { return log_->get_disk_id(); }
  [[nodiscard]] bool is_low_on_space() const { return log_->is_low_on_space(); }
  // Also true while a snapshot waits just above that level, so that its replica is dropped.
  [[nodiscard]] bool is_out_of_space() const {
    return log_->is_out_of_space() || is_permit_holder_blocked_;
  }
  [[nodiscard]] raft::SpaceMeasurement get_space() const { return log_->get_space(); }
  [[nodiscard]] uint64_t get_log_entry_count() const { return log_->get_entry_count(); }
  [[nodiscard]] raft::SharedLog& get_log() { return *log_; }
  // Shards use the keys whose first byte is at most 0x80.
  [[nodiscard]] KeyValueStore& get_store() { return *store_; }
  // The state of each shard when the storage was opened.
  [[nodiscard]] const ShardStates& get_recovered_states() const { return recovered_states_; }

 private:
  friend class LaneContext;

  NodeStorage(Process& process, const StorageOptions& options);

  Process& process_;
  StorageOptions options_;
  std::unique_ptr<raft::SegmentedLog> log_;
  // Calls log_ until it is destroyed.
  std::unique_ptr<KeyValueStore> store_;
  ShardStates recovered_states_;
  std::atomic<bool> is_low_space_permit_taken_ = false;
  std::atomic<bool> is_permit_holder_blocked_ = false;
  // See LaneContext::try_reserve_transfer_bytes.
  std::atomic<uint64_t> reserved_transfer_bytes_ = 0;
  std::atomic<uint64_t> disowned_transfer_bytes_ = 0;
  WorkerPool& reader_pool_;
  WorkerPool& flush_pool_;
  // One thread for each lane, which orders the lane's writes.
  std::vector<WorkerPool*> writer_pools_;
};

}  // namespace reelfs::storage
