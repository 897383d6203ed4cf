#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/resizable_cache.h"
#include "chunk/chunk_reference.h"

namespace reelfs::chunk {

// The whole chunks that a node reads repeatedly. Thread-safe.
//
// A chunk is admitted when some of its bytes are read a second time while the first read is still
// in the history. The history covers as many bytes as the cache, so a stream that is read once, or
// that is larger than the cache, evicts nothing.
class ChunkCache final : public ResizableCache {
 public:
  struct Lookup {
    std::optional<Bytes> content;
    // After a miss: the caller should read the whole chunk and call insert_chunk.
    bool should_insert = false;
  };

  explicit ChunkCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Records a read of `length` bytes at `offset`.
  Lookup look_up_chunk(const ChunkReference& chunk, uint32_t offset, uint32_t length);
  void insert_chunk(const ChunkReference& chunk, const Bytes& content);
  [[nodiscard]] size_t get_byte_count() override;
  void set_capacity(size_t capacity_bytes) override;

 private:
  struct Entry {
    ChunkReference chunk;
    size_t charge = 0;
    // Set in the cache.
    Bytes content;
    // Set in the history.
    uint32_t last_read_begin = 0;
    uint32_t last_read_end = 0;
    uint64_t read_byte_count = 0;
  };

  class LruList {
   public:
    // Returns nullptr, or the entry after making it the most recent.
    Entry* find_entry(const ChunkReference& chunk);
    void insert_entry(Entry entry, size_t capacity_bytes);
    void evict_entries(size_t capacity_bytes);
    [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

   private:
    std::list<Entry> entries_;
    std::map<ChunkReference, std::list<Entry>::iterator> positions_;
    size_t byte_count_ = 0;
  };

  size_t capacity_bytes_;
  std::mutex mutex_;
  LruList cached_;
  LruList history_;
};

}  // namespace reelfs::chunk
