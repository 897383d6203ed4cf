#include "checker/workloads/workload.h"

#include <array>

#include "checker/check_history.h"
#include "checker/workloads/nfs_calls.h"

namespace reelfs::checker {

Task<Status> Workload::create_scope(Worker& worker, EntryName entry) {
  client::Session& session = worker.get_session();
  CO_ASSIGN_OR_RETURN(const Attributes root, co_await session.create_directory({}, entry, 0755));
  root_ = root.inode;
  directory_name_ = entry.name;
  mutation_probability_ = worker.get_random().choose_value({1.0, 1.0, 1.0, 0.05, 0.02});
  CO_RETURN_IF_ERROR(
      co_await session.set_attributes({.inode = root_, .user = Worker::get_credentials().user}));
  scope_ =
      worker.get_recorder().add_scope({fmt::format("{}: {}", entry.name, name_), kind_, root_});
  co_return co_await create_files(worker);
}

bool Workload::should_only_read(Random& random) {
  constexpr uint64_t kStartUpStepCount = 40;
  return ++step_count_ > kStartUpStepCount && !random.generate_bool(mutation_probability_);
}

Task<Status> Workload::run_worker(Worker& worker) {
  constexpr Duration kFullDiskRetryDelay = 100ms;
  while (!worker.get_run().is_stopping) {
    Status status = co_await worker.open_session();
    if (status && worker.get_nfs_session() != nullptr) {
      status = co_await look_up_nfs_scope(worker, directory_name_);
    }
    // An absence can outlast a session before its first call.
    if (has_error(status, ErrorCode::kSessionExpired) && worker.get_nfs_session() != nullptr)
      continue;
    if (has_error(status, ErrorCode::kNoSpace)) {
      co_await sleep_for(kFullDiskRetryDelay);
      continue;
    }
    CO_RETURN_IF_ERROR(status);
    co_await run_session(worker);
    if (worker.has_session_ended()) continue;
    co_return co_await worker.close_session();
  }
  co_return Status();
}

std::span<const WorkloadFactory> get_workload_factories() {
  static constexpr auto kFactories = std::to_array<WorkloadFactory>({
      {"namespace", create_namespace_workload},
      {"move", create_move_workload},
      {"hot_directory", create_hot_directory_workload},
      {"lease", create_lease_workload},
      {"path_lease", create_path_lease_workload},
      {"content", create_content_workload, false},
      {"append", create_append_workload},
      {"lock", create_lock_workload},
      {"frame", create_frame_workload},
  });
  return kFactories;
}

Task<> probe_node(Worker& worker, ScopeId scope, InodeId directory, NodeId node,
                  std::string address) {
  constexpr Duration kProbeTimeout = 2 * kRefusalTimeout;
  client::Session& session = worker.get_session();
  const EntryName entry{directory, fmt::format("probe-{}", worker.get_random().generate_bits())};
  const OperationIndex index = worker.begin_operation(scope, ProbeCall{node});
  Outcome outcome;
  // Concurrent reads of one key may be coalesced, so probes repeat their keys.
  const uint64_t choice = worker.get_random().generate_below(3);
  if (choice == 0) {
    outcome = convert_to_outcome(co_await session.call_node(
        address, LookupRequest{.entry = {directory, "probe"}}, kProbeTimeout));
  } else if (choice == 1) {
    outcome = convert_to_outcome(
        co_await session.call_node(address, GetAttributesRequest{directory}, kProbeTimeout));
  } else {
    outcome = convert_to_outcome(
        co_await session.call_node(address, CreateRequest{.entry = entry}, kProbeTimeout));
  }
  worker.get_recorder().finish_operation(index, std::move(outcome));
}

}  // namespace reelfs::checker
