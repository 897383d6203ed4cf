#include "chunk/chunk_cache.h"

namespace reelfs::chunk {
namespace {

// The memory of an entry's list and map nodes.
constexpr size_t kCacheEntryOverhead = 256;
// Bounds the memory of the history to a sixteenth of the capacity.
constexpr size_t kMinimumHistoryCharge = 16 * kCacheEntryOverhead;
// Smaller content may be a slice of a much larger buffer, which the cache must not keep allocated.
constexpr size_t kMinimumSharedSize = size_t{256} << 10;

}  // namespace

ChunkCache::Entry* ChunkCache::LruList::find_entry(const ChunkReference& chunk) {
  const auto position = positions_.find(chunk);
  if (position == positions_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, position->second);
  return &entries_.front();
}

void ChunkCache::LruList::insert_entry(Entry entry, size_t capacity_bytes) {
  if (entry.charge > capacity_bytes || positions_.contains(entry.chunk)) return;
  byte_count_ += entry.charge;
  entries_.push_front(std::move(entry));
  positions_.emplace(entries_.front().chunk, entries_.begin());
  evict_entries(capacity_bytes);
}

void ChunkCache::LruList::evict_entries(size_t capacity_bytes) {
  while (byte_count_ > capacity_bytes) {
    byte_count_ -= entries_.back().charge;
    positions_.erase(entries_.back().chunk);
    entries_.pop_back();
  }
}

ChunkCache::Lookup ChunkCache::look_up_chunk(const ChunkReference& chunk, uint32_t offset,
                                             uint32_t length) {
  const std::lock_guard lock(mutex_);
  if (const Entry* entry = cached_.find_entry(chunk)) return {.content = entry->content};

  const uint32_t end = offset + length;
  Entry* entry = history_.find_entry(chunk);
  if (entry == nullptr) {
    history_.insert_entry({.chunk = chunk,
                           .charge = std::max<size_t>(chunk.size, kMinimumHistoryCharge),
                           .last_read_begin = offset,
                           .last_read_end = end,
                           .read_byte_count = length},
                          capacity_bytes_);
    return {};
  }
  const bool overlaps_last_read = offset < entry->last_read_end && entry->last_read_begin < end;
  entry->last_read_begin = offset;
  entry->last_read_end = end;
  entry->read_byte_count += length;
  return {.should_insert = overlaps_last_read || entry->read_byte_count > chunk.size};
}

void ChunkCache::insert_chunk(const ChunkReference& chunk, const Bytes& content) {
  Entry entry{.chunk = chunk,
              .charge = content.size() + kCacheEntryOverhead,
              .content = content.size() >= kMinimumSharedSize
                             ? content
                             : Bytes::copy_from(content.get_view())};
  const std::lock_guard lock(mutex_);
  cached_.insert_entry(std::move(entry), capacity_bytes_);
}

size_t ChunkCache::get_byte_count() {
  const std::lock_guard lock(mutex_);
  return cached_.get_byte_count();
}

void ChunkCache::set_capacity(size_t capacity_bytes) {
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
  cached_.evict_entries(capacity_bytes);
}

}  // namespace reelfs::chunk
