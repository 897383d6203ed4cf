#include "chunk/chunk_cache.h"

#include <gtest/gtest.h>

namespace reelfs::chunk {
namespace {

constexpr uint32_t kCachedChunkSize = 100'000;
constexpr size_t kCacheCapacity = 1'000'000;

// Reads as ChunkClient does. Returns true for a hit.
bool read_through_cache(ChunkCache& cache, uint64_t nonce, uint32_t offset = 0,
                        uint32_t length = kCachedChunkSize) {
  const ChunkReference chunk{.id = {.nonce = nonce}, .size = kCachedChunkSize};
  const ChunkCache::Lookup lookup = cache.look_up_chunk(chunk, offset, length);
  if (lookup.should_insert) cache.insert_chunk(chunk, Bytes(std::string(chunk.size, 'x')));
  return lookup.content.has_value();
}

TEST(ChunkCacheTest, AdmitsAChunkAtItsSecondRead) {
  ChunkCache cache(kCacheCapacity);
  EXPECT_FALSE(read_through_cache(cache, 1, 10, 20));
  EXPECT_EQ(cache.get_byte_count(), 0);
  EXPECT_FALSE(read_through_cache(cache, 1, 10, 20));
  EXPECT_TRUE(read_through_cache(cache, 1, 5000, 1));
}

TEST(ChunkCacheTest, RepeatedLargeStreamDoesNotEvictAHotChunk) {
  ChunkCache cache(kCacheCapacity);
  read_through_cache(cache, 0);
  read_through_cache(cache, 0);
  for (int pass = 0; pass < 3; ++pass) {
    for (uint64_t nonce = 1; nonce < 100; ++nonce) {
      for (const uint32_t quarter : {1, 0, 2, 3}) {
        read_through_cache(cache, nonce, quarter * kCachedChunkSize / 4, kCachedChunkSize / 4);
      }
    }
  }
  EXPECT_TRUE(read_through_cache(cache, 0));
  EXPECT_LT(cache.get_byte_count(), 2 * kCachedChunkSize);
}

TEST(ChunkCacheTest, EvictsTheLeastRecentChunkAtCapacity) {
  ChunkCache cache(kCacheCapacity);
  for (uint64_t nonce = 0; nonce < 30; ++nonce) {
    read_through_cache(cache, nonce);
    read_through_cache(cache, nonce);
    EXPECT_TRUE(read_through_cache(cache, 0));
    EXPECT_LE(cache.get_byte_count(), kCacheCapacity);
  }
  EXPECT_FALSE(read_through_cache(cache, 1));
}

TEST(ChunkCacheTest, LowerCapacityEvictsAtOnce) {
  ChunkCache cache(kCacheCapacity);
  for (const uint64_t nonce : {1, 1, 2, 2, 3, 3}) read_through_cache(cache, nonce);
  cache.set_capacity(kCachedChunkSize * 3 / 2);
  EXPECT_LT(cache.get_byte_count(), 2 * kCachedChunkSize);
  EXPECT_TRUE(read_through_cache(cache, 3));
}

}  // namespace
}  // namespace reelfs::chunk
