// Order-independent summaries of chunk sets, which the members of a group compare.
#pragma once

#include <array>
#include <cstdint>
#include <span>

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

// A bucket is divided into slices by the next bits of the nonce. Their digests are not stored.
inline constexpr int kSliceBitCount = 6;
using SliceDigests = std::array<Digest, size_t{1} << kSliceBitCount>;

constexpr size_t get_slice(const ChunkId& id) {
  return (id.nonce >> (kBucketShift - kSliceBitCount)) % SliceDigests().size();
}

// All fragments of a stripe have one digest, so that their holders can compare their sets.
Digest compute_chunk_digest(const ChunkReference& chunk);
SliceDigests compute_slice_digests(std::span<const ChunkReference> bucket_chunks);
void erase_chunks_of_equal_slices(std::vector<ChunkReference>& bucket_chunks,
                                  const SliceDigests& left, const SliceDigests& right);

}  // namespace reelfs::chunk
