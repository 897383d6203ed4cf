#include "simulation/scenario.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "checker/check_history.h"
#include "checker/workloads/workload.h"
#include "client/path.h"
#include "metadata/damage.h"
#include "runtime/simulated/record_network.h"
#include "simulation/acl_check.h"
#include "simulation/fault_injector.h"
#include "simulation/garbage_check.h"
#include "simulation/random_options.h"
#include "simulation/small_disk_check.h"
#include "simulation/snapshot_check.h"
#include "simulation/trash_check.h"
#include "simulation/usage_check.h"
#include "support/add_export.h"

namespace reelfs::simulation {
namespace {

using checker::ClientId;
using checker::Worker;

constexpr Duration kBurstPeriod = 250ms;
// Keeps the history small during long waits.
constexpr Duration kSlowBurstPeriod = 3s;
constexpr size_t kWorkloadClientCount = 3;
// Long enough for the sessions of a dead client to expire.
constexpr Duration kProgressTimeout = 5min;
// A call that waits for the end of such a fault exceeds its timeout.
constexpr Duration kLastingFaultDuration = checker::CheckOptions().call_timeout + 5s;
// For each unreferenced chunk.
constexpr Duration kReclamationTimeout = 2min;
// The background encoder releases further chunks until it has converted its backlog.
constexpr Duration kEncodingTimeout = 10min;
// With a seed that is a multiple of this, the clients are limited to an export.
constexpr uint64_t kConfinedSeedPeriod = 4;
constexpr const char* kExportPath = "/export";
// With a seed that is a multiple of this, an administrator creates and deletes snapshots.
constexpr uint64_t kSnapshotSeedPeriod = 3;
// With a seed that is a multiple of this, further clients change and check ACLs.
constexpr uint64_t kAclSeedPeriod = 7;
// With a seed that is a multiple of this, the trash is on, and an administrator restores files.
constexpr uint64_t kTrashSeedPeriod = 10;
// With a seed that is a multiple of this, the calls of a fault cycle return before the next cycle.
constexpr uint64_t kSeparateCycleSeedPeriod = 5;
// With a seed that is a multiple of this, a client fills small metadata disks.
constexpr uint64_t kSmallDiskSeedPeriod = 11;

Task<Status> read_final_state(checker::Workload& workload, Worker& worker) {
  co_await workload.read_final_state(worker);
  co_return Status();
}

Task<Result<InodeId>> create_export_root(client::Client& client) {
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::create_session(client));
  CO_ASSIGN_OR_RETURN(const InodeId root,
                      co_await client::create_directories(*session, {}, kExportPath));
  CO_RETURN_IF_ERROR(co_await session->close_session());
  co_return root;
}

// Creates enough directories to use most shards, each with a file that is not stored inline.
Task<Status> write_new_directories(client::Client& client) {
  constexpr int kDirectoryCount = 8;
  constexpr size_t kFileSize = 70'000;
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::create_session(client));
  for (int index = 0; index < kDirectoryCount; ++index) {
    CO_ASSIGN_OR_RETURN(
        const InodeId directory,
        co_await client::create_directories(*session, {}, fmt::format("/liveness{}", index)));
    CO_ASSIGN_OR_RETURN(const auto file, co_await session->create_file({}, {directory, "file"}));
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes(std::string(kFileSize, 'x'))));
    CO_RETURN_IF_ERROR(co_await file->close_file());
  }
  co_return co_await session->close_session();
}

class Scenario {
 public:
  explicit Scenario(const ScenarioOptions& options)
      : options_(options),
        simulator_(options.seed),
        random_(simulator_.get_random()),
        cluster_(simulator_, generate_cluster_options(random_)) {}

  ScenarioReport run_and_check() {
    ScenarioReport report;
    if (const Status status = run_phases(); !status) {
      report.violations.push_back(describe_error(status.error()));
    }
    for (std::string& violation : checker::check_history(get_history())) {
      report.violations.push_back(std::move(violation));
    }
    if (simulator_.get_hooks().get_coverage_count(metadata::kDamageCoverageName) > 0) {
      report.violations.emplace_back("a node reported damaged metadata");
    }
    report.coverage = simulator_.get_hooks().get_coverage();
    report.trace_digest = simulator_.get_trace_digest();
    report.event_count = simulator_.get_event_count();
    report.operation_count = get_history().operations.size();
    report.virtual_time = simulator_.get_time();
    return report;
  }

