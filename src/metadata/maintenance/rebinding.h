// Decides which chunks replace those that a forced recovery has left missing. No I/O. The rules are
// modelled in tests/models/chunk_labels.py.
#pragma once

#include <span>

#include "chunk/chunk_search.h"
#include "metadata/maintenance/rewrite_rows.h"

namespace reelfs::metadata::file {

// What is known about the data of one block.
struct RebindingSources {
  std::span<const SurvivorState> survivors;
  // The rows that earlier leaders left for the file.
  std::span<const RewriteRow> rewrites;
  std::span<const chunk::LabelledChunk> labelled_chunks;
  // A chunk without an element is neither replaced nor used.
  const chunk::ChunkPresences& presences;
  // The shard's WriteEpochs::minimum.
  WriteEpoch minimum_write_epoch;
};

struct Rebinding {
  ExtentList extents;
  // True if some bytes come from a later version of the file, in which they may differ.
  bool has_later_content = false;
  bool has_unreadable_extent = false;
  std::vector<ReboundExtent> rebound_extents;
};

[[nodiscard]] Rebinding rebind_extents(const InodeRow& row, const ExtentList& extents,
                                       const RebindingSources& sources);

}  // namespace reelfs::metadata::file
