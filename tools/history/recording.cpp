#include "history/recording.h"

#include <algorithm>
#include <sstream>

#include "checker/check_history.h"
#include "history/posix_mount.h"
#include "history/provoke_split.h"

namespace reelfs::history {
namespace {

constexpr size_t kLibraryClientCount = 3;
constexpr size_t kWorkerCount = 4;
// Every call of a mount that is cut off occupies a thread.
constexpr size_t kThreadsPerMount = 128;
constexpr Duration kGenerationLifetime = 15s;
// Workers contend for the locks of an absent client until this long after its return.
constexpr Duration kAbsenceFollowUpTime = 5s;
constexpr double kSplitProbability = 0.5;
constexpr Duration kProbeInterval = 100ms;
constexpr size_t kNfsProbeCount = 6;
constexpr Duration kProgressTimeout = 3min;

}  // namespace

Recording::Recording(Process& process, RecordingOptions options)
    : options_(std::move(options)),
      random_(options_.seed),
      recorder_([start_time = std::chrono::steady_clock::now()] {
        return std::chrono::steady_clock::now() - start_time;
      }) {
  for (const std::string& mount_point : options_.mount_points) {
    mounts_.push_back({mount_point, &process.create_worker_pool("mount", kThreadsPerMount)});
  }
  for (size_t index = 0; index < kLibraryClientCount; ++index) {
    clients_.emplace_back(process.get_network(), options_.client);
  }
}

Task<Status> Recording::start_workloads() {
  auditor_ =
      std::make_unique<checker::Worker>(runs_.emplace_back(recorder_), clients_.front(),
                                        checker::ClientId(mounts_.size()), random_.generate_bits());
  CO_RETURN_IF_ERROR(co_await auditor_->open_session());
  directory_name_ = fmt::format("history-{:x}", get_loop().generate_random());
  CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      co_await auditor_->get_session().create_directory({}, {kRootInode, directory_name_}, 0777));
  directory_ = attributes.inode;
  probe_scope_ = recorder_.add_scope({"refusal by minorities (P5)", checker::ScopeKind::kProbes});
  CO_RETURN_IF_ERROR(co_await start_generation());
  ++running_task_count_;
  scope_.spawn_task(replace_generations());
  co_return Status();
}

Task<Status> Recording::start_generation() {
  using enum Protocol;
  runs_.emplace_back(recorder_, options_.burst_period, directory_name_);
  generation_deadline_ = recorder_.get_time() + kGenerationLifetime;
  for (const checker::WorkloadFactory& factory : checker::get_workload_factories()) {
    const std::vector<std::string>& names = options_.workload_names;
    if (!names.empty() && std::ranges::count(names, factory.name) == 0) continue;
    CO_RETURN_IF_ERROR(
        co_await start_workload(factory, "library", std::vector(kWorkerCount, kLibrary)));
    const bool uses_mounts = factory.supports_mounts && !mounts_.empty();
    if (uses_mounts) {
      CO_RETURN_IF_ERROR(
          co_await start_workload(factory, "mount", std::vector(kWorkerCount, kMount)));
    }
    if (options_.nfs_clients.empty()) continue;
    const std::vector protocols{kNfs, kNfs, kLibrary, uses_mounts ? kMount : kNfs};
    CO_RETURN_IF_ERROR(co_await start_workload(factory, "nfs", protocols));
  }
  for (size_t index = 0; index + 1 < runs_.size(); ++index) runs_[index].is_stopping = true;
  co_return Status();
}

Task<> Recording::replace_generations() {
  while (!is_finishing_) {
    co_await sleep_for(100ms);
    if (recorder_.get_time() < generation_deadline_) continue;
    co_await record_status(start_generation());
  }
  for (checker::WorkloadRun& run : runs_) run.is_stopping = true;
  --running_task_count_;
}

Task<Status> Recording::start_workload(const checker::WorkloadFactory& factory,
                                       std::string_view prefix, std::vector<Protocol> protocols) {
  const std::string name = fmt::format("{}-{}-{}", prefix, factory.name, runs_.size());
  std::unique_ptr<checker::Workload> new_workload = factory.create_workload(random_);
  CO_RETURN_IF_ERROR(co_await new_workload->create_scope(*auditor_, {directory_, name}));
  checker::Workload& workload = *workloads_.emplace_back(std::move(new_workload));
  for (const Protocol protocol : protocols) {
    ++running_task_count_;
    scope_.spawn_task(run_worker(workload, create_worker(protocol, name)));
  }
  const std::vector<InodeId> directories = workload.list_permanent_directories();
  if (!directories.empty() && random_.generate_bool(kSplitProbability)) {
    ++running_task_count_;
    scope_.spawn_task(split_after_delay(random_.choose_element(directories)));
  }
  co_return Status();
}

// The clients of each protocol get its workers in turn.
std::unique_ptr<checker::Worker> Recording::create_worker(Protocol protocol,
                                                          const std::string& scope_name) {
  const size_t index = worker_counts_[protocol]++;
  const size_t library_index = index % clients_.size();
  const auto create = [&](size_t client, std::unique_ptr<checker::MountAccess> access = nullptr) {
    return std::make_unique<checker::Worker>(runs_.back(), clients_[library_index],
                                             checker::ClientId(client), random_.generate_bits(),
                                             std::move(access));
  };
  if (protocol == Protocol::kLibrary) return create(mounts_.size() + library_index);
  if (protocol == Protocol::kMount) {
    const size_t mount_index = index % mounts_.size();
    const auto& [mount_point, pool] = mounts_[mount_index];
    return create(mount_index,
                  create_mount_access(
                      *pool, fmt::format("{}/{}/{}", mount_point, directory_name_, scope_name)));
  }
  const size_t nfs_index = index % options_.nfs_clients.size();
  std::unique_ptr<checker::Worker> worker = create(mounts_.size() + clients_.size() + nfs_index);
  worker->enable_nfs(nfs_network_, options_.nfs_clients[nfs_index]);
  return worker;
}

