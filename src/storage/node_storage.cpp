#include "storage/node_storage.h"

#include <algorithm>

namespace reelfs::storage {
namespace {

// Each thread has one disk read outstanding. With 4, lookups queued after a restart on a large
// store.
constexpr size_t kReaderThreadCount = 16;

// Rows without a group belong to a log that was deleted or replaced by an older copy.
Status erase_shards_without_log(KeyValueStore& store, const std::vector<ShardId>& logged_shards,
                                ShardStates& states) {
  const size_t state_count = states.size();
  for (auto state = states.begin(); state != states.end();) {
    if (std::ranges::binary_search(logged_shards, state->first)) {
      ++state;
    } else {
      RETURN_IF_ERROR(erase_shard(store, state->first));
      state = states.erase(state);
    }
  }
  return states.size() == state_count ? Status() : store.flush_to_disk();
}

}  // namespace

NodeStorage::NodeStorage(Process& process, const StorageOptions& options)
    : process_(process),
      options_(options),
      reader_pool_(process.create_worker_pool("row-read", kReaderThreadCount)),
      flush_pool_(process.create_worker_pool("row-flush", 1)) {
  for (uint32_t lane = 0; lane < options.lane_count; ++lane) {
    writer_pools_.push_back(&process.create_worker_pool(fmt::format("row-write-{}", lane), 1));
  }
}

Result<std::unique_ptr<NodeStorage>> NodeStorage::open_storage(Process& process,
                                                               std::unique_ptr<KeyValueStore> store,
                                                               const StorageOptions& options) {
  ASSIGN_OR_RETURN(ShardStates states, read_shard_states(*store));
  ASSIGN_OR_RETURN(auto log, raft::SegmentedLog::open_log(process, options.log));
  RETURN_IF_ERROR(erase_shards_without_log(*store, log->list_recovered_shards(), states));
  log->start_maintenance();
  store->set_full_disk_handler([&log = *log] { log.release_reserved_space(); });

  std::unique_ptr<NodeStorage> storage(new NodeStorage(process, options));
  storage->store_ = std::move(store);
  storage->log_ = std::move(log);
  storage->recovered_states_ = std::move(states);
  return storage;
}

}  // namespace reelfs::storage
