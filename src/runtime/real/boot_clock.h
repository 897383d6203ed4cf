#pragma once

#include <ctime>

#include "base/time.h"

namespace reelfs {

// CLOCK_BOOTTIME advances during a suspend, so that leases expire on a resumed workstation.
inline TimePoint read_boot_clock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

}  // namespace reelfs
