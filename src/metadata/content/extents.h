// Maps from file offsets to chunks. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "chunk/chunk_reference.h"

namespace reelfs::metadata::file {

// The file offsets from `begin` up to, and excluding, `end`.
struct ByteRange {
  [[nodiscard]] bool is_empty() const { return begin >= end; }
  [[nodiscard]] uint64_t get_length() const { return is_empty() ? 0 : end - begin; }
  [[nodiscard]] ByteRange intersect_with(ByteRange other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }

  uint64_t begin = 0;
  uint64_t end = 0;
};

struct Extent {
  [[nodiscard]] uint64_t get_end() const { return offset + length; }
  [[nodiscard]] ByteRange get_range() const { return {offset, get_end()}; }
  // Returns the part that is within `range`, if there is one.
  [[nodiscard]] std::optional<Extent> clip_to(ByteRange range) const;
  friend bool operator==(const Extent&, const Extent&) = default;

  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t chunk_offset = 0;
  chunk::ChunkReference chunk;
};

// Disjoint extents, ordered by offset.
using ExtentList = std::vector<Extent>;

[[nodiscard]] ExtentList clip_extents(const ExtentList& extents, ByteRange range);
void erase_extents(ExtentList& extents, ByteRange range);
// Replaces whatever `extent` overlaps, and joins it with neighbors that continue the same chunk.
void insert_extent(ExtentList& extents, Extent extent);
[[nodiscard]] uint64_t count_mapped_bytes(const ExtentList& extents);
// Returns the distinct chunks, sorted.
[[nodiscard]] std::vector<chunk::ChunkReference> list_chunks(const ExtentList& extents);
// True if the chunks have over twice the bytes that `extents` map, and freeing the others is worth
// a rewrite.
[[nodiscard]] bool has_mostly_unused_chunks(const ExtentList& extents);

// Returns the extents, clipped, of the aligned chunk-sized window that has the most.
[[nodiscard]] ExtentList select_compaction_source(const ExtentList& extents);
// `compacted` holds the data of `source`, which was selected from an earlier version of `extents`,
// with zeros in the gaps. Substitutes it wherever the content has not changed since.
void apply_compaction(ExtentList& extents, const ExtentList& source, const Extent& compacted);

// `chunks` hold the concatenated data of `source`, which was selected from an earlier version of
// `extents`. Substitutes them wherever the content has not changed since.
void apply_rewrite(ExtentList& extents, const ExtentList& source,
                   const std::vector<chunk::ChunkReference>& chunks);

}  // namespace reelfs::metadata::file
