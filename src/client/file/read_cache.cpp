#include "client/file/read_cache.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// Readers of a header or of one tile stay below this, and fetch only what they ask for.
constexpr uint64_t kSequentialThreshold = uint64_t{128} << 10;
constexpr uint64_t kReadAheadFactor = 4;
// After this long without a read, a sequential reader's blocks may be evicted.
constexpr Duration kStreamIdleTimeout = 1s;

Bytes get_clamped_slice(const Bytes& data, uint64_t position, size_t length) {
  return position < data.size() ? data.get_slice(position, length) : Bytes();
}

}  // namespace

ReadCache::ReadCache(ReadCachePool& pool, FetchFunction fetch_range, ContentGeneration generation,
                     std::optional<Bytes> whole_content)
    : pool_(pool),
      fetch_range_(std::move(fetch_range)),
      generation_(generation),
      content_reservation_(pool.budget_) {
  if (whole_content) store_whole_content(*whole_content);
}

void ReadCache::store_whole_content(const Bytes& content) {
  if (!content.empty() && !pool_.try_free_memory()) return;
  whole_content_ = Bytes::copy_from(content.get_view());
  content_reservation_.set_size(whole_content_->size());
  move_to_list(&pool_.evictable_caches_);
}

Task<Result<ReadResponse>> ReadCache::read_range(uint64_t offset, size_t length,
                                                 ContentGeneration generation, uint64_t file_size) {
  if (std::exchange(generation_, generation) != generation) drop_data();
  if (std::exchange(is_whole_read_enabled_, false) && !whole_content_ && length < file_size &&
      file_size <= kMaximumWholeReadSize) {
    // After a failure, which may lie outside the requested range, only that range decides.
    const Result<ReadResponse> response = co_await fetch_range_(0, file_size);
    if (response && response->data.size() == response->file_size && generation_ == generation)
      store_whole_content(response->data);
  }
  if (whole_content_) {
    co_return ReadResponse{get_clamped_slice(*whole_content_, offset, length),
                           whole_content_->size()};
  }

  const uint64_t index = offset / kBlockSize;
  const bool continues_run = offset == next_offset_ || blocks_.contains(index);
  if (!continues_run) blocks_.clear();
  drop_consumed_blocks(index);
  sequential_bytes_ = continues_run ? sequential_bytes_ + length : 0;
  next_offset_ = offset + length;
  if (sequential_bytes_ > kSequentialThreshold) start_read_ahead(index, file_size);

  if (const auto position = blocks_.find(index); position != blocks_.end()) {
    const std::shared_ptr<Block> block = position->second;
    while (!block->response) co_await block->waiters.wait();
    if (const Result<ReadResponse>& response = *block->response) {
      co_return ReadResponse{get_clamped_slice(response->data, offset % kBlockSize, length),
                             response->file_size};
    }
    // The failure may lie outside the requested range, so only that range decides.
    record_coverage("client.read_ahead_failed");
  }
  co_return co_await fetch_range_(offset, static_cast<uint32_t>(length));
}

void ReadCache::move_to_list(List* list) {
  if (list_ != nullptr) list_->erase(list_->iterator_to(*this));
  list_ = list;
  if (list_ != nullptr) list_->push_back(*this);
}

void ReadCache::drop_data() {
  whole_content_.reset();
  content_reservation_.set_size(0);
  blocks_.clear();
  sequential_bytes_ = 0;
  move_to_list(nullptr);
}

// A concurrent read that waits for an earlier block may continue into the next one, and would end
// the run if that were gone.
void ReadCache::drop_consumed_blocks(uint64_t end_index) {
  while (!blocks_.empty() && blocks_.begin()->first < end_index &&
         blocks_.begin()->second.use_count() == 1) {
    blocks_.erase(blocks_.begin());
  }
}

void ReadCache::start_read_ahead(uint64_t first_index, uint64_t file_size) {
  const uint64_t ahead_count =
      std::min(sequential_bytes_ * kReadAheadFactor / kBlockSize + 1, kMaximumReadAheadBlocks);
  const uint64_t end_index =
      first_index + std::min(ahead_count + 1, pool_.assign_block_share(*this));
  for (uint64_t index = first_index; index < end_index && index * kBlockSize < file_size; ++index) {
    if (blocks_.contains(index)) continue;
    if (!pool_.try_free_memory()) return;
    const auto block = std::make_shared<Block>(pool_.budget_);
    blocks_.emplace(index, block);
    scope_.spawn_task(fetch_block(index, block));
  }
}

Task<> ReadCache::fetch_block(uint64_t index, std::shared_ptr<Block> block) {
  block->response = co_await fetch_range_(index * kBlockSize, kBlockSize);
  block->waiters.notify_all();
}

size_t ReadCachePool::assign_block_share(ReadCache& cache) {
  demote_idle_caches();
  cache.last_read_ahead_time_ = get_loop().get_time();
  cache.move_to_list(&streaming_caches_);
  return std::max<size_t>(block_limit_ / streaming_caches_.size(), 1);
}

bool ReadCachePool::try_free_memory() {
  if (budget_.is_exhausted()) demote_idle_caches();
  while (budget_.is_exhausted() && !evictable_caches_.empty())
    evictable_caches_.front().drop_data();
  return !budget_.is_exhausted();
}

void ReadCachePool::demote_idle_caches() {
  const TimePoint now = get_loop().get_time();
  while (!streaming_caches_.empty() &&
         now - streaming_caches_.front().last_read_ahead_time_ >= kStreamIdleTimeout) {
    streaming_caches_.front().move_to_list(&evictable_caches_);
  }
}

}  // namespace reelfs::client
