#pragma once

#include <functional>

#include "controller/commands/snapshot_requests.h"
#include "runtime/semaphore.h"
#include "topology/shard_router.h"

namespace reelfs::controller {

// Creates and deletes snapshots during one term of the controller.
class SnapshotCoordinator {
 public:
  using MapChange = std::function<Status(ClusterMap&)>;

  // `get_map` returns the newest committed map, and `run_command` commits the next one.
  // `find_outcome` is CommandLog::find_outcome.
  SnapshotCoordinator(ShardRouter& router, std::function<const ClusterMap&()> get_map,
                      std::function<Task<Status>(CommandId, MapChange, CommandStage)> run_command,
                      std::function<std::optional<Status>(CommandId)> find_outcome)
      : router_(router),
        get_map_(std::move(get_map)),
        run_command_(std::move(run_command)),
        find_outcome_(std::move(find_outcome)) {}

  Task<Status> create_snapshot(CreateSnapshotRequest request, std::string schedule_name = {});
  Task<Status> change_catalog(ChangeSnapshotsRequest request);
  // For the first map after a forced recovery.
  void record_recovery_time(ClusterMap& map) const;
  // Runs for the whole term.
  Task<> run_schedules();

 private:
  Task<Status> run_command(CommandId command, MapChange change,
                           CommandStage stage = CommandStage::kStarted) {
    return run_command_(command, std::move(change), stage);
  }
  Task<Status> repeat_attempts(CreateSnapshotRequest request, std::string schedule_name,
                               TimePoint deadline);
  Task<Status> attempt_snapshot(CommandId command, SnapshotInfo snapshot, Duration drain_timeout);
  Task<Status> enter_barrier(const SnapshotInfo& snapshot, Duration drain_timeout);
  // Returns the first failure.
  template <typename Request>
  Task<Status> call_shards(Request request, Duration timeout);
  [[nodiscard]] WallTime get_time() const { return router_.get_endpoint().get_clock().get_time(); }

  ShardRouter& router_;
  std::function<const ClusterMap&()> get_map_;
  std::function<Task<Status>(CommandId, MapChange, CommandStage)> run_command_;
  std::function<std::optional<Status>(CommandId)> find_outcome_;
  Semaphore creation_mutex_{1};
};

}  // namespace reelfs::controller
