#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace reelfs::metadata::file {

// See journal/design/file-content.md for the reasons behind the defaults.
struct Options {
  // A write that ends at or below this offset is stored in the shard, not in a chunk.
  uint32_t inline_limit = 64 << 10;
  // A write of at most this size at the end of a longer file goes to the tail in its inode row. A
  // tail that has reached this size moves to the inline row or to a chunk.
  uint32_t tail_limit = 2 << 10;
  // A block with more extents is compacted in the background.
  size_t compaction_extent_count = 384;
  // Writes to a block with this many extents wait for its compaction.
  size_t maximum_extent_count = 1024;
  // The number of blocks that one step erases.
  size_t erasure_block_count = 16;
  // A gateway starts chunk writes with an epoch that was current at most this long ago.
  Duration epoch_cache_timeout = 4s;
  // A superseded epoch is accepted for this long. Only the frequency of rewrites depends on it.
  Duration epoch_grace_period = 8s;
  // Above chunk::MaintenanceOptions::compaction_period, so that few chunks are audited twice.
  Duration release_audit_period = 20s;
  // The background encoder leaves a window alone until it has not changed for this long.
  Duration encoding_delay = 15s;
  size_t lock_limit_per_inode = 16384;
};

}  // namespace reelfs::metadata::file
