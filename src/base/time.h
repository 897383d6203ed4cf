// Time types. Values come from the runtime, never from the system clocks directly.
#pragma once

#include <chrono>

namespace reelfs {

using Duration = std::chrono::nanoseconds;
// Monotonic time of one process. Not comparable between processes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Time since the Unix epoch. Safety never depends on it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

using std::chrono_literals::operator""us;   // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""ms;   // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""s;    // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""min;  // NOLINT(misc-unused-using-decls)

}  // namespace reelfs
