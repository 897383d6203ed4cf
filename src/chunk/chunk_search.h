// Lookups in the indexes of the chunk servers. They read no data, and need feature version 4.
#pragma once

#include <map>
#include <set>

#include "chunk/chunk_label.h"
#include "chunk/peers.h"

namespace reelfs::chunk {

// Returns the label that some holder of `chunk`, a copy or a fragment, or of its stripe stores.
// Fails with kUnavailable if no holder that answers has the chunk.
Task<Result<std::optional<ChunkLabel>>> fetch_label(const Peers& peers, ChunkReference chunk);

struct LabelSearch {
  std::map<FileWindow, std::vector<LabelledChunk>> chunks;
  // False if a disk that has not been removed did not answer, or has yet to hand over such a chunk.
  bool is_complete = true;
};

// Asks every disk of the cluster.
Task<LabelSearch> find_labelled_chunks(const Peers& peers, std::vector<FileWindow> windows);

struct ChunkPresence {
  [[nodiscard]] bool is_readable() const { return spare_part_count >= 0; }
  [[nodiscard]] bool is_damaged() const { return has_missing_part || !is_readable(); }

  // The copies or fragments that were found, minus those that a read needs.
  int spare_part_count = -1;
  // True if a holder has answered that it lacks its part.
  bool has_missing_part = false;
  // True if a holder that has not been removed did not answer.
  bool has_silent_holder = false;
};
using ChunkPresences = std::map<ChunkReference, ChunkPresence>;

// Returns an element for each of `chunks`, which are replicated chunks and stripes.
Task<ChunkPresences> find_chunk_presences(const Peers& peers, std::set<ChunkReference> chunks);

}  // namespace reelfs::chunk
