// What the shards and the controller exchange so that the trash yields its space to writes. From
// feature version 5. See journal/design/trash.md.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace reelfs {

struct TrashSize {
  // Both include an estimate of the size of the metadata.
  uint64_t file_bytes = 0;
  uint64_t directory_bytes = 0;
  // The shard may have expired files that it has not reclaimed yet.
  bool is_reclaiming = false;
};

struct TrashPressure {
  static constexpr uint32_t kMaximumLevel = 16;

  // Each shard expires level / kMaximumLevel of the bytes of its files early, the oldest first.
  uint32_t level = 0;
  // True once no shard reports a file, whose path could need the row of a directory.
  bool expires_directories = false;
  // What the trash holds or has recently released. Unless it is 0, writes wait instead of failing.
  uint64_t returning_bytes = 0;

  // The controller's timers. Its successor continues them, because full disks cause many elections.
  Duration shortage_duration{};
  // For how much longer a shortage needs no confirmation, and returning_bytes stays.
  Duration remaining_recurrence_time{};
  Duration remaining_reclamation_time{};

  friend bool operator==(const TrashPressure&, const TrashPressure&) = default;
};

}  // namespace reelfs
