#pragma once

#include "client/session/session.h"
#include "simulation/simulated_cluster.h"

namespace reelfs::simulation {

// An administrator who removes a directory with a file during the faults, and restores both. The
// file must return intact, unless its retention has passed or a shortage of space has shortened it.
class TrashCheck {
 public:
  static constexpr Duration kRetention = 8s;

  TrashCheck(SimulatedCluster& cluster, SimulatedClient client)
      : cluster_(cluster), client_(client) {}

  // Runs until request_stop, or until its session expires.
  Task<Status> run_administrator();
  void request_stop() { is_stopping_ = true; }

 private:
  Task<Status> remove_and_restore(std::string name);
  Task<Status> restore_path(std::string path);

  SimulatedCluster& cluster_;
  SimulatedClient client_;
  bool is_stopping_ = false;
  std::unique_ptr<admin::ClusterConnection> connection_;
  std::unique_ptr<client::Session> session_;
};

Status set_trash_retention(SimulatedCluster& cluster, Duration retention);

}  // namespace reelfs::simulation
