#include "soak/workload.h"

#include "client/session/directory_reader.h"
#include "history/provoke_split.h"
#include "runtime/wait_for_all.h"

namespace reelfs::soak {
namespace {

constexpr size_t kWorkerCount = 16;
constexpr size_t kMeanFilesPerDirectory = 1000;
constexpr size_t kSplitAttemptLimit = 10;

}  // namespace

Workload::Workload(Network& network, WorkloadOptions options)
    : options_(std::move(options)), client_(network, options_.client), random_(options_.seed) {}

Task<Status> Workload::create_tree() {
  CO_ASSIGN_OR_RETURN(session_, co_await client::Session::create_session(client_));
  while (directories_.size() < 2 + (options_.file_count / kMeanFilesPerDirectory)) {
    CO_RETURN_IF_ERROR(co_await create_directory());
  }
  for (size_t index = 0; index < kWorkerCount; ++index) {
    CO_ASSIGN_OR_RETURN(auto session, co_await client::Session::create_session(client_));
    workers_.emplace_back(shared_, std::move(session), fmt::format("worker{}-", index),
                          options_.file_count / kWorkerCount, random_.generate_bits());
  }
  co_await run_on_all_workers(&FileWorker::create_initial_files);
  co_return Status();
}

Task<Status> Workload::start_phase(bool permits_no_space) {
  if (phase_completion_) co_return make_error(ErrorCode::kInvalidArgument, "a phase is running");
  obsolete_directory_ = random_.choose_element(shared_.directories);
  std::erase(shared_.directories, obsolete_directory_);
  CO_RETURN_IF_ERROR(co_await create_directory());
  std::string& name = random_.choose_element(directories_).second.name;
  const EntryName source{kRootInode, std::exchange(name, generate_directory_name())};
  CO_RETURN_IF_ERROR(co_await session_->rename_entry({}, source, {kRootInode, name}));
  shared_.permits_no_space = permits_no_space;
  is_stopping_ = false;
  phase_completion_.emplace();
  scope_.spawn_task(run_phase());
  co_return Status();
}

Task<Result<std::string>> Workload::finish_phase() {
  if (!phase_completion_) co_return make_error(ErrorCode::kInvalidArgument, "no phase is running");
  is_stopping_ = true;
  co_await phase_completion_->get_value();
  phase_completion_.reset();
  CO_RETURN_IF_ERROR(co_await verify_root());
  for (const auto& [inode, directory] : directories_) {
    CO_RETURN_IF_ERROR(co_await verify_directory(inode));
  }
  co_await run_on_all_workers(&FileWorker::verify_all_files);
  const EntryName obsolete_entry{kRootInode, directories_.at(obsolete_directory_).name};
  CO_RETURN_IF_ERROR(co_await session_->remove_entry({}, obsolete_entry, RemoveKind::kDirectory));
  directories_.erase(obsolete_directory_);
  co_return fmt::format(
      "operations={} listings={} reads={} new_partitions={} ENOSPC={} longest_ms={}",
      shared_.operation_count, shared_.listing_count, shared_.read_count, new_partition_count_,
      shared_.no_space_count, std::exchange(shared_.longest_operation, {}) / 1ms);
}

Task<Status> Workload::create_directory() {
  const EntryName entry{kRootInode, generate_directory_name()};
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await session_->create_directory({}, entry));
  directories_[attributes.inode] = {entry.name};
  shared_.directories.push_back(attributes.inode);
  co_return Status();
}

Task<> Workload::run_phase() {
  std::vector<Task<>> tasks;
  tasks.push_back(run_on_all_workers(std::bind_front(&Workload::run_worker, this)));
  tasks.push_back(require_success(split_directory(random_.choose_element(shared_.directories))));
  co_await wait_for_all(std::move(tasks));
  phase_completion_->set_value(true);
}

Task<Status> Workload::run_worker(FileWorker& worker) {
  CO_RETURN_IF_ERROR(co_await worker.empty_directory(obsolete_directory_));
  while (!is_stopping_) CO_RETURN_IF_ERROR(co_await worker.run_random_operation());
  co_return Status();
}

Task<Status> Workload::split_directory(InodeId directory) {
  co_await sleep_for(random_.generate_duration(0s, 4s));
  for (size_t attempt = 0; attempt < kSplitAttemptLimit && !is_stopping_; ++attempt) {
    CO_RETURN_IF_ERROR(shared_.check_outcome(co_await history::provoke_split(client_, directory)));
    CO_ASSIGN_OR_RETURN(const size_t partition_count, co_await fetch_partition_count(directory));
    if (partition_count > directories_.at(directory).partition_count) break;
  }
  co_return Status();
}

Task<Status> Workload::verify_root() {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await client::list_directory(*session_, {}, kRootInode));
  std::multimap<InodeId, std::string> names;
  for (const DirectoryEntry& entry : entries) names.emplace(entry.inode, entry.name);
  const auto is_equal = [](const auto& actual, const auto& expected) {
    return actual.first == expected.first && actual.second == expected.second.name;
  };
  if (std::ranges::equal(names, directories_, is_equal)) co_return Status();
  co_return make_error(ErrorCode::kCorruptData, "the root's {} entries differ from the expected {}",
                       entries.size(), directories_.size());
}

Task<Status> Workload::verify_directory(InodeId directory) {
  ++shared_.listing_count;
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await client::list_directory(*session_, {}, directory));
  size_t expected_count = 0;
  for (const FileWorker& worker : workers_) {
    CO_ASSIGN_OR_RETURN(const size_t entry_count, worker.compare_listing(directory, entries));
    expected_count += entry_count;
  }
  if (entries.size() != expected_count) {
    co_return make_error(ErrorCode::kCorruptData, "directory {} has {} entries, expected {}",
                         directory, entries.size(), expected_count);
  }
  CO_ASSIGN_OR_RETURN(const size_t partition_count, co_await fetch_partition_count(directory));
  new_partition_count_ +=
      partition_count - std::exchange(directories_.at(directory).partition_count, partition_count);
  co_return Status();
}

Task<Result<size_t>> Workload::fetch_partition_count(InodeId directory) {
  CO_ASSIGN_OR_RETURN(const DirectoryLayout layout,
                      co_await session_->call(GetDirectoryLayoutRequest{.inode = directory}));
  co_return layout.size();
}

Task<> Workload::run_on_all_workers(std::function<Task<Status>(FileWorker&)> create_task) {
  std::vector<Task<>> tasks;
  for (FileWorker& worker : workers_) tasks.push_back(require_success(create_task(worker)));
  co_await wait_for_all(std::move(tasks));
}

Task<> Workload::require_success(Task<Status> task) const {
  const Status status = co_await task;
  if (!status) options_.report_failure(status.error());
}

}  // namespace reelfs::soak
