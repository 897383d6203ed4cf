#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "client/cache/memory_budget.h"

namespace reelfs::client {

// Limits the buffered data of a client that is on no node yet to what it uploads in kTargetDelay,
// because the release of a lock waits for that data. No I/O. See
// journal/design/lock-covers-other-files.md.
class UploadWindow {
 public:
  static constexpr Duration kTargetDelay = 250ms;
  static constexpr size_t kInitialLimitBytes = size_t{16} << 20;

  // The start of one measurement.
  struct Sample {
    TimePoint start_time;
    uint64_t stored_bytes = 0;
  };

  [[nodiscard]] Sample begin_sample(TimePoint now) const { return {now, stored_bytes_}; }
  void record_stored_bytes(size_t byte_count) { stored_bytes_ += byte_count; }
  // For a whole piece, which has been queued since the start of `sample` and is now stored.
  void finish_sample(Sample sample, TimePoint now) {
    const Duration delay = std::max<Duration>(now - sample.start_time, 1us);
    shortest_delay_ = std::min(shortest_delay_, delay);
    // A distant or slow server needs a longer pipeline, or the measured rate would keep falling.
    const std::chrono::duration<double> target_delay = std::max(kTargetDelay, 2 * shortest_delay_);
    limit_bytes_ = static_cast<size_t>(static_cast<double>(stored_bytes_ - sample.stored_bytes) *
                                       (target_delay / delay));
  }

  // One piece is sent while the gateway stores the previous one.
  [[nodiscard]] bool is_full(size_t piece_size) const {
    return unstored_bytes_.get_used_bytes() > std::max(limit_bytes_, 2 * piece_size);
  }
  [[nodiscard]] MemoryBudget& get_unstored_bytes() { return unstored_bytes_; }

 private:
  MemoryBudget unstored_bytes_{SIZE_MAX};
  uint64_t stored_bytes_ = 0;
  Duration shortest_delay_ = Duration::max();
  size_t limit_bytes_ = kInitialLimitBytes;
};

}  // namespace reelfs::client