  checker::History& get_history() { return recorder_.get_history(); }

 private:
  struct RunningTask {
    SimulatedProcess* process;
    Future<Status> result;
  };

  Status run_phases() {
    spdlog::info(
        "node_count={} replica_count={} rack_count={} data_disk_count={} "
        "dead_node_timeout_seconds={}",
        cluster_.get_node_count(), cluster_.get_replica_count(), cluster_.get_rack_count(),
        cluster_.get_data_disk_count(NodeId()),
        cluster_.get_node_options().controller.dead_node_timeout / 1s);
    RETURN_IF_ERROR(cluster_.wait_until_healthy());
    simulator_.get_hooks().plant_bug(options_.planted_bug);
    simulator_.get_hooks().set_random_paths_enabled(random_.generate_bool(0.75));
    start_clients();
    RETURN_IF_ERROR(start_workloads());
    if (options_.seed % kSnapshotSeedPeriod == 0) start_snapshot_administrator();
    if (options_.seed % kAclSeedPeriod == 0) start_acl_clients();
    if (options_.seed % kTrashSeedPeriod == 0) RETURN_IF_ERROR(start_trash_administrator());

    std::vector<SimulatedHost*> client_hosts;
    for (size_t index = 0; index < kWorkloadClientCount; ++index) {
      client_hosts.push_back(&clients_[index].process.get_host());
    }
    FaultInjector injector(cluster_, recorder_, client_hosts, options_.fault_names, kBurstPeriod);
    RETURN_IF_ERROR(inject_faults(injector));

    spdlog::info("stopping the workloads");
    run_.is_stopping = true;
    acl_check_.request_stop();
    if (trash_check_ != nullptr) trash_check_->request_stop();
    if (snapshot_check_ != nullptr) snapshot_check_->request_stop();
    RETURN_IF_ERROR(injector.wait_until_healthy());
    RETURN_IF_ERROR(wait_for_tasks(worker_tasks_));
    for (const auto& workload : workloads_) {
      RETURN_IF_ERROR(run_auditor_task(read_final_state(*workload, *auditor_)));
    }
    RETURN_IF_ERROR(injector.wait_until_healthy());
    RETURN_IF_ERROR(check_consistency());
    RETURN_IF_ERROR(wait_for_correct_usage(cluster_));
    RETURN_IF_ERROR(wait_for_reclamation(injector));
    return snapshot_check_ == nullptr ? Status() : finish_snapshot_check(injector);
  }

  void start_snapshot_administrator() {
    const SimulatedClient client = cluster_.start_client();
    snapshot_process_ = &client.process;
    snapshot_check_ =
        &client.process.create_object<SnapshotCheck>(cluster_, client, recorder_, kBurstPeriod);
    worker_tasks_.push_back(start_task(client.process, snapshot_check_->run_administrator()));
  }

  Status start_trash_administrator() {
    if (cluster_.get_admin_connection().get_map().feature_version < kFeatureVersion5) return {};
    RETURN_IF_ERROR(set_trash_retention(cluster_, TrashCheck::kRetention));
    const SimulatedClient client = cluster_.start_client();
    trash_check_ = &client.process.create_object<TrashCheck>(cluster_, client);
    worker_tasks_.push_back(start_task(client.process, trash_check_->run_administrator()));
    return {};
  }

  void start_acl_clients() {
    const SimulatedClient owner = cluster_.start_client();
    worker_tasks_.push_back(start_task(owner.process, acl_check_.run_owner(owner.client)));
    for (const SimulatedClient& reader :
         {cluster_.start_client(), cluster_.start_client_of_previous_release()})
      worker_tasks_.push_back(start_task(reader.process, acl_check_.run_reader(reader.client)));
  }

