#include "topology/snapshot_schedule.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace reelfs {

std::string make_scheduled_name(const SnapshotSchedule& schedule, WallTime time) {
  const Duration offset = time.time_since_epoch();
  return fmt::format("{}-{:%Y-%m-%dT%H%MZ}", schedule.name,
                     fmt::gmtime(time_t{(offset - offset % schedule.interval) / 1s}));
}

bool is_interval_served(const SnapshotCatalog& catalog, const SnapshotSchedule& schedule,
                        WallTime time) {
  const std::string name = make_scheduled_name(schedule, time);
  const std::string next_name = make_scheduled_name(schedule, time + schedule.interval);
  // The names of one schedule are ordered like their times.
  const auto is_in_interval = [&](const SnapshotInfo& snapshot) {
    return snapshot.schedule_name == schedule.name && snapshot.name >= name &&
           snapshot.name < next_name;
  };
  return catalog.find_snapshot(name) != nullptr ||
         make_scheduled_name(schedule, catalog.recovery_time) == name ||
         std::ranges::any_of(catalog.snapshots, is_in_interval) ||
         std::ranges::any_of(catalog.retired_snapshots, is_in_interval);
}

}  // namespace reelfs
