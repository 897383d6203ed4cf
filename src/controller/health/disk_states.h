// The controller's decisions about the data disks in the map.
#pragma once

#include <map>

#include "controller/placement/observation.h"

namespace reelfs::controller {

struct DiskFailure {
  TimePoint start_time;
  TimePoint last_report_time;
};

// Updates `failure_times`, which has the time since which each data disk of a node has been
// unavailable, stalled or failing, and its metadata disk stalled. Only short slow periods may
// intervene.
void record_disk_failures(const NodeStatus& status, TimePoint now,
                          std::map<DiskId, DiskFailure>& failure_times);

// Registers the data disks that nodes report, marks those dead that are replaced or have failed for
// `dead_disk_timeout`, and those active that work again.
void update_disk_states(ClusterMap& map, const Observation& observation,
                        Duration dead_disk_timeout);

Status check_data_disk_exists(const ClusterMap& map, StorageTarget target);
// Applies an administrator's SetDiskStateRequest.
Status set_disk_state(ClusterMap& map, const Observation& observation, StorageTarget target,
                      NodeState state, bool accepts_data_loss = false);

}  // namespace reelfs::controller
