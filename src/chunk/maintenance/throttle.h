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
  // While `should_yield` returns true, process_chunks leaves most of the time to other requests.
  // Its rate is then also divided by `yielding_rate_divisor`.
  explicit Throttle(uint64_t units_per_second, std::function<bool()> should_yield = {},
                    uint64_t yielding_rate_divisor = 1)
      : units_per_second_(units_per_second),
        yielding_rate_divisor_(yielding_rate_divisor),
        should_yield_(std::move(should_yield)) {}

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
      const bool yields = should_yield_ && should_yield_();
      const uint64_t byte_limit = yields ? kYieldingConcurrentBytes : kConcurrentBytes;
      for (; !chunks.empty() && byte_count < byte_limit; chunks = chunks.subspan(1)) {
        byte_count += std::max(chunks.front().size, kMinimumChargedBytes);
        tasks.push_back(process_chunk(chunks.front()));
      }
      co_await consume_units(byte_count * (yields ? yielding_rate_divisor_ : 1));
      const TimePoint start_time = get_loop().get_time();
      const std::vector<Status> statuses = co_await wait_for_all(std::move(tasks));
      if (yields) {
        const TimePoint now = get_loop().get_time();
        const Duration pause = std::min(kPauseFactor * (now - start_time), kMaximumPause);
        next_start_time_ = std::max(next_start_time_, now + pause);
      }
      for (const Status& status : statuses) CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

 private:
  static constexpr uint64_t kConcurrentBytes = 4U << 20;
  // A request waits for at most one batch, so the batch's size determines the tail latency. The
  // pause is a multiple of the batch's duration, so it follows the speed and the load of the disks
  // and the network. See journal/design/chunk-repair.md.
  static constexpr uint64_t kYieldingConcurrentBytes = 512U << 10;
  static constexpr int kPauseFactor = 2;
  static constexpr Duration kMaximumPause = 200ms;
  // A tiny chunk still costs a disk access and an index update.
  static constexpr uint32_t kMinimumChargedBytes = 32U << 10;

  const uint64_t units_per_second_;
  const uint64_t yielding_rate_divisor_;
  std::function<bool()> should_yield_;
  TimePoint next_start_time_ = TimePoint::min();
};

}  // namespace reelfs::chunk
