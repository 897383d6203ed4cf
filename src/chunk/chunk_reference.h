#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace reelfs::chunk {

inline constexpr uint32_t kMaximumChunkSize = 1U << 20;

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

// What an extent stores to find its data.
struct ChunkReference {
  ChunkId id;
  ChunkGroupId group;
  uint32_t size = 0;
  ChunkEncoding encoding = ChunkEncoding::kReplicated;

  friend auto operator<=>(const ChunkReference&, const ChunkReference&) = default;
};

}  // namespace reelfs::chunk
