#pragma once

#include <string>

#include "topology/snapshots.h"

namespace reelfs {

// Returns the name of the snapshot for the interval that contains `time`.
[[nodiscard]] std::string make_scheduled_name(const SnapshotSchedule& schedule, WallTime time);
// True if the interval that contains `time` has or had a snapshot of the schedule, possibly from
// before a change of `schedule.interval`, or if another snapshot has the interval's name.
[[nodiscard]] bool is_interval_served(const SnapshotCatalog& catalog,
                                      const SnapshotSchedule& schedule, WallTime time);

}  // namespace reelfs
