#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace reelfs::chunk {

// The limit of a replicated chunk and of the payload of a fragment.
inline constexpr uint32_t kMaximumChunkSize = 1U << 20;
// A stripe holds data from one aligned range of this size of its file.
inline constexpr uint32_t kMaximumStripeSize = 8U << 20;
inline constexpr size_t kMaximumFragmentCount = 16;
inline constexpr uint32_t kFragmentTrailerSize = 72;

using FragmentIndex = uint8_t;

struct ChunkId {
  InodeId inode;
  // The inode's shard refuses to commit a chunk whose epoch is below its minimum.
  WriteEpoch epoch;
  // Random.
  uint64_t nonce = 0;

  friend auto operator<=>(const ChunkId&, const ChunkId&) = default;
};

// The values are stored. A kReedSolomon chunk is a stripe, of which each member has one fragment.
enum class ChunkEncoding : uint8_t { kReplicated, kReedSolomon };

// Names a replicated chunk, a stripe or one fragment of a stripe. Extents refer to the first two,
// and stores hold the first and the last.
struct ChunkReference {
  ChunkId id;
  ChunkGroupId group;
  uint32_t size = 0;
  ChunkEncoding encoding = ChunkEncoding::kReplicated;
  // Set for a stripe.
  uint8_t data_fragment_count = 0;

  friend auto operator<=>(const ChunkReference&, const ChunkReference&) = default;
};

// Fragment i of a stripe is stored as a chunk with the stripe's id, in the fragment group (stripe's
// group, i). Its `size` includes the trailer. A disk can thus hold several fragments of a stripe.
inline constexpr int kFragmentGroupShift = 24;

constexpr ChunkGroupId get_fragment_group(ChunkGroupId group, FragmentIndex index) {
  return ChunkGroupId(group.value | (index + 1U) << kFragmentGroupShift);
}
// Returns the group of the cluster map to which `group` belongs, which may be `group` itself.
constexpr ChunkGroupId get_map_group(ChunkGroupId group) {
  return ChunkGroupId(group.value & ((1U << kFragmentGroupShift) - 1));
}
// Returns nothing unless `group` is a fragment group.
constexpr std::optional<FragmentIndex> get_fragment_index(ChunkGroupId group) {
  if (group == get_map_group(group)) return std::nullopt;
  return (group.value >> kFragmentGroupShift) - 1;
}
constexpr bool is_fragment(const ChunkReference& chunk) {
  return get_fragment_index(chunk.group).has_value();
}
constexpr uint32_t get_stored_size_limit(const ChunkReference& chunk) {
  return kMaximumChunkSize + (is_fragment(chunk) ? kFragmentTrailerSize : 0);
}

}  // namespace reelfs::chunk
