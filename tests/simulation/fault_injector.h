#pragma once

#include <set>
#include <string>
#include <vector>

#include "checker/recorder.h"
#include "simulation/faults.h"

namespace reelfs::simulation {

// Injects random combinations of faults that the cluster must survive, and acts as the
// administrator who restarts nodes. Methods fail if a node exits or stays unhealthy without cause.
class FaultInjector {
 public:
  // Enables the faults in `fault_names`, or a random subset if that is empty. Faults are timed to
  // hit the bursts that workers issue at multiples of `burst_period`.
  FaultInjector(SimulatedCluster& cluster, checker::Recorder& recorder,
                std::vector<SimulatedHost*> client_hosts,
                const std::vector<std::string>& fault_names, Duration burst_period);

  // Injects up to three overlapping faults, waits, and heals them.
  Status run_fault_cycle();
  // Lets the calls that have been pending for `minimum_age` return or exceed their timeout, which a
  // further fault cycle would restart.
  Status wait_for_pending_calls(Duration minimum_age);
  // Injects one fault that must not block calls, keeps it for `duration`, and heals it.
  Status run_lasting_fault(Duration duration);
  // Also cancels the drains that faults have started, and waits for the scrub after a corruption.
  Status wait_until_healthy();
  // Adds a node, or drains one if enough remain. The next fault cycles overlap the moves.
  Status change_membership();
  // Requires a healthy cluster with five voters. Injects the worst failure that it survives without
  // an administrator, and returns the time within which it must serve again.
  Duration inject_double_failure();
  // Keeps `host` cut off through all fault cycles. nullptr ends that.
  void set_absent_client(SimulatedHost* host);
  [[nodiscard]] const FaultContext& get_context() const { return context_; }

 private:
  void update_voter_count(const admin::ClusterStatus& status);
  [[nodiscard]] bool has_spare_voters() const {
    return context_.voter_count > context_.cluster.get_replica_count();
  }
  [[nodiscard]] bool has_short_dead_node_timeout() const {
    return context_.cluster.get_node_options().controller.dead_node_timeout <= 1min;
  }
  [[nodiscard]] bool is_survivable(FaultImpact impact) const;
  [[nodiscard]] bool may_be_full() const;
  void inject_fault(const Fault& fault);
  // Records for how long the faults that are about to be healed may still affect calls.
  void record_recovery_periods();
  Status heal_faults();

  void heal_host(SimulatedHost& host);
  Status restart_dead_nodes();

  FaultContext context_;
  Simulator& simulator_;
  checker::Recorder& recorder_;
  Duration burst_period_;
  std::vector<const Fault*> faults_;
  // Of the faults since the cluster was last healthy.
  size_t fault_count_ = 0;
  std::set<FaultImpact> impacts_;
  double maximum_clock_drift_;
};

}  // namespace reelfs::simulation