  Status finish_snapshot_check(FaultInjector& injector) {
    constexpr Duration kPurgeDuration = 3s;
    RETURN_IF_ERROR(wait_for_tasks(
        {start_task(*snapshot_process_, snapshot_check_->verify_and_delete_snapshots())}));
    simulator_.run_for(kPurgeDuration);
    RETURN_IF_ERROR(wait_for_reclamation(injector));
    // The purge must not have released a chunk of a live file.
    return check_consistency();
  }

  Status wait_for_reclamation(FaultInjector& injector) {
    GarbageCheck check(cluster_);
    const Duration encoding_deadline = simulator_.get_time() + kEncodingTimeout;
    while (true) {
      Status status = check.check_chunks_are_referenced();
      const Duration deadline =
          std::min(encoding_deadline, check.get_oldest_discovery_time() + kReclamationTimeout);
      if (status || simulator_.get_time() >= deadline) return status;
      simulator_.run_for(5s);
      RETURN_IF_ERROR(injector.wait_until_healthy());
    }
  }

  // The last client is the auditor's. No fault is aimed at it.
  void start_clients() {
    const bool is_confined = options_.seed % kConfinedSeedPeriod == 0;
    if (is_confined) export_subdirectory();
    uses_nfs_ &= !is_confined;
    const auto capabilities = std::make_shared<client::CapabilityTable>();
    for (size_t index = 0; index <= kWorkloadClientCount; ++index) {
      const client::ClientOptions options{
          .minimum_hedge_delay = random_.choose_value<Duration>({2ms, 250ms, 250ms}),
          .metadata_cache_bytes = random_.choose_value<size_t>({0, 2000, 1 << 20, 1 << 20}),
          .capabilities = capabilities};
      clients_.push_back(is_confined
                             ? cluster_.start_client(options, {PeerRole::kClient, "", kExportPath},
                                                     fmt::format("192.0.2.{}", index))
                             : cluster_.start_client(options));
    }
    auditor_ = &create_worker(ClientId(kWorkloadClientCount));
  }

  void export_subdirectory() {
    record_coverage("scenario.confined_clients");
    const auto& [process, client] = cluster_.start_client();
    const InodeId root =
        simulator_.run_task(process.get_main_loop(), create_export_root(client)).value();
    add_test_export(
        cluster_,
        {.path = kExportPath, .root = root, .is_read_only = false, .squashes_root = false});
  }

  Worker& create_worker(ClientId id) {
    const auto& [process, client] = clients_[id.value];
    return process.create_object<Worker>(run_, client, id, random_.generate_bits());
  }

