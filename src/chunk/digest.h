// Order-independent summaries of chunk sets, which the members of a group compare.
#pragma once

#include <array>
#include <cstdint>

#include "chunk/chunk_reference.h"

namespace reelfs::chunk {

// The chunks of a group are divided into buckets by the top byte of their nonce.
using BucketIndex = uint8_t;
inline constexpr size_t kBucketCount = 256;
inline constexpr int kBucketShift = 56;

constexpr BucketIndex get_bucket(const ChunkId& id) { return id.nonce >> kBucketShift; }

// The XOR of the hashes of a set of chunk ids; 0 for the empty set.
using Digest = uint64_t;
using BucketDigests = std::array<Digest, kBucketCount>;

}  // namespace reelfs::chunk
