#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "base/result.h"
#include "chunk/chunk_reference.h"
#include "runtime/wait_for_all.h"

namespace reelfs::chunk {

// Limits the average rate of background work. Idle time earns no credit.
class Throttle {
 public:
  explicit Throttle(uint64_t units_per_second) : units_per_second_(units_per_second) {}

  // Waits until the earlier units are paid for.
  Task<> consume_units(uint64_t unit_count) {
    const TimePoint now = get_loop().get_time();
    const TimePoint start_time = std::max(now, next_start_time_);
    next_start_time_ = start_time + Duration(1s) * unit_count / units_per_second_;
    if (start_time > now) co_await sleep_for(start_time - now);
  }

  // Runs `process_chunk` for all chunks, a few at a time so that their writes share a batch, with
  // bytes as the units. Returns the first error, after the chunks that had been started.
  Task<Status> process_chunks(std::span<const ChunkReference> chunks,
                              std::function<Task<Status>(ChunkReference)> process_chunk) {
    while (!chunks.empty()) {
      std::vector<Task<Status>> tasks;
      uint64_t byte_count = 0;
      for (; !chunks.empty() && byte_count < kConcurrentBytes; chunks = chunks.subspan(1)) {
        byte_count += std::max(chunks.front().size, kMinimumChargedBytes);
        tasks.push_back(process_chunk(chunks.front()));
      }
      co_await consume_units(byte_count);
      const std::vector<Status> statuses = co_await wait_for_all(std::move(tasks));
      for (const Status& status : statuses) CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

 private:
  static constexpr uint64_t kConcurrentBytes = 4U << 20;
  // A tiny chunk still costs a disk access and an index update.
  static constexpr uint32_t kMinimumChargedBytes = 32U << 10;

  const uint64_t units_per_second_;
  TimePoint next_start_time_ = TimePoint::min();
};

}  // namespace reelfs::chunk
