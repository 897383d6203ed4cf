#pragma once

#include <algorithm>

#include "base/time.h"

namespace reelfs::client {

// Admits prefetches only during a burst of cache misses, and only while enough of them are used.
// Each costs one credit.
class PrefetchThrottle {
 public:
  // A burst is this many misses within kBurstWindow.
  static constexpr int kBurstMissCount = 16;
  static constexpr Duration kBurstWindow = 100ms;
  // A burst lasts for this long after its last miss or used prefetch.
  static constexpr Duration kBurstRetention = 1s;
  // A launch reaches most directories long after their prefetch, so this covers all of them.
  static constexpr int kMaximumCredits = 256;
  static constexpr int kCreditsPerUsedPrefetch = 2;
  // Lets a session without credits resume when its access pattern changes.
  static constexpr int kMissesPerCredit = 32;

  // The wait for a miss does not count towards the window. Otherwise a caller whose requests take
  // over 6 ms, and who gains most, would never have a burst.
  void record_wait(TimePoint start_time, TimePoint now) {
    if (start_time < window_end_) window_end_ += now - std::max(start_time, wait_end_);
    wait_end_ = now;
  }

  void record_miss(TimePoint now) {
    if (now >= window_end_) {
      window_end_ = now + kBurstWindow;
      window_miss_count_ = 0;
    }
    if (++window_miss_count_ >= kBurstMissCount) {
      if (now >= burst_end_) ++burst_count_;
      burst_end_ = now + kBurstRetention;
    }
    if (++total_miss_count_ % kMissesPerCredit == 0) add_credits(1);
  }

  // Identifies the current burst. Returns 0 if there is none.
  [[nodiscard]] uint64_t get_burst_number(TimePoint now) const {
    return now < burst_end_ ? burst_count_ : 0;
  }

  void extend_burst(TimePoint now) {
    if (now < burst_end_) burst_end_ = now + kBurstRetention;
  }

  void record_used_prefetch(TimePoint now) {
    extend_burst(now);
    add_credits(kCreditsPerUsedPrefetch);
  }

  // A part of the credits is reserved for the directories below those that the session has used.
  [[nodiscard]] bool has_spare_credits() const { return credits_ > kMaximumCredits / 8; }

  bool try_admit_prefetch(TimePoint now) {
    if (now >= burst_end_ || credits_ == 0) return false;
    --credits_;
    return true;
  }

 private:
  void add_credits(int count) { credits_ = std::min(credits_ + count, kMaximumCredits); }

  TimePoint window_end_ = TimePoint::min();
  TimePoint wait_end_ = TimePoint::min();
  TimePoint burst_end_ = TimePoint::min();
  int window_miss_count_ = 0;
  uint64_t total_miss_count_ = 0;
  uint64_t burst_count_ = 0;
  int credits_ = kMaximumCredits;
};

}  // namespace reelfs::client
