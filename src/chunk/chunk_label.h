// A label says which bytes of a file a rewritten chunk holds. Every copy and fragment stores it, so
// the data can be found after a forced recovery has discarded the rewrite's log entry. All of this
// is from feature version 4.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "chunk/chunk_reference.h"
#include "rpc/method.h"
#include "topology/chunk_group.h"

namespace reelfs::chunk {

// Orders the rewrites of a shard as its log orders their plans.
struct RewriteStamp {
  Term term;
  uint64_t counter = 0;

  friend auto operator<=>(const RewriteStamp&, const RewriteStamp&) = default;
};

struct LabelledRange {
  uint64_t file_offset = 0;
  uint32_t length = 0;
  uint32_t chunk_offset = 0;

  friend bool operator==(const LabelledRange&, const LabelledRange&) = default;
};

struct ChunkLabel {
  // `ranges` had the chunk's bytes when this rewrite was planned.
  RewriteStamp stamp;
  // Of the file at that time.
  uint64_t change_counter = 0;
  // Not empty, in ascending order, and within one FileWindow.
  std::vector<LabelledRange> ranges;
  // Both are set for a fragment, whose own reference lacks them.
  uint32_t stripe_size = 0;
  uint8_t data_fragment_count = 0;

  friend bool operator==(const ChunkLabel&, const ChunkLabel&) = default;
};

// An aligned range of kMaximumStripeSize bytes of a file.
struct FileWindow {
  InodeId inode;
  uint64_t index = 0;

  friend auto operator<=>(const FileWindow&, const FileWindow&) = default;
};

inline uint64_t get_window_index(const ChunkLabel& label) {
  return label.ranges.front().file_offset / kMaximumStripeSize;
}

struct LabelledChunk {
  // A replicated chunk or a stripe.
  ChunkReference chunk;
  ChunkLabel label;
  // Of the copy or fragment that stores this label.
  ChunkGroupId stored_group;
};

// Returns the label of a chunk that holds `length` bytes from `offset` of the data of `label`.
inline std::optional<ChunkLabel> clip_label(const ChunkLabel& label, uint32_t offset,
                                            uint32_t length) {
  ChunkLabel clipped{label.stamp, label.change_counter};
  for (const LabelledRange& range : label.ranges) {
    const uint32_t begin = std::max(range.chunk_offset, offset);
    const uint32_t end = std::min(range.chunk_offset + range.length, offset + length);
    if (begin >= end) continue;
    clipped.ranges.push_back(
        {range.file_offset + (begin - range.chunk_offset), end - begin, begin - offset});
  }
  if (clipped.ranges.empty()) return std::nullopt;
  return clipped;
}

// Methods of every data lane; see chunk/messages.h.

// Fails with kNotFound for a missing copy.
struct GetChunkLabelRequest {
  static constexpr MethodId kMethod{680};
  using Response = std::optional<ChunkLabel>;

  ChunkReference chunk;
  DiskIndex disk;
};

// Returns the labelled chunks of `windows` of which the disk has a copy or a fragment.
struct FindLabelledChunksRequest {
  static constexpr MethodId kMethod{681};
  using Response = std::vector<LabelledChunk>;

  std::vector<FileWindow> windows;
  DiskIndex disk;
};

}  // namespace reelfs::chunk
