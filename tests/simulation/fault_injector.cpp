#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/maintenance.h"
#include "checker/availability_check.h"
#include "checker/check_history.h"
#include "controller/placement/voter_count.h"
#include "simulation/data_disk_faults.h"
#include "simulation/topology_faults.h"

namespace reelfs::simulation {
namespace {

// A node whose wall clock was set back during the last pass reports an age of 0.
bool is_scrubbed_within(const admin::ClusterStatus& status, Duration maximum_age) {
  return std::ranges::all_of(status.nodes, [&](const Result<controller::NodeStatus>& node) {
    return node && node->scrub.has_complete_pass && node->scrub.age > Duration() &&
           node->scrub.age < maximum_age;
  });
}

// True for the messages that tell the administrator to empty the data directory.
bool is_damage_report(std::string_view exit_message) {
  return exit_message.starts_with("the disk is lost") ||
         exit_message.find("is damaged; empty the directory") != std::string_view::npos;
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, checker::Recorder& recorder,
                             std::vector<SimulatedHost*> client_hosts,
                             const std::vector<std::string>& fault_names, Duration burst_period)
    : context_{cluster, std::move(client_hosts),
               std::vector<NodeFaultState>(cluster.get_node_count())},
      simulator_(cluster.get_simulator()),
      recorder_(recorder),
      burst_period_(burst_period),
      maximum_clock_drift_(context_.get_random().choose_value({0.001, 0.04})) {
  const double probability = context_.get_random().choose_value({0.1, 0.3, 1.0});
  for (const Fault& fault : get_faults()) {
    if (fault_names.empty() ? context_.get_random().generate_bool(probability)
                            : std::ranges::count(fault_names, fault.name) > 0) {
      faults_.push_back(&fault);
    }
  }
  update_voter_count(cluster.collect_status().value());
}

void FaultInjector::update_voter_count(const admin::ClusterStatus& status) {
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
        state.had_corrupt_chunks || (state.backup && random.generate_bool()))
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
    recorder_.begin_fault(checker::FaultKind::kOutage);
    inject_fault(fault);
  }
  context_.wait_randomly(random.choose_value<Duration>({300ms, 2s, 2s, 6s}));
  RETURN_IF_ERROR(heal_faults());
  // A trigger that has not fired yet may hit the recovery.
  context_.wait_randomly(random.choose_value<Duration>({100ms, 2s}));
  simulator_.get_hooks().set_trigger(nullptr);
  RETURN_IF_ERROR(heal_faults());
  recorder_.finish_faults();
  return {};
}

Status FaultInjector::wait_for_pending_calls(Duration minimum_age) {
  const checker::History& history = recorder_.get_history();
  const Duration latest_start_time = recorder_.get_time() - minimum_age;
  const auto is_awaited = [&](const checker::Operation& operation) {
    return !operation.outcome && operation.time.start <= latest_start_time &&
           checker::has_call_timeout(operation);
  };
  while (true) {
    const auto pending = std::ranges::find_if(history.operations, is_awaited);
    if (pending == history.operations.end()) return {};
    checker::Operation operation = *pending;
    operation.time.end = recorder_.get_time();
    if (checker::find_slow_call(history, {&operation}, checker::CheckOptions().call_timeout))
      return {};
    simulator_.run_for(200ms);
    RETURN_IF_ERROR(restart_dead_nodes());
  }
}

Status FaultInjector::run_lasting_fault(Duration duration) {
  std::vector<const Fault*> faults;
  std::ranges::copy_if(faults_, std::back_inserter(faults), &Fault::allows_service);
  if (faults.empty()) return {};
  RETURN_IF_ERROR(wait_until_healthy());
  record_coverage("fault.lasting");
  spdlog::info("the next fault lasts {} s", duration / 1s);
  const Fault& fault = *context_.get_random().choose_element(faults);
  // The other faults affect one node, link or rack.
  const size_t failure_count =
      fault.impact >= FaultImpact::kDiskRollback ? context_.cluster.get_replica_count() / 2 : 1;
  recorder_.begin_failures(failure_count);
  inject_fault(fault);
  simulator_.run_for(duration);
  simulator_.get_hooks().set_trigger(nullptr);
  RETURN_IF_ERROR(heal_faults());
  recorder_.finish_faults();
  return {};
}

