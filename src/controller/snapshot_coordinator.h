#pragma once

#include <functional>

#include "controller/snapshot_requests.h"
#include "runtime/semaphore.h"
#include "topology/shard_router.h"

namespace reelfs::controller {

// Creates and deletes snapshots during one term of the controller.
class SnapshotCoordinator {
 public:
  using MapChange = std::function<Status(ClusterMap&)>;

  // `get_map` returns the newest committed map, and `change_map` commits the next one.
  SnapshotCoordinator(ShardRouter& router, std::function<const ClusterMap&()> get_map,
                      std::function<Task<Status>(MapChange)> change_map)
      : router_(router), get_map_(std::move(get_map)), change_map_(std::move(change_map)) {}

  Task<Status> create_snapshot(CreateSnapshotRequest request, std::string schedule_name = {});
  Task<Status> change_catalog(ChangeSnapshotsRequest request);
  // Runs for the whole term.
  Task<> run_schedules();

 private:
  Task<Status> attempt_snapshot(SnapshotInfo snapshot);
  // Returns the first failure.
  template <typename Request>
  Task<Status> call_shards(Request request, Duration timeout);
  [[nodiscard]] WallTime get_time() const { return router_.get_endpoint().get_clock().get_time(); }

  ShardRouter& router_;
  std::function<const ClusterMap&()> get_map_;
  std::function<Task<Status>(MapChange)> change_map_;
  Semaphore creation_mutex_{1};
};

}  // namespace reelfs::controller
