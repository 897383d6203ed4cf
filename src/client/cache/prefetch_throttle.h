#pragma once

#include <algorithm>

#include "base/time.h"

namespace reelfs::client {

// Admits prefetches only during a burst of cache misses, and only while enough of them are used.
// Each costs one credit. Its durations are in think time, which excludes the waits for the cluster.
// Otherwise a caller on a slow network, who gains most, would never have a burst.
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
  static constexpr Duration kMinimumFetchTimeout = 20ms;
  static constexpr Duration kMaximumFetchTimeout = 200ms;

  // Concurrent waits count once.
  void record_wait(TimePoint start_time, TimePoint now) {
    total_wait_ += now - std::max(start_time, wait_end_);
    wait_end_ = now;
    smoothed_wait_ += (std::min(now - start_time, kMaximumFetchTimeout) - smoothed_wait_) / 8;
  }

  [[nodiscard]] TimePoint get_think_time(TimePoint now) const { return now - total_wait_; }

  // How long a caller waits for a prefetch before it sends its own request. The prefetch can be
  // slower than that, as it is when the shard of a subdirectory is unavailable.
  [[nodiscard]] Duration get_fetch_timeout() const {
    return std::clamp(4 * smoothed_wait_, kMinimumFetchTimeout, kMaximumFetchTimeout);
  }

  void record_miss(TimePoint now) {
    const TimePoint think_time = get_think_time(now);
    if (think_time >= window_end_) {
      window_end_ = think_time + kBurstWindow;
      window_miss_count_ = 0;
    }
    if (++window_miss_count_ >= kBurstMissCount) {
      if (!is_in_burst(now)) ++burst_count_;
      burst_end_ = think_time + kBurstRetention;
    }
    if (++total_miss_count_ % kMissesPerCredit == 0) add_credits(1);
  }

  // Identifies the current burst. Returns 0 if there is none.
  [[nodiscard]] uint64_t get_burst_number(TimePoint now) const {
    return is_in_burst(now) ? burst_count_ : 0;
  }

  void extend_burst(TimePoint now) {
    if (is_in_burst(now)) burst_end_ = get_think_time(now) + kBurstRetention;
  }

  void record_used_prefetch(TimePoint now) {
    extend_burst(now);
    add_credits(kCreditsPerUsedPrefetch);
  }

  // A part of the credits is reserved for the directories below those that the session has used.
  [[nodiscard]] bool has_spare_credits() const { return credits_ > kMaximumCredits / 8; }

  bool try_admit_prefetch(TimePoint now) {
    if (!is_in_burst(now) || credits_ == 0) return false;
    --credits_;
    return true;
  }

 private:
  [[nodiscard]] bool is_in_burst(TimePoint now) const { return get_think_time(now) < burst_end_; }
  void add_credits(int count) { credits_ = std::min(credits_ + count, kMaximumCredits); }

  Duration total_wait_{};
  Duration smoothed_wait_{};
  TimePoint window_end_ = TimePoint::min();
  TimePoint wait_end_ = TimePoint::min();
  TimePoint burst_end_ = TimePoint::min();
  int window_miss_count_ = 0;
  uint64_t total_miss_count_ = 0;
  uint64_t burst_count_ = 0;
  int credits_ = kMaximumCredits;
};

}  // namespace reelfs::client
