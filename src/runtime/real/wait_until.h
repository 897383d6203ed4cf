#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/time.h"

namespace reelfs {

// Blocks the thread while it polls `condition`. Returns false if it is still false after `timeout`.
[[nodiscard]] inline bool wait_until(absl::FunctionRef<bool()> condition, Duration timeout = 60s) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (Duration delay = 1ms; !condition(); delay = std::min<Duration>(2 * delay, 100ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(delay);
  }
  return true;
}

}  // namespace reelfs
