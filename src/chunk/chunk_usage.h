#pragma once

#include <algorithm>
#include <cstdint>

#include "chunk/options.h"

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
  // See ChunkStore::has_unread_range. ChunkStore leaves it unset.
  bool has_unread_range = false;

  // The garbage that compaction is certain to free on a disk that is low on space.
  [[nodiscard]] uint64_t count_reclaimable_bytes() const {
    return segment_bytes - std::min(segment_bytes, live_bytes * 100 / kLowSpaceLivePercent);
  }
};

}  // namespace reelfs::chunk
