#pragma once

#include <algorithm>
#include <utility>

#include "runtime/event_loop.h"

namespace reelfs {

// Returns a delay between `delay` and 1.5 times `delay`, so that processes do not synchronize.
inline Duration add_jitter(Duration delay) {
  return delay + Duration(get_loop().generate_random() % (delay.count() / 2 + 1));
}

// The delays of exponential backoff.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration maximum_delay)
      : initial_delay_(initial_delay), maximum_delay_(maximum_delay), delay_(initial_delay) {}

  // Returns the next delay, and doubles it up to `maximum_delay`.
  Duration take_delay() { return std::exchange(delay_, std::min(2 * delay_, maximum_delay_)); }
  // Returns between half and all of take_delay().
  Duration take_jittered_delay() {
    const Duration delay = take_delay();
    return 2 * delay - add_jitter(delay);
  }
  void reset_delay() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_;
  Duration maximum_delay_;
  Duration delay_;
};

}  // namespace reelfs
