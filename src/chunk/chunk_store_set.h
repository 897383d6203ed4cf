#pragma once

#include <map>
#include <mutex>

#include "chunk/chunk_store.h"

namespace reelfs::chunk {

// The stores of a node that serve now. A store outlives its removal from the set, so a request in
// progress may keep using it. Thread-safe.
class ChunkStoreSet {
 public:
  using Stores = std::map<DiskIndex, ChunkStore*>;

  explicit ChunkStoreSet(ChunkStore& metadata_disk_store)
      : stores_{{kMetadataDisk, &metadata_disk_store}} {}

  void set_data_disk_stores(Stores stores) {
    const std::lock_guard lock(mutex_);
    stores[kMetadataDisk] = stores_.at(kMetadataDisk);
    stores_ = std::move(stores);
  }
  [[nodiscard]] Result<ChunkStore*> find_store(DiskIndex disk) const {
    const std::lock_guard lock(mutex_);
    if (const auto store = stores_.find(disk); store != stores_.end()) return store->second;
    return make_error(ErrorCode::kUnavailable, "data disk {} does not serve", disk);
  }
  [[nodiscard]] Stores list_stores() const {
    const std::lock_guard lock(mutex_);
    return stores_;
  }

 private:
  mutable std::mutex mutex_;
  Stores stores_;
};

}  // namespace reelfs::chunk
