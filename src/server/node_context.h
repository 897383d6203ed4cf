#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "chunk/chunk_cache.h"
#include "chunk/chunk_store_set.h"
#include "controller/health/node_status.h"
#include "protocol/inode_operations.h"
#include "server/node_options.h"

namespace reelfs::nfs {
struct NodeServices;
}

namespace reelfs::server {

// A value that any thread may read or replace.
template <typename T>
class SharedValue {
 public:
  [[nodiscard]] T get_value() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }
  void set_value(T value) {
    const std::lock_guard lock(mutex_);
    value_ = std::move(value);
  }

 private:
  mutable std::mutex mutex_;
  T value_{};
};

// What the lanes of a node share. The stores are opened before the first lane starts.
struct NodeContext {
  NodeContext(Process& node_process, NodeOptions node_options)
      : process(node_process),
        options(std::move(node_options)),
        chunk_cache(options.chunks.cache_bytes) {}

  [[nodiscard]] DiskMonitor& get_disk_monitor() const {
    return process.get_data_disk().get_monitor();
  }

  // Returns the store of the data disks' indexes, and blocks to open it at the first call. It is
  // separate, so that it neither flushes, compacts nor evicts metadata.
  Result<storage::KeyValueStore*> open_index_store() {
    const std::lock_guard lock(index_store_mutex);
    if (!index_store) {
      ASSIGN_OR_RETURN(index_store, options.open_index_store(get_disk_monitor()));
    }
    return index_store.get();
  }

  Process& process;
  const NodeOptions options;
  std::unique_ptr<storage::NodeStorage> storage;
  std::mutex index_store_mutex;
  std::unique_ptr<storage::KeyValueStore> index_store;
  // That of kMetadataDisk.
  std::unique_ptr<chunk::ChunkStore> chunk_store;
  // That of the data directory.
  uint64_t file_system_id = 0;
  std::optional<chunk::ChunkStoreSet> chunk_stores;
  // The paths of the data disks whose indexes are in use. Only for lane 0.
  std::map<DiskId, std::string> open_data_disks;
  // The lanes for which ShardRouter::is_partly_connected was last true. Used on every lane.
  std::atomic<int> partly_connected_lane_count = 0;
  chunk::ChunkCache chunk_cache;
  // Both are null if the node does not serve NFS.
  std::shared_ptr<nfs::NodeServices> nfs_services;
  std::unique_ptr<RecordNetwork> record_network;
  SharedValue<std::shared_ptr<const ClusterMap>> map;
  SharedValue<controller::NodeStatus> statistics;
  std::atomic<size_t> divergent_replica_count = 0;
  // These two are set by NfsSupervisor.
  std::atomic<bool> has_quorum = false;
  SharedValue<std::vector<std::string>> floating_addresses;
  // The controller's last summary.
  SharedValue<std::optional<FileSystemUsage>> usage;
};

}  // namespace reelfs::server
