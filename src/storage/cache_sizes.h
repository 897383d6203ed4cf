#pragma once

#include <algorithm>
#include <cstddef>

namespace reelfs::storage {

// The division of a node's configured memory.
struct CacheSizes {
  // On a full disk, the log's space reserve must suffice to flush all memtables.
  static constexpr size_t kMaximumMemtableBytes = size_t{192} << 20;
  // Left for the program and for the recovery of the Raft log.
  static constexpr size_t kMaximumOverheadBytes = size_t{128} << 20;

  static constexpr CacheSizes divide_cache(size_t cache_bytes) {
    const size_t memtable_bytes = std::min(cache_bytes / 4, kMaximumMemtableBytes);
    const size_t eighth = cache_bytes / 8;
    const size_t overhead_bytes = std::min(eighth, kMaximumOverheadBytes);
    return {cache_bytes - overhead_bytes - memtable_bytes - 2 * eighth, memtable_bytes, eighth,
            eighth};
  }

  // The initial capacity. A server then resizes the block cache to the memory that is left.
  size_t block_cache_bytes = 0;
  size_t memtable_bytes = 0;
  // The following two are totals over all lanes.
  size_t row_cache_bytes = 0;
  size_t write_back_bytes = 0;
};

inline constexpr size_t kDefaultCacheBytes = size_t{1} << 30;

}  // namespace reelfs::storage
