#include "chunk/digest.h"

#include "base/hash.h"
#include "chunk/store/index_keys.h"

namespace reelfs::chunk {

Digest compute_chunk_digest(const ChunkReference& chunk) {
  return compute_keyed_hash(HashKey{}, make_chunk_key(get_map_group(chunk.group), chunk.id));
}

SliceDigests compute_slice_digests(std::span<const ChunkReference> bucket_chunks) {
  SliceDigests digests{};
  for (const ChunkReference& chunk : bucket_chunks)
    digests[get_slice(chunk.id)] ^= compute_chunk_digest(chunk);
  return digests;
}

void erase_chunks_of_equal_slices(std::vector<ChunkReference>& bucket_chunks,
                                  const SliceDigests& left, const SliceDigests& right) {
  std::erase_if(bucket_chunks, [&](const ChunkReference& chunk) {
    return left[get_slice(chunk.id)] == right[get_slice(chunk.id)];
  });
}

}  // namespace reelfs::chunk
