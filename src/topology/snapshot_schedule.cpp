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
  const auto schedule =
      std::ranges::find(catalog.schedules, schedule_name, &SnapshotSchedule::name);
  return schedule != catalog.schedules.end() &&
         std::ranges::any_of(schedule->retired_names,
                             [&](const auto& entry) { return entry.second == name; });
}

}  // namespace reelfs
