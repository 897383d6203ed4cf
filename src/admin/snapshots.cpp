#include "admin/snapshots.h"

#include <algorithm>

#include "admin/map_change.h"
#include "controller/commands/snapshot_requests.h"
#include "topology/snapshot_schedule.h"

namespace reelfs::admin {
namespace {

// Longer than the controller tries.
constexpr Duration kSnapshotRequestTimeout = 30s;

}  // namespace

Task<Status> create_snapshot(ClusterConnection& connection, std::string name) {
  CO_RETURN_IF_ERROR(co_await connection.refresh_map());
  const controller::CreateSnapshotRequest request{std::move(name),
                                                  connection.get_map().snapshot_catalog.last_epoch};
  CO_ASSIGN_OR_RETURN(const MapVersion version,
                      co_await send_command(connection, request, kSnapshotRequestTimeout));
  // A node confirms its map before it reports a missing snapshot, so no lease has to end.
  CO_RETURN_IF_ERROR(co_await wait_for_map_majorities(connection, version));
  co_return Status();
}

Task<Status> delete_snapshot(ClusterConnection& connection, std::string name) {
  if (connection.get_map().snapshot_catalog.find_snapshot(name) == nullptr)
    co_return make_error(ErrorCode::kNotFound, "no snapshot has that name");
  co_return co_await enforce_map_change(
      connection, controller::ChangeSnapshotsRequest{.deleted_snapshot = std::move(name)});
}

Task<Status> set_snapshot_schedule(ClusterConnection& connection, SnapshotSchedule schedule) {
  return change_cluster_map(
      connection, controller::ChangeSnapshotsRequest{.added_schedule = std::move(schedule)});
}

Task<Status> remove_snapshot_schedule(ClusterConnection& connection, std::string name) {
  if (std::ranges::count(connection.get_map().snapshot_catalog.schedules, name,
                         &SnapshotSchedule::name) == 0)
    co_return make_error(ErrorCode::kNotFound, "no schedule has that name");
  co_return co_await change_cluster_map(
      connection, controller::ChangeSnapshotsRequest{.removed_schedule = std::move(name)});
}

std::vector<std::string> list_overdue_snapshots(const SnapshotCatalog& catalog, WallTime now) {
  std::vector<std::string> names;
  for (const SnapshotSchedule& schedule : catalog.schedules) {
    if (!is_interval_served(catalog, schedule, now) &&
        !is_interval_served(catalog, schedule, now - kSnapshotRequestTimeout))
      names.push_back(make_scheduled_name(schedule, now));
  }
  return names;
}

}  // namespace reelfs::admin
