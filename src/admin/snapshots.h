#pragma once

#include <string>
#include <vector>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Each returns when every node that answers knows the result.
Task<Status> create_snapshot(ClusterConnection& connection, std::string name);
Task<Status> delete_snapshot(ClusterConnection& connection, std::string name);
Task<Status> set_snapshot_schedule(ClusterConnection& connection, SnapshotSchedule schedule);
Task<Status> remove_snapshot_schedule(ClusterConnection& connection, std::string name);

// Returns the names of the snapshots that the schedules should have created by `now`, but have not.
[[nodiscard]] std::vector<std::string> list_overdue_snapshots(const SnapshotCatalog& catalog,
                                                              WallTime now);

}  // namespace reelfs::admin
