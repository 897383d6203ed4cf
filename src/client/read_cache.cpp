#include "client/read_cache.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

// Readers of a header or of one tile stay below this, and fetch only what they ask for.
constexpr uint64_t kSequentialThreshold = uint64_t{128} << 10;
constexpr uint64_t kReadAheadFactor = 4;

Bytes get_clamped_slice(const Bytes& data, uint64_t position, size_t length) {
  return position < data.size() ? data.get_slice(position, length) : Bytes();
}

}  // namespace

ReadCache::ReadCache(MemoryBudget& budget, FetchFunction fetch_range, ContentGeneration generation,
                     std::optional<Bytes> whole_content)
    : budget_(budget), fetch_range_(std::move(fetch_range)), generation_(generation) {
  if (whole_content) whole_content_ = Bytes::copy_from(whole_content->get_view());
}

Task<Result<ReadResponse>> ReadCache::read_range(uint64_t offset, size_t length,
                                                 ContentGeneration generation, uint64_t file_size) {
  if (std::exchange(generation_, generation) != generation) {
    whole_content_.reset();
    blocks_.clear();
    sequential_bytes_ = 0;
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
  for (uint64_t index = first_index; index <= first_index + ahead_count; ++index) {
    if (index * kBlockSize >= file_size || budget_.is_exhausted()) return;
    std::shared_ptr<Block>& block = blocks_[index];
    if (block) continue;
    block = std::make_shared<Block>(budget_);
    scope_.spawn_task(fetch_block(index, block));
  }
}

Task<> ReadCache::fetch_block(uint64_t index, std::shared_ptr<Block> block) {
  block->response = co_await fetch_range_(index * kBlockSize, kBlockSize);
  block->waiters.notify_all();
}

}  // namespace reelfs::client
