#pragma once

#include "base/resizable_cache.h"
#include "base/time.h"
#include "runtime/event_loop.h"
#include "runtime/process_memory.h"

namespace reelfs::server {

// Keeps the resident memory of the process below a limit. The block cache and the chunk cache get
// what all other consumers leave, so those need no accounting. See journal/design/memory-limit.md.
class MemoryLimiter {
 public:
  MemoryLimiter(size_t limit_bytes, ProcessMemory& memory, ResizableCache& block_cache,
                ResizableCache& chunk_cache);

  // Repeats adjust_caches on `loop`, whose callbacks may block.
  void start_adjustments(EventLoop& loop);
  // Returns the delay until the next call.
  Duration adjust_caches();

 private:
  void adjust_periodically(EventLoop& loop);
  void fit_budget(size_t resident_bytes);
  void divide_budget();

  // The caches grow until the process has this size.
  size_t target_bytes_;
  // Up to this size the allocator keeps unused pages, which saves page faults.
  size_t purge_threshold_bytes_;
  size_t minimum_budget_bytes_;
  // The capacity of both caches together.
  size_t budget_bytes_;
  ProcessMemory& memory_;
  ResizableCache& block_cache_;
  ResizableCache& chunk_cache_;
};

}  // namespace reelfs::server
