#pragma once

#include <algorithm>

#include "base/time.h"

namespace reelfs {

// A timeout that doubles when it expires, and shrinks when a call is fast. A call that has timed
// out is still executed, so with a fixed timeout its retries could keep a backlog from ever
// draining.
class AdaptiveTimeout {
 public:
  [[nodiscard]] Duration get_value(Duration minimum) const {
    return std::clamp(value_, minimum, kMaximumFactor * minimum);
  }
  void record_expiry(Duration expired_timeout) { value_ = std::max(value_, 2 * expired_timeout); }
  void record_success(Duration latency) { value_ = std::min(value_, kLatencyFactor * latency); }

 private:
  static constexpr int kMaximumFactor = 32;
  static constexpr int kLatencyFactor = 4;

  Duration value_{};
};

}  // namespace reelfs
