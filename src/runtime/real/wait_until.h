#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <thread>

#include "runtime/backoff.h"

namespace reelfs {

// Blocks the thread while it polls `condition`. Returns false if it is still false after `timeout`.
[[nodiscard]] inline bool wait_until(absl::FunctionRef<bool()> condition, Duration timeout = 60s) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (Backoff backoff(1ms, 100ms); !condition();) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(backoff.take_delay());
  }
  return true;
}

}  // namespace reelfs
