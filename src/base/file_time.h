// The times that users can assign to files.
#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.h"

namespace reelfs {

// Nanoseconds since the Unix epoch, over the whole range of timespec. Within the range of WallTime,
// which is the years 1678 to 2262, the two have the same encoding.
using FileTime = std::chrono::time_point<std::chrono::system_clock,
                                         std::chrono::duration<__int128_t, std::nano>>;

constexpr WallTime clamp_to_wall_time(FileTime time) {
  // The margin lets release 0.2.0 round to seconds without an overflow.
  return std::chrono::time_point_cast<Duration>(
      std::clamp<FileTime>(time, WallTime::min() + 1s, WallTime::max()));
}

constexpr FileTime convert_to_file_time(timespec time) {
  return FileTime(std::chrono::seconds(time.tv_sec)) + Duration(time.tv_nsec);
}

constexpr timespec convert_to_timespec(FileTime time) {
  constexpr int64_t kNanosecondsPerSecond = std::nano::den;
  __int128_t seconds = time.time_since_epoch().count() / kNanosecondsPerSecond;
  __int128_t remainder = time.time_since_epoch().count() - (seconds * kNanosecondsPerSecond);
  if (remainder < 0) {
    --seconds;
    remainder += kNanosecondsPerSecond;
  }
  return {.tv_sec = static_cast<time_t>(seconds), .tv_nsec = static_cast<int64_t>(remainder)};
}

}  // namespace reelfs
