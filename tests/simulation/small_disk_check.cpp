#include "simulation/small_disk_check.h"

#include "client/path.h"
#include "runtime/wait_for_all.h"

namespace reelfs::simulation {
namespace {

constexpr size_t kFillWorkerCount = 8;
constexpr uint64_t kSmallDiskFreeBytes = uint64_t{24} << 20;
constexpr Duration kFillTimeout = 10min;

// Extended attributes are stored in rows, whatever the inline limit is.
Task<Status> create_large_rows(client::Session& session, std::string path,
                               std::vector<InodeId>& inodes) {
  CO_ASSIGN_OR_RETURN(const InodeId directory,
                      co_await client::create_directories(session, {}, path));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto file, co_await session.create_file(
                                             {}, {directory, std::to_string(inodes.size())}));
    CO_RETURN_IF_ERROR(co_await file->close_file());
    SetExtendedAttributeRequest request{.inode = file->get_inode(), .name = "user.empty"};
    CO_RETURN_IF_ERROR(co_await session.call(request));
    request.name = "user.large";
    request.value = std::string(60 << 10, 'x');
    CO_RETURN_IF_ERROR(co_await session.call(request));
    inodes.push_back(request.inode);
  }
}

Task<Status> fill_and_rewrite_rows(client::Session& session, std::string path) {
  std::vector<InodeId> inodes;
  const Status status = co_await create_large_rows(session, std::move(path), inodes);
  if (!has_error(status, ErrorCode::kNoSpace)) co_return status;
  for (const InodeId inode : inodes) {
    CO_RETURN_IF_ERROR(co_await session.call(SetExtendedAttributeRequest{
        .inode = inode, .name = "user.empty", .mode = ExtendedAttributeMode::kRemove}));
  }
  co_return Status();
}

Task<Status> run_fill_workers(client::Client& client) {
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::create_session(client));
  std::vector<Task<Status>> workers;
  workers.reserve(kFillWorkerCount);
  for (size_t index = 0; index < kFillWorkerCount; ++index)
    workers.push_back(fill_and_rewrite_rows(*session, fmt::format("/filler{}", index)));
  for (const Status& status : co_await wait_for_all(std::move(workers))) {
    // The copy for a snapshot may be refused.
    if (!has_error(status, ErrorCode::kNoSpace)) CO_RETURN_IF_ERROR(status);
  }
  co_return co_await session->close_session();
}

}  // namespace

Status check_small_disks(SimulatedCluster& cluster, checker::Recorder& recorder) {
  record_coverage("scenario.small_disks");
  Simulator& simulator = cluster.get_simulator();
  // Every write of the log or of the store that finds its disk full releases reserved space.
  const auto count_failed_writes = [&] {
    return simulator.get_hooks().get_coverage_count("raft.log.reserve_released");
  };
  const auto initial_failure_count = count_failed_writes();
  recorder.begin_fault(checker::FaultKind::kOutage);
  recorder.begin_fault(checker::FaultKind::kFullCluster);
  std::vector<SimulatedDisk*> disks;
  for (NodeId node; node.value < cluster.get_node_count(); node = node.get_next()) {
    SimulatedDisk* disk = disks.emplace_back(&cluster.get_host(node).get_data_disk());
    disk->set_capacity(disk->get_used_bytes() +
                       kSmallDiskFreeBytes * simulator.get_random().choose_value({1U, 1U, 1U, 2U}));
  }
  // A real disk does not shrink, so the nodes learn the new size before the load starts.
  simulator.run_for(3s);
  const auto& [process, client] = cluster.start_client();
  const auto result = start_on_loop(process.get_main_loop(), run_fill_workers(client));
  const Duration deadline = simulator.get_time() + kFillTimeout;
  while (!result.is_ready()) {
    simulator.run_for(100ms);
    if (count_failed_writes() != initial_failure_count ||
        std::ranges::any_of(
            disks, [](SimulatedDisk* disk) { return disk->get_usage()->available_bytes == 0; })) {
      return make_error(ErrorCode::kNoSpace, "the cluster's writes exhausted a disk at {} s",
                        simulator.get_time() / 1s);
    }
    if (simulator.get_time() >= deadline) {
      return make_error(ErrorCode::kTimeout, "writes to small disks are blocked after {} s",
                        kFillTimeout / 1s);
    }
  }
  for (SimulatedDisk* disk : disks) disk->set_capacity(SimulatedDisk::kDefaultCapacity);
  // The controller distributes the available bytes every second.
  simulator.run_for(3s);
  recorder.finish_faults();
  return result.take_ready_value();
}

}  // namespace reelfs::simulation
