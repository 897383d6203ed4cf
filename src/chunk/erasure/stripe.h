// The geometry of stripes; see docs/formats/chunks.md. No I/O.
#pragma once

#include <algorithm>
#include <vector>

#include "chunk/chunk_reference.h"
#include "topology/chunk_group.h"

namespace reelfs::chunk {

// Part of the payload of one fragment.
struct FragmentRange {
  FragmentIndex index = 0;
  uint32_t offset = 0;
  uint32_t length = 0;

  friend bool operator==(const FragmentRange&, const FragmentRange&) = default;
};

struct ChunkSlice {
  ChunkReference chunk;
  uint32_t offset = 0;
  uint32_t length = 0;
};

constexpr uint32_t get_payload_size(const ChunkReference& chunk) {
  return chunk.size - (is_fragment(chunk) ? kFragmentTrailerSize : 0);
}

constexpr bool is_stripe(const ChunkReference& chunk) {
  return chunk.encoding == ChunkEncoding::kReedSolomon;
}

// Returns the payload size of each fragment. Byte b of the stripe is in fragment b / payload size.
constexpr uint32_t get_fragment_size(uint32_t stripe_size, uint32_t data_fragment_count) {
  return (stripe_size + data_fragment_count - 1) / data_fragment_count;
}
constexpr uint32_t get_fragment_size(const ChunkReference& stripe) {
  return get_fragment_size(stripe.size, stripe.data_fragment_count);
}

// Returns the chunk that member `index` of the stripe's group stores.
constexpr ChunkReference get_fragment(const ChunkReference& stripe, FragmentIndex index) {
  return {.id = stripe.id,
          .group = get_fragment_group(stripe.group, index),
          .size = get_fragment_size(stripe) + kFragmentTrailerSize};
}

// Returns fragment `index` of the stripe to which `fragment` belongs.
constexpr ChunkReference get_sibling_fragment(ChunkReference fragment, FragmentIndex index) {
  fragment.group = get_fragment_group(get_map_group(fragment.group), index);
  return fragment;
}

// Returns the parts of the data fragments that hold the range, in order.
inline std::vector<FragmentRange> split_stripe_range(const ChunkReference& stripe, uint32_t offset,
                                                     uint32_t length) {
  const uint32_t fragment_size = get_fragment_size(stripe);
  std::vector<FragmentRange> ranges;
  for (const uint32_t end = offset + length; offset < end; offset += ranges.back().length) {
    ranges.push_back({static_cast<FragmentIndex>(offset / fragment_size), offset % fragment_size,
                      std::min(fragment_size - offset % fragment_size, end - offset)});
  }
  return ranges;
}

// Returns the slices of data fragments that make up a slice of a stripe, and any other unchanged.
inline std::vector<ChunkSlice> list_stored_slices(const ChunkSlice& slice) {
  if (!is_stripe(slice.chunk)) return {slice};
  std::vector<ChunkSlice> slices;
  for (const FragmentRange& range : split_stripe_range(slice.chunk, slice.offset, slice.length)) {
    slices.push_back({get_fragment(slice.chunk, range.index), range.offset, range.length});
  }
  return slices;
}

}  // namespace reelfs::chunk
