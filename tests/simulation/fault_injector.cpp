#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/maintenance.h"
#include "controller/voter_count.h"
#include "simulation/data_disk_faults.h"

namespace reelfs::simulation {

FaultInjector::FaultInjector(SimulatedCluster& cluster, std::vector<SimulatedHost*> client_hosts,
                             const std::vector<std::string>& fault_names, Duration burst_period)
    : context_{cluster, std::move(client_hosts),
               std::vector<NodeFaultState>(cluster.get_node_count())},
      simulator_(cluster.get_simulator()),
      burst_period_(burst_period),
      maximum_clock_drift_(context_.get_random().choose_value({0.001, 0.04})) {
  const double probability = context_.get_random().choose_value({0.1, 0.3, 1.0});
  for (const Fault& fault : get_faults()) {
    if (fault_names.empty() ? context_.get_random().generate_bool(probability)
                            : std::ranges::count(fault_names, fault.name) > 0) {
      faults_.push_back(&fault);
    }
  }
  update_voter_count();
}

void FaultInjector::update_voter_count() {
  const admin::ClusterStatus status = context_.cluster.collect_status().value();
  context_.voter_count = controller::choose_voter_count(*status.map);
  for (const admin::ShardHealth& shard : status.shards) {
    context_.voter_count = std::min(context_.voter_count, shard.voters.size());
  }
}

Status FaultInjector::run_fault_cycle() {
  constexpr Duration kBurstDuration = 5ms;
  Random& random = context_.get_random();
  // Restoring the backup of a corrupt or an empty disk would be a disk loss.
  for (NodeId node; node.value < context_.nodes.size(); node = node.get_next()) {
    NodeFaultState& state = context_.nodes[node.value];
    if (impacts_.contains(FaultImpact::kDiskLoss) || state.may_be_corrupt ||
        (state.backup && random.generate_bool()))
      continue;
    state.backup = context_.cluster.get_host(node).get_data_disk().copy_image();
  }
  const size_t fault_count = faults_.empty() ? 0 : random.generate_between(1, 3);
  for (size_t index = 0; index < fault_count; ++index) {
    const Fault& fault = *random.choose_element(faults_);
    if (!is_survivable(fault.impact)) {
      if (index > 0) continue;
      RETURN_IF_ERROR(wait_until_healthy());
    }
    if (index == 0 || random.generate_bool()) {
      simulator_.run_for(burst_period_ * random.generate_between(1, 4) -
                         simulator_.get_time() % burst_period_);
    }
    context_.wait_randomly(kBurstDuration);
    inject_fault(fault);
  }
  context_.wait_randomly(random.choose_value<Duration>({300ms, 2s, 2s, 6s}));
  RETURN_IF_ERROR(heal_faults());
  // A trigger that has not fired yet may hit the recovery.
  context_.wait_randomly(random.choose_value<Duration>({100ms, 2s}));
  simulator_.get_hooks().set_trigger(nullptr);
  return heal_faults();
}

Status FaultInjector::wait_until_healthy() {
  constexpr Duration kRestartInterval = 2s;
  constexpr Duration kScrubDuration = 15s;
  constexpr int kAttemptCount = 60;
  Status status;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    RETURN_IF_ERROR(restart_dead_nodes());
    status = context_.cluster.wait_until_healthy(kRestartInterval);
    if (!status.has_value()) continue;
    if (!std::exchange(context_.has_unscrubbed_damage, false)) break;
    simulator_.run_for(kScrubDuration);
  }
  impacts_.clear();
  update_voter_count();
  return status;
}

Status FaultInjector::change_membership() {
  RETURN_IF_ERROR(wait_until_healthy());
  SimulatedCluster& cluster = context_.cluster;
  if (cluster.get_node_count() > cluster.get_replica_count() &&
      context_.get_random().generate_bool()) {
    record_coverage("fault.drain_node");
    if (cluster.get_node_count() == context_.voter_count)
      context_.voter_count = cluster.get_replica_count();
    return simulator_.run_task(admin::set_node_state(cluster.get_admin_connection(),
                                                     context_.choose_node(), NodeState::kDraining));
  }
  record_coverage("fault.add_node");
  RETURN_IF_ERROR(cluster.add_node());
  context_.nodes.emplace_back();
  // A backup must include the identity that the node gives its disk.
  simulator_.run_for(100ms);
  return {};
}

