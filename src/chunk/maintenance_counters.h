#pragma once

#include <cstdint>

namespace reelfs::chunk {

// The background work of a node since it started.
struct MaintenanceCounters {
  // Copies fetched from other nodes, after a loss or for rebalancing.
  uint64_t restored_chunk_count = 0;
  uint64_t restored_bytes = 0;
  // Rises again at each attempt to replace the same copy.
  uint64_t damaged_chunk_count = 0;
  uint64_t collected_chunk_count = 0;
  uint64_t collected_bytes = 0;
  uint64_t scrubbed_bytes = 0;
};

}  // namespace reelfs::chunk
