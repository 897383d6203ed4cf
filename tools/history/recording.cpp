#include "history/recording.h"

#include <algorithm>
#include <sstream>

#include "checker/check_history.h"
#include "history/posix_mount.h"

namespace reelfs::history {
namespace {

constexpr size_t kLibraryClientCount = 3;
// Every call of a mount that is cut off occupies a thread.
constexpr size_t kThreadsPerMount = 128;
constexpr Duration kGenerationLifetime = 15s;
// Workers contend for the locks of an absent client until this long after its return.
constexpr Duration kAbsenceFollowUpTime = 5s;
constexpr Duration kProbeInterval = 100ms;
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
      co_await auditor_->get_session().create_directory({}, {kRootInode, directory_name_}));
  directory_ = attributes.inode;
  probe_scope_ = recorder_.add_scope({"refusal by minorities (P5)", checker::ScopeKind::kProbes});
  CO_RETURN_IF_ERROR(co_await start_generation());
  ++running_task_count_;
  scope_.spawn_task(replace_generations());
  co_return Status();
}

Task<Status> Recording::start_generation() {
  runs_.emplace_back(recorder_, options_.burst_period);
  generation_deadline_ = recorder_.get_time() + kGenerationLifetime;
  for (const checker::WorkloadFactory& factory : checker::get_workload_factories()) {
    const std::vector<std::string>& names = options_.workload_names;
    if (!names.empty() && std::ranges::count(names, factory.name) == 0) continue;
    CO_RETURN_IF_ERROR(co_await start_workload(factory, false));
    if (factory.supports_mounts && !mounts_.empty()) {
      CO_RETURN_IF_ERROR(co_await start_workload(factory, true));
    }
  }
  for (size_t index = 0; index + 1 < runs_.size(); ++index) runs_[index].is_stopping = true;
  co_return Status();
}

Task<> Recording::replace_generations() {
  while (!is_finishing_) {
    co_await sleep_for(100ms);
    if (recorder_.get_time() < generation_deadline_) continue;
    const Status status = co_await start_generation();
    const bool is_expected = get_history().has_full_disks && has_error(status, ErrorCode::kNoSpace);
    if (first_failure_ && !is_expected) first_failure_ = status;
  }
  for (checker::WorkloadRun& run : runs_) run.is_stopping = true;
  --running_task_count_;
}

Task<Status> Recording::start_workload(const checker::WorkloadFactory& factory, bool uses_mounts) {
  constexpr size_t kWorkerCount = 4;
  const std::string name =
      fmt::format("{}-{}-{}", uses_mounts ? "mount" : "library", factory.name, runs_.size());
  std::unique_ptr<checker::Workload> new_workload = factory.create_workload(random_);
  CO_RETURN_IF_ERROR(co_await new_workload->create_scope(*auditor_, {directory_, name}));
  checker::Workload& workload = *workloads_.emplace_back(std::move(new_workload));
  for (size_t index = 0; index < kWorkerCount; ++index) {
    const size_t library_index = index % clients_.size();
    checker::ClientId client(mounts_.size() + library_index);
    std::unique_ptr<checker::MountAccess> access;
    if (uses_mounts) {
      client = checker::ClientId(index % mounts_.size());
      const auto& [mount_point, pool] = mounts_[client.value];
      access =
          create_mount_access(*pool, fmt::format("{}/{}/{}", mount_point, directory_name_, name));
    }
    ++running_task_count_;
    scope_.spawn_task(run_worker(
        workload, std::make_unique<checker::Worker>(runs_.back(), clients_[library_index], client,
                                                    random_.generate_bits(), std::move(access))));
  }
  co_return Status();
}

Task<> Recording::run_worker(checker::Workload& workload, std::unique_ptr<checker::Worker> worker) {
  const Status status = co_await workload.run_worker(*worker);
  if (first_failure_) first_failure_ = status;
  --running_task_count_;
}

Status Recording::apply_event(const std::string& line) {
  checker::History& history = get_history();
  std::string name;
  uint32_t index = 0;
  std::string address;
  std::istringstream(line) >> name >> index >> address;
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
  } else if (name == "full") {
    history.has_full_disks = true;
  } else {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not an event", line);
  }
  return {};
}

Task<> Recording::probe_while_isolated(size_t isolation_index, std::string address) {
  const NodeId node = get_history().isolations[isolation_index].node;
  while (get_history().isolations[isolation_index].time.end == Duration::max()) {
    scope_.spawn_task(checker::probe_node(*auditor_, probe_scope_, directory_, node, address));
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
