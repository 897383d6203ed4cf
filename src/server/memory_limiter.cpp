#include "server/memory_limiter.h"

#include <algorithm>

namespace reelfs::server {
namespace {

// The growth within this interval must fit between the purge threshold and the limit.
constexpr Duration kShortAdjustmentInterval = 20ms;
// Applies far below the limit.
constexpr Duration kLongAdjustmentInterval = 200ms;
// Applies while the limit cannot be met, when frequent purges would only cause page faults.
constexpr Duration kOverLimitAdjustmentInterval = 1s;

}  // namespace

MemoryLimiter::MemoryLimiter(size_t limit_bytes, ProcessMemory& memory, ResizableCache& block_cache,
                             ResizableCache& chunk_cache)
    : target_bytes_(limit_bytes / 16 * 13),
      purge_threshold_bytes_(limit_bytes / 32 * 29),
      minimum_budget_bytes_(limit_bytes / 8),
      budget_bytes_(minimum_budget_bytes_),
      memory_(memory),
      block_cache_(block_cache),
      chunk_cache_(chunk_cache) {
  memory_.purge_allocator();
  fit_budget(memory_.get_resident_bytes());
}

void MemoryLimiter::start_adjustments(EventLoop& loop) {
  loop.post_from_any_thread([this, &loop] { adjust_periodically(loop); });
}

Duration MemoryLimiter::adjust_caches() {
  const size_t resident_bytes = memory_.get_resident_bytes();
  if (resident_bytes <= purge_threshold_bytes_) {
    // Above the target, the excess may be unused pages, which an eviction would not reduce.
    if (resident_bytes < target_bytes_) fit_budget(resident_bytes);
    divide_budget();
    return resident_bytes < target_bytes_ / 2 ? kLongAdjustmentInterval : kShortAdjustmentInterval;
  }
  memory_.purge_allocator();
  fit_budget(memory_.get_resident_bytes());
  divide_budget();
  memory_.purge_allocator();
  const bool is_over_limit = budget_bytes_ == minimum_budget_bytes_ &&
                             memory_.get_resident_bytes() > purge_threshold_bytes_;
  return is_over_limit ? kOverLimitAdjustmentInterval : kShortAdjustmentInterval;
}

void MemoryLimiter::adjust_periodically(EventLoop& loop) {
  loop.start_timer(adjust_caches(), [this, &loop] { adjust_periodically(loop); });
}

void MemoryLimiter::fit_budget(size_t resident_bytes) {
  const size_t cached_bytes = block_cache_.get_byte_count() + chunk_cache_.get_byte_count();
  const size_t other_bytes = resident_bytes - std::min(cached_bytes, resident_bytes);
  budget_bytes_ =
      std::max(target_bytes_ - std::min(other_bytes, target_bytes_), minimum_budget_bytes_);
}

// Each cache may use half of the budget, and whatever the other one does not use.
void MemoryLimiter::divide_budget() {
  const auto get_capacity = [this](ResizableCache& other_cache) {
    return budget_bytes_ - std::min(other_cache.get_byte_count(), budget_bytes_ / 2);
  };
  block_cache_.set_capacity(get_capacity(chunk_cache_));
  chunk_cache_.set_capacity(get_capacity(block_cache_));
}

}  // namespace reelfs::server
