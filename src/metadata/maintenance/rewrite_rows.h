// The rows with which a forced recovery finds rewritten data. From feature version 4.
#pragma once

#include "chunk/chunk_label.h"
#include "metadata/content/content_rows.h"

namespace reelfs::metadata::file {

// A file range that a forced recovery has bound to another chunk.
struct ReboundExtent {
  Extent original;
  Extent replacement;
  // True if both are certain to have the same bytes.
  bool is_identical = true;
};

// Exists from the plan of a rewrite until that has failed, or is known to be committed.
struct RewriteRow {
  chunk::RewriteStamp stamp;
  ExtentList source;
  // Instead of `source`, for the move of a tail.
  FileTail moved_tail;
  // Set by the step that substitutes them.
  std::vector<chunk::ChunkReference> new_chunks;
  // Instead of the three fields above, for a rebinding. From feature version 5.
  std::vector<ReboundExtent> rebound_extents;
};

// The state from which one forced recovery continued.
struct SurvivorState {
  // Above the epochs of the survivor's chunks.
  WriteEpoch next_write_epoch;
  chunk::RewriteStamp last_rewrite;
};

// Exists from a forced recovery until no extent can be rebound any more; see ChunkRecovery.
struct ChunkRecoveryRow {
  // Oldest first. There are several if a recovery had not finished before the next one.
  std::vector<SurvivorState> survivors;
  // Unset once every block has been checked. Those of Table::kIncompleteBlock then remain.
  std::optional<BlockId> next_block;
};

inline Key make_incomplete_block_key(BlockId block) {
  return {Table::kIncompleteBlock, block.inode.value, block.index};
}

}  // namespace reelfs::metadata::file
