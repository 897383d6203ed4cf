#include "topology/snapshot_schedule.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace reelfs {

std::string make_scheduled_name(const SnapshotSchedule& schedule, WallTime time) {
  const Duration offset = time.time_since_epoch();
  return fmt::format("{}-{:%Y-%m-%dT%H%MZ}", schedule.name,
                     fmt::gmtime(time_t{(offset - offset % schedule.interval) / 1s}));
}

bool is_name_retired(const SnapshotCatalog& catalog, const std::string& schedule_name,
                     const std::string& name) {
  return std::ranges::any_of(catalog.retired_snapshots, [&](const SnapshotInfo& retired) {
    return retired.schedule_name == schedule_name && retired.name == name;
  });
}

}  // namespace reelfs
