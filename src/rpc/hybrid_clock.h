#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace reelfs::rpc {

// A strictly increasing clock that is at least the wall clock and every observed time.
class HybridClock {
 public:
  explicit HybridClock(const EventLoop& loop) : loop_(loop) {}

  WallTime get_time() {
    latest_time_ = std::max(latest_time_ + Duration(1), loop_.get_wall_time());
    return latest_time_;
  }
  void observe_time(WallTime time) {
    if (time < kMaximumTime) latest_time_ = std::max(latest_time_, time);
  }

 private:
  // Later times are ignored, so that increments cannot overflow.
  static constexpr WallTime kMaximumTime{Duration::max() / 2};

  const EventLoop& loop_;
  WallTime latest_time_;
};

}  // namespace reelfs::rpc