  void enable_nfs(Worker& worker, ClientId id) {
    SimulatedProcess& process = clients_[id.value].process;
    std::vector<std::string> addresses;
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      addresses.push_back(cluster_.get_address(node));
    }
    worker.enable_nfs(process.create_object<SimulatedRecordNetwork>(process.get_network()),
                      std::move(addresses));
  }

  Status start_workloads() {
    RETURN_IF_ERROR(run_auditor_task(auditor_->open_session()));
    std::vector<checker::WorkloadFactory> factories;
    std::ranges::copy_if(checker::get_workload_factories(), std::back_inserter(factories),
                         [&](const auto& factory) {
                           return options_.workload_names.empty() ||
                                  std::ranges::count(options_.workload_names, factory.name) > 0;
                         });
    for (size_t count = random_.generate_between(2, 4); count > 0; --count) {
      const bool needs_locks = has_absent_client_ && count <= 2;
      workloads_.push_back(needs_locks
                               ? checker::create_lock_workload(random_)
                               : random_.choose_element(factories).create_workload(random_));
      RETURN_IF_ERROR(run_auditor_task(
          workloads_.back()->create_scope(*auditor_, {kRootInode, fmt::format("scope{}", count)})));
    }
    for (const auto& workload : workloads_) {
      for (size_t count = random_.generate_between(2, 4); count > 0; --count) {
        const ClientId client(count % kWorkloadClientCount);
        Worker& worker = create_worker(client);
        if (uses_nfs_ && random_.generate_bool(0.7)) enable_nfs(worker, client);
        worker_tasks_.push_back(start_task(client, workload->run_worker(worker)));
      }
    }
    return {};
  }

  Status inject_faults(FaultInjector& injector) {
    if (random_.generate_bool(0.2)) RETURN_IF_ERROR(injector.change_membership());
    for (size_t count = random_.generate_between(2, 6); count > 0; --count) {
      RETURN_IF_ERROR(injector.run_fault_cycle());
      RETURN_IF_ERROR(injector.wait_for_pending_calls(options_.seed % kSeparateCycleSeedPeriod == 0
                                                          ? 0s
                                                          : checker::CheckOptions().call_timeout));
    }
    if (random_.generate_bool(0.2))
      RETURN_IF_ERROR(injector.run_lasting_fault(kLastingFaultDuration));
    if (random_.generate_bool(0.15)) RETURN_IF_ERROR(probe_isolated_minority(injector));
    if (random_.generate_bool(0.3)) RETURN_IF_ERROR(survive_double_failure(injector));
    if (options_.may_fill_small_disks && options_.seed % kSmallDiskSeedPeriod == 0) {
      RETURN_IF_ERROR(injector.wait_until_healthy());
      RETURN_IF_ERROR(check_small_disks(cluster_, recorder_));
    }
    if (has_absent_client_) RETURN_IF_ERROR(make_client_absent(injector));
    return {};
  }

  // The failed nodes stay down until every shard has a leader and a client has written new files.
  Status survive_double_failure(FaultInjector& injector) {
    RETURN_IF_ERROR(injector.wait_until_healthy());
    if (injector.get_context().voter_count < 5) return {};
    const Duration timeout = injector.inject_double_failure();
    const Duration deadline = simulator_.get_time() + timeout;
    const RunningTask task =
        start_task(ClientId(kWorkloadClientCount), write_new_directories(clients_.back().client));
    if (!simulator_.run_until([&] { return task.result.is_ready(); }, timeout)) {
      return make_error(ErrorCode::kTimeout, "writes are blocked {} s after a double failure",
                        timeout / 1s);
    }
    RETURN_IF_ERROR(task.result.take_ready_value());
    while (true) {
      const bool is_last_attempt = simulator_.get_time() >= deadline;
      ASSIGN_OR_RETURN(const admin::ClusterStatus status, cluster_.collect_status());
      if (std::ranges::all_of(status.shards,
                              [](const auto& shard) { return shard.leader.has_value(); })) {
        return injector.wait_until_healthy();
      }
      if (is_last_attempt) {
        return make_error(ErrorCode::kTimeout,
                          "shards have no leader {} s after a double failure:\n{}", timeout / 1s,
                          admin::format_status_text(status));
      }
    }
  }

  // No other fault is active, because a node with a stopped clock cannot refuse in time.
  Status probe_isolated_minority(FaultInjector& injector) {
    RETURN_IF_ERROR(injector.wait_until_healthy());
    record_coverage("scenario.probe_isolated_minority");
    const checker::ScopeId scope =
        recorder_.add_scope({"refusal by minorities (P5)", checker::ScopeKind::kProbes});
    const std::vector<NodeId> nodes = injector.get_context().choose_minority();
    recorder_.begin_failures(nodes.size());
    injector.get_context().partition_nodes(nodes);
    const Duration start_time = recorder_.get_time();
    for (const Duration delay : {0ms, 1ms, 100ms, 400ms, 1000ms}) {
      simulator_.run_for(delay);
      for (const NodeId node : nodes) {
        clients_.back().process.get_main_loop().spawn_task(
            checker::probe_node(*auditor_, scope, kRootInode, node, cluster_.get_address(node)));
      }
    }
    simulator_.run_for(checker::kRefusalTimeout + 100ms);
    for (const NodeId node : nodes) {
      get_history().isolations.push_back({node, {start_time, recorder_.get_time()}});
    }
    simulator_.get_network().heal_partitions();
    recorder_.finish_faults();
    return {};
  }

  // The client returns just in time, returns after its sessions expired, or never returns.
  Status make_client_absent(FaultInjector& injector) {
    constexpr Duration kLongestFaultCycle = 32s;
    RETURN_IF_ERROR(injector.wait_until_healthy());
    simulator_.run_for(random_.generate_duration(5s, 10s));
    const ClientId client(random_.generate_below(kWorkloadClientCount));
    SimulatedHost& host = clients_[client.value].process.get_host();
    const Duration start_time = recorder_.get_time();
    get_history().absences.push_back({client, {start_time}});
    spdlog::info("client {} becomes absent", client);
    if (random_.generate_bool(0.3)) {
      record_coverage("scenario.client_crash");
      host.cut_power();
      return injector.run_fault_cycle();
    }
    const bool expires = random_.generate_bool();
    record_coverage(expires ? "scenario.long_absence" : "scenario.safe_absence");
    const Duration duration =
        expires ? random_.generate_duration(60s, 150s) : checker::kSafeAbsence - 1ms;
    injector.set_absent_client(&host);
    run_.burst_period = kSlowBurstPeriod;
    simulator_.run_for(random_.generate_duration({}, duration - kLongestFaultCycle));
    if (random_.generate_bool()) RETURN_IF_ERROR(injector.run_fault_cycle());
    simulator_.run_for(std::max(Duration(), start_time + duration - simulator_.get_time()));
    injector.set_absent_client(nullptr);
    get_history().absences.back().time.end = recorder_.get_time();
    spdlog::info("client {} returns", client);
    run_.burst_period = kBurstPeriod;
    simulator_.run_for(kSlowBurstPeriod + 2s);
    return {};
  }

  Status check_consistency() {
    const admin::FsckReport report = cluster_.run_fsck();
    if (report.is_clean() && report.trash_finding_count == 0) return {};
    return make_error(ErrorCode::kCorruptData, "fsck: {}", admin::format_fsck_text(report));
  }

  RunningTask start_task(ClientId client, Task<Status> task) {
    return start_task(clients_[client.value].process, std::move(task));
  }

  static RunningTask start_task(SimulatedProcess& process, Task<Status> task) {
    return {&process, start_on_loop(process.get_main_loop(), std::move(task))};
  }

  Status run_auditor_task(Task<Status> task) {
    return wait_for_tasks({start_task(ClientId(kWorkloadClientCount), std::move(task))});
  }

  Status wait_for_tasks(const std::vector<RunningTask>& tasks) {
    for (const RunningTask& task : tasks) {
      if (!task.process->is_alive()) continue;
      if (!simulator_.run_until([&] { return task.result.is_ready(); }, kProgressTimeout)) {
        return make_error(ErrorCode::kTimeout, "{} is blocked. Calls without a reply:{}",
                          task.process->get_host().get_name(),
                          checker::describe_pending_operations(get_history()));
      }
      RETURN_IF_ERROR(task.result.take_ready_value());
    }
    return {};
  }

  const ScenarioOptions& options_;
  // The simulator cancels the workers' tasks, so it is destroyed before what they use.
  checker::Recorder recorder_{[this] { return simulator_.get_time(); }};
  checker::WorkloadRun run_{recorder_, kBurstPeriod};
  std::vector<std::unique_ptr<checker::Workload>> workloads_;
  AclCheck acl_check_;
  TrashCheck* trash_check_ = nullptr;
  Simulator simulator_;
  Random& random_;
  SimulatedCluster cluster_;
  bool has_absent_client_ = random_.generate_bool(options_.absence_probability);
  bool uses_nfs_ = random_.generate_bool(options_.nfs_probability);
  std::vector<SimulatedClient> clients_;
  Worker* auditor_ = nullptr;
  SimulatedProcess* snapshot_process_ = nullptr;
  SnapshotCheck* snapshot_check_ = nullptr;
  std::vector<RunningTask> worker_tasks_;
};

}  // namespace

ScenarioReport run_scenario(const ScenarioOptions& options, checker::History* history) {
  Scenario scenario(options);
  ScenarioReport report = scenario.run_and_check();
  if (history != nullptr) *history = std::move(scenario.get_history());
  return report;
}

}  // namespace reelfs::simulation