Status FaultInjector::wait_until_healthy() {
  constexpr Duration kPollInterval = 200ms;
  constexpr Duration kHealthTimeout = 2min;
  const Duration start_time = simulator_.get_time();
  while (true) {
    RETURN_IF_ERROR(restart_dead_nodes());
    simulator_.run_for(kPollInterval);
    const auto minimum_elapsed_time =
        (simulator_.get_time() - start_time) * (1 - maximum_clock_drift_);
    ASSIGN_OR_RETURN(const admin::ClusterStatus status, context_.cluster.collect_status());
    if (status.health == admin::Health::kHealthy &&
        (!context_.has_unscrubbed_damage ||
         is_scrubbed_within(status, std::chrono::floor<Duration>(minimum_elapsed_time)))) {
      context_.has_unscrubbed_damage = false;
      recorder_.finish_faults();
      context_.has_requested_drain = false;
      fault_count_ = 0;
      impacts_.clear();
      update_voter_count(status);
      return {};
    }
    if (simulator_.get_time() - start_time > kHealthTimeout) {
      return make_error(ErrorCode::kTimeout, "the cluster is not healthy and scrubbed at {} s:\n{}",
                        simulator_.get_time() / 1s, admin::format_status_text(status));
    }
    if (simulator_.get_time() - start_time > kHealthTimeout / 2 &&
        lacks_machine_for_stripes(status))
      context_.retired_node.reset();
    accept_failed_data_disks(context_);
    cancel_drains(context_, *status.map);
  }
}

Status FaultInjector::change_membership() {
  RETURN_IF_ERROR(wait_until_healthy());
  SimulatedCluster& cluster = context_.cluster;
  if (const NodeId node = context_.choose_node();
      can_retire_node(context_, node) && context_.get_random().generate_bool()) {
    record_coverage("fault.drain_node");
    context_.retired_node = node;
    admin::ClusterConnection& connection = cluster.get_admin_connection();
    RETURN_IF_ERROR(
        simulator_.run_task(admin::set_node_state(connection, node, NodeState::kDraining)));
    context_.voter_count = controller::choose_voter_count(make_map_with_drain(context_, node));
    return {};
  }
  record_coverage("fault.add_node");
  RETURN_IF_ERROR(cluster.add_node(cluster.get_failure_domain(cluster.get_node_count())));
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
  // A read waits if its chunk was acknowledged by only the two failed nodes.
  recorder_.begin_fault(checker::FaultKind::kOutage);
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
  const bool keeps_spare_voters = has_spare_voters() && !has_short_dead_node_timeout();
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

// The space of a dead or draining node or disk does not count.
bool FaultInjector::may_be_full() const {
  return !context_.full_disks.empty() &&
         (!has_space_for_all_copies(context_) || context_.has_requested_drain ||
          (fault_count_ > 1 && has_short_dead_node_timeout()));
}

void FaultInjector::inject_fault(const Fault& fault) {
  spdlog::info("injecting fault {}", fault.name);
  record_coverage(fmt::format("fault.{}", fault.name));
  if (fault.impact != FaultImpact::kNone) impacts_.insert(fault.impact);
  ++fault_count_;
  const Duration start_time = recorder_.get_time();
  fault.inject_fault(context_);
  if (may_be_full())
    recorder_.get_history().faults.push_back({checker::FaultKind::kFullCluster, {start_time}});
}

void FaultInjector::record_recovery_periods() {
  // The controller distributes the available bytes every second.
  constexpr Duration kSpaceReturnTimeout = 3s;
  // A client waits this long for a frame that an open connection has lost, which TCP cannot do.
  constexpr Duration kLostFrameTimeout = 30s;
  // Rebooted voters wait this long for a voter that has lost its disk.
  constexpr Duration kLostVoterTimeout = 30s;
  if (may_be_full()) recorder_.add_fault(checker::FaultKind::kFullCluster, kSpaceReturnTimeout);
  if (std::exchange(context_.has_lost_frames, false))
    recorder_.add_fault(checker::FaultKind::kOutage, kLostFrameTimeout);
  if (impacts_.contains(FaultImpact::kDiskLoss) && impacts_.contains(FaultImpact::kReboot))
    recorder_.add_fault(checker::FaultKind::kOutage, kLostVoterTimeout);
}

Status FaultInjector::heal_faults() {
  spdlog::info("healing all faults");
  record_recovery_periods();
  simulator_.get_network().set_conditions({});
  context_.heal_partitions();
  context_.full_disks.clear();
  for (SimulatedHost* host : context_.client_hosts) heal_host(*host);
  for (NodeId node; node.value < context_.nodes.size(); node = node.get_next()) {
    SimulatedHost& host = context_.cluster.get_host(node);
    heal_host(host);
    heal_data_disks(context_, node);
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
    const auto injected_error = std::ranges::find_if(
        state.injected_errors,
        [&](std::string_view error) { return message.find(error) != std::string::npos; });
    if (injected_error != state.injected_errors.end()) {
      state.injected_errors.erase(injected_error);
    } else if (!message.empty()) {
      if (!state.may_be_corrupt || !is_damage_report(message)) {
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
