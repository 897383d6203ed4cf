#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace reelfs::raft {

// Limits what a node's lagging replicas receive, as snapshots or as committed entries. No
// WriteLimit covers those bytes. The rate is proportional to the disk's usable space, so the
// controller can lower that limit and move replicas before the space is gone. Thread-safe.
class CatchUpLimiter {
 public:
  // The unused rate of this time is saved, so that a large disk delays nothing.
  static constexpr Duration kBurst = 250ms;

  // Returns the time from which the rate covers all recorded bytes.
  [[nodiscard]] TimePoint get_resume_time() const { return resume_time_; }

  void record_bytes(uint64_t byte_count, uint64_t usable_bytes, TimePoint now) {
    const uint64_t rate = std::max(usable_bytes / kSpaceHorizonSeconds, kMinimumBytesPerSecond);
    const Duration duration = std::chrono::microseconds(byte_count * std::micro::den / rate);
    TimePoint time = resume_time_;
    while (!resume_time_.compare_exchange_weak(time, std::max(time, now - kBurst) + duration)) {
    }
  }

 private:
  // The rate would use all of the space in this time.
  static constexpr uint64_t kSpaceHorizonSeconds = 16;
  // A full disk must still receive deletions.
  static constexpr uint64_t kMinimumBytesPerSecond = uint64_t{256} << 10;

  std::atomic<TimePoint> resume_time_ = TimePoint::min();
};

}  // namespace reelfs::raft
