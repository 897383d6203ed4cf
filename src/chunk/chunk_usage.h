#pragma once

#include <cstdint>

namespace reelfs::chunk {

// The space figures of one node.
struct ChunkUsage {
  // Both exclude the reserve.
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  // The size of the segment files without their holes, and the part of it that belongs to indexed
  // chunks.
  uint64_t segment_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t chunk_count = 0;
  // See ChunkStore::has_unread_range. From feature version 3, so ChunkStore leaves it unset.
  bool has_unread_range = false;
};

}  // namespace reelfs::chunk
