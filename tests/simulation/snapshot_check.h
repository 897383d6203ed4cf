#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "checker/recorder.h"
#include "client/session/session.h"
#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// An administrator who creates, reads and deletes snapshots during the faults. Its tasks run on the
// loop of `client`, whose process must own it.
class SnapshotCheck {
 public:
  // A description of the attributes and the content, by path.
  using Tree = std::map<std::string, std::string>;

  SnapshotCheck(SimulatedCluster& cluster, SimulatedClient client, checker::Recorder& recorder,
                Duration burst_period)
      : cluster_(cluster), client_(client), recorder_(recorder), burst_period_(burst_period) {}

  // Runs until request_stop. Fails if a snapshot is not a well-formed tree, or has changed. The
  // first read of each goes into the history.
  Task<Status> run_administrator();
  void request_stop() { is_stopping_ = true; }
  // Creates a last snapshot, reads each snapshot, and deletes it. Requires a healthy cluster.
  Task<Status> verify_and_delete_snapshots();

 private:
  Task<Status> create_snapshot(std::string name);
  Task<Status> verify_snapshot(SnapshotInfo snapshot);
  // While the shards remove a snapshot, each read returns its content or kStaleInode.
  Task<Status> delete_and_read_snapshot(SnapshotInfo snapshot);
  [[nodiscard]] std::vector<SnapshotInfo> list_snapshots() const {
    return connection_->get_map().snapshot_catalog.snapshots;
  }

  SimulatedCluster& cluster_;
  SimulatedClient client_;
  checker::Recorder& recorder_;
  Duration burst_period_;
  bool is_stopping_ = false;
  std::unique_ptr<admin::ClusterConnection> connection_;
  std::unique_ptr<client::Session> session_;
  // By name. The end is unknown if the request has failed.
  std::map<std::string, checker::Interval> creation_times_;
  // The result of the first read.
  std::map<SnapshotEpoch, Tree> expected_trees_;
  // Includes the deletions that failed, because they may still take effect.
  std::set<SnapshotEpoch> deleted_epochs_;
};

}  // namespace reelfs::simulation