Duration FaultInjector::inject_double_failure() {
  constexpr Duration kFailoverTimeout = 10s;
  constexpr Duration kPowerCutTimeout = 60s;
  SimulatedCluster& cluster = context_.cluster;
  Random& random = context_.get_random();
  const bool is_power_cut = has_spare_voters() && random.generate_bool();
  const bool has_reboots = is_power_cut || random.generate_bool();
  record_coverage(is_power_cut ? "fault.power_cut_with_absent_node" : "fault.two_failed_nodes");
  const std::vector<NodeId> nodes =
      context_.choose_nodes(is_power_cut ? cluster.get_node_count() : 2);
  for (const NodeId node : nodes) cluster.get_host(node).cut_power();
  for (const NodeId node : std::span(nodes).subspan(1)) {
    if (has_reboots) cluster.start_node(node);
  }
  return is_power_cut ? kPowerCutTimeout : kFailoverTimeout;
}

void FaultInjector::set_absent_client(SimulatedHost* host) {
  context_.absent_client = host;
  context_.heal_partitions();
}

bool FaultInjector::is_survivable(FaultImpact impact) const {
  const bool has_disk_loss = impacts_.contains(FaultImpact::kDiskLoss);
  // With a short timeout, the shards may shrink to three voters during a fault cycle.
  const bool keeps_spare_voters =
      has_spare_voters() && context_.cluster.get_node_options().controller.dead_node_timeout > 1min;
  switch (impact) {
    case FaultImpact::kNone:
      return true;
    case FaultImpact::kReboot:
      return !has_disk_loss || keeps_spare_voters;
    case FaultImpact::kDiskRollback:
      return !has_disk_loss && !impacts_.contains(FaultImpact::kDiskRollback);
    case FaultImpact::kDiskLoss:
      return impacts_.empty() || (keeps_spare_voters && impacts_ == std::set{FaultImpact::kReboot});
  }
  return false;
}

void FaultInjector::inject_fault(const Fault& fault) {
  spdlog::info("injecting fault {}", fault.name);
  record_coverage(fmt::format("fault.{}", fault.name));
  if (fault.impact != FaultImpact::kNone) impacts_.insert(fault.impact);
  fault.inject_fault(context_);
}

Status FaultInjector::heal_faults() {
  spdlog::info("healing all faults");
  simulator_.get_network().set_conditions({});
  context_.heal_partitions();
  for (SimulatedHost* host : context_.client_hosts) heal_host(*host);
  for (NodeId node; node.value < context_.nodes.size(); node = node.get_next()) {
    SimulatedHost& host = context_.cluster.get_host(node);
    heal_host(host);
    heal_data_disks(context_.cluster, node);
    // Only corrupt metadata needs a restart. Any other failing disk must recover without one.
    if (context_.nodes[node.value].had_corrupt_rows &&
        host.get_data_disk().get_monitor().get_condition() == DiskCondition::kFailing) {
      host.kill_process();
    }
  }
  return restart_dead_nodes();
}

void FaultInjector::heal_host(SimulatedHost& host) {
  host.set_clock_rate(1 +
                      maximum_clock_drift_ * (2 * context_.get_random().generate_fraction() - 1));
  host.set_disk_latency(context_.get_random().choose_value<Duration>({100us, 300us, 2ms}));
  host.set_disk_stalled(false);
  host.get_data_disk().set_capacity(SimulatedDisk::kDefaultCapacity);
  host.get_data_disk().set_next_sync_failing(false);
  host.get_data_disk().call_before_next_sync(nullptr);
  if (SimulatedProcess* process = host.get_process()) process->set_paused(false);
  host.get_data_disk().set_read_error(std::nullopt);
}

Status FaultInjector::restart_dead_nodes() {
  for (NodeId node; node.value < context_.nodes.size(); node = node.get_next()) {
    SimulatedHost& host = context_.cluster.get_host(node);
    if (host.get_process() != nullptr) continue;
    NodeFaultState& state = context_.nodes[node.value];
    const std::string& message = host.get_latest_process().get_exit_message();
    spdlog::info("restarting node {} after exit message '{}'", node, message);
    const bool is_expected =
        message.empty() || (message.find("simulated read error") != std::string::npos &&
                            std::exchange(state.may_exit_with_read_error, false));
    if (!is_expected && !std::exchange(state.may_exit, false)) {
      if (!state.may_be_corrupt) {
        return make_error(ErrorCode::kIoError, "node {} exited: {}", node, message);
      }
      host.get_data_disk().wipe_content();
      impacts_.insert(FaultImpact::kDiskLoss);
      state = {};
    }
    context_.cluster.start_node(node);
  }
  return {};
}

}  // namespace reelfs::simulation
