#pragma once

#include <cstddef>

namespace reelfs::storage {

// The division of a node's configured metadata cache size.
struct MemoryBudget {
  static constexpr MemoryBudget divide_cache(size_t cache_bytes) {
    return {cache_bytes / 2, cache_bytes / 4, cache_bytes / 8, cache_bytes / 8};
  }

  size_t block_cache_bytes = 0;
  size_t memtable_bytes = 0;
  // The following two are totals over all lanes.
  size_t row_cache_bytes = 0;
  size_t write_back_bytes = 0;
};

inline constexpr size_t kDefaultCacheBytes = size_t{1} << 30;

}  // namespace reelfs::storage
