#pragma once

#include <memory>
#include <string>

#include "runtime/disk_monitor.h"
#include "storage/cache_sizes.h"
#include "storage/key_value_store.h"

namespace reelfs::storage {

inline constexpr size_t kDefaultTableBytes = size_t{64} << 20;

// Opens or creates a RocksDB database in `directory`, a path of the host's file system.
// `cache_bytes` is the node's whole configured memory; see CacheSizes. The write-ahead log is
// off and closing does not flush, so a clean shutdown and a crash recover in the same way.
// `table_bytes` is the size of a table file, which also limits memtables and scales the levels.
// `monitor`, if set, receives the file operations and outlives the store.
Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                          size_t cache_bytes = kDefaultCacheBytes,
                                                          size_t table_bytes = kDefaultTableBytes,
                                                          DiskMonitor* monitor = nullptr);

}  // namespace reelfs::storage
