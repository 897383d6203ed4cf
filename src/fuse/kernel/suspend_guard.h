// The kernel's timeouts stop during a suspend, while leases expire. So on a machine that can
// suspend, attribute timeouts need reelfs-suspend.service, which sleep.target requires. That unit
// runs prepare_suspend, and its runtime directory exists until the machine has resumed.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/time.h"

namespace reelfs::fuse {

enum class SuspendState : uint8_t {
  // The kernel has no sleep state, or sleep.target is masked.
  kImpossible,
  kGuarded,
  kUnguarded,
  kSuspending,
};

// `root` is the directory that contains etc, run and sys.
[[nodiscard]] SuspendState read_suspend_state(const std::filesystem::path& root);

// Returns when no mount of this machine has an attribute timeout.
Status prepare_suspend();

class SuspendGuard {
 public:
  // Logs a warning when the state becomes kUnguarded. Requires an event loop.
  [[nodiscard]] bool permits_attribute_timeouts();

 private:
  SuspendState state_ = SuspendState::kSuspending;
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace reelfs::fuse
