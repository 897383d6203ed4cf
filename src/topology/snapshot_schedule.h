#pragma once

#include <string>

#include "topology/snapshots.h"

namespace reelfs {

// Returns the name of the snapshot for the interval that contains `time`.
[[nodiscard]] std::string make_scheduled_name(const SnapshotSchedule& schedule, WallTime time);
// True if `name` is one of the newest deleted snapshots of the schedule.
[[nodiscard]] bool is_name_retired(const SnapshotCatalog& catalog, const std::string& schedule_name,
                                   const std::string& name);

}  // namespace reelfs