Task<> Recording::run_worker(checker::Workload& workload, std::unique_ptr<checker::Worker> worker) {
  const Status status = co_await workload.run_worker(*worker);
  if (first_failure_) first_failure_ = status;
  --running_task_count_;
}

Task<> Recording::split_after_delay(InodeId directory) {
  co_await sleep_for(random_.generate_duration({}, kGenerationLifetime / 2));
  if (!is_finishing_) co_await record_status(provoke_split(clients_.back(), directory));
  --running_task_count_;
}

Task<> Recording::record_status(Task<Status> task) {
  const Duration start_time = recorder_.get_time();
  const Status status = co_await task;
  const bool is_expected =
      has_error(status, ErrorCode::kNoSpace) &&
      get_history().has_fault_during(checker::FaultKind::kFullCluster, {start_time});
  if (first_failure_ && !is_expected) first_failure_ = status;
}

Task<Status> Recording::apply_event(std::string line) {
  checker::History& history = get_history();
  std::string name;
  uint32_t index = 0;
  std::string address;
  std::istringstream(line) >> name >> index >> address;
  if (name == "isolating" && !address.empty())
    co_return co_await prepare_nfs_probes(NodeId(index), address);
  if (name == "isolated" && !address.empty()) {
    history.isolations.push_back({NodeId(index), {recorder_.get_time()}});
    scope_.spawn_task(probe_while_isolated(history.isolations.size() - 1, address));
  } else if (name == "absent") {
    const Duration now = recorder_.get_time();
    history.absences.push_back({checker::ClientId(index), {now, now + checker::kSafeAbsence}});
    generation_deadline_ = now + checker::kSafeAbsence + kAbsenceFollowUpTime;
  } else if (name == "healing") {
    const Duration now = recorder_.get_time();
    for (auto& isolation : history.isolations)
      isolation.time.end = std::min(isolation.time.end, now);
  } else if (name == "failure") {
    recorder_.begin_fault(checker::FaultKind::kFailure);
  } else if (name == "outage") {
    recorder_.begin_fault(checker::FaultKind::kOutage);
  } else if (name == "full") {
    recorder_.begin_fault(checker::FaultKind::kFullCluster);
  } else if (name == "recovered") {
    recorder_.finish_faults();
  } else {
    co_return make_error(ErrorCode::kInvalidArgument, "'{}' is not an event", line);
  }
  co_return Status();
}

Task<Status> Recording::prepare_nfs_probes(NodeId node, std::string address) {
  for (size_t index = 0; index < kNfsProbeCount; ++index) {
    CO_ASSIGN_OR_RETURN(NfsProbe probe,
                        co_await NfsProbe::prepare_probe(nfs_network_, address, directory_name_));
    nfs_probes_[node].push_back(std::move(probe));
  }
  co_return Status();
}

Task<> Recording::record_nfs_probe(NodeId node, NfsProbe probe, size_t index) {
  co_await auditor_->record_operation(probe_scope_, checker::ProbeCall{node},
                                      probe.send_probe(index));
}

Task<> Recording::probe_while_isolated(size_t isolation_index, std::string address) {
  const NodeId node = get_history().isolations[isolation_index].node;
  std::vector<NfsProbe> nfs_probes = std::exchange(nfs_probes_[node], {});
  while (get_history().isolations[isolation_index].time.end == Duration::max()) {
    scope_.spawn_task(checker::probe_node(*auditor_, probe_scope_, directory_, node, address));
    if (!nfs_probes.empty()) {
      scope_.spawn_task(record_nfs_probe(node, std::move(nfs_probes.back()), nfs_probes.size()));
      nfs_probes.pop_back();
    }
    co_await sleep_for(kProbeInterval);
  }
}

Task<Status> Recording::finish_workloads() {
  is_finishing_ = true;
  CO_RETURN_IF_ERROR(co_await wait_for_running_tasks());
  for (const auto& workload : workloads_) {
    ++running_task_count_;
    scope_.spawn_task(read_final_state(*workload));
  }
  CO_RETURN_IF_ERROR(co_await wait_for_running_tasks());
  CO_RETURN_IF_ERROR(first_failure_);
  co_return co_await auditor_->get_session().close_session();
}

Task<> Recording::read_final_state(checker::Workload& workload) {
  co_await workload.read_final_state(*auditor_);
  --running_task_count_;
}

Task<Status> Recording::wait_for_running_tasks() {
  const Duration deadline = recorder_.get_time() + kProgressTimeout;
  while (running_task_count_ > 0 && recorder_.get_time() < deadline) co_await sleep_for(50ms);
  if (running_task_count_ == 0) co_return Status();
  co_return make_error(ErrorCode::kTimeout, "{} workers are blocked. Calls without a reply:{}",
                       running_task_count_, checker::describe_pending_operations(get_history()));
}

}  // namespace reelfs::history
