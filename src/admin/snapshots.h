#pragma once

#include <string>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Each returns when every node that answers knows the result.
Task<Status> create_snapshot(ClusterConnection& connection, std::string name);
Task<Status> delete_snapshot(ClusterConnection& connection, std::string name);
Task<Status> set_snapshot_schedule(ClusterConnection& connection, SnapshotSchedule schedule);
Task<Status> remove_snapshot_schedule(ClusterConnection& connection, std::string name);

}  // namespace reelfs::admin
