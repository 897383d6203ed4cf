#pragma once

#include <deque>
#include <functional>
#include <map>

#include "runtime/future.h"
#include "soak/file_worker.h"

namespace reelfs::soak {

struct WorkloadOptions {
  client::ClientOptions client;
  uint64_t seed = 1;
  size_t file_count = 10'000;
  // Receives an unexpected error or a difference from the model, at once, because other calls may
  // then block for ever. It must end the process.
  std::function<void(const Error&)> report_failure;
};

// A tree of directories and files that changes in phases, and its model. It needs an empty root
// directory. Construct and use it on one event loop.
class Workload {
 public:
  Workload(Network& network, WorkloadOptions options);

  Task<Status> create_tree();
  // Replaces one directory and renames another. Until finish_phase, workers then change and read
  // files, and one directory is made to split.
  Task<Status> start_phase(bool permits_no_space);
  // Stops the workers, and compares every listing and file with the model. Returns the counters.
  Task<Result<std::string>> finish_phase();

 private:
  Task<Status> create_directory();
  Task<> run_phase();
  Task<Status> run_worker(FileWorker& worker);
  Task<Status> split_directory(InodeId directory);
  Task<Status> verify_root();
  Task<Status> verify_directory(InodeId directory);
  Task<Result<size_t>> fetch_partition_count(InodeId directory);
  Task<> run_on_all_workers(std::function<Task<Status>(FileWorker&)> create_task);
  Task<> require_success(Task<Status> task) const;
  std::string generate_directory_name() { return fmt::format("directory-{}", name_count_++); }

  struct Directory {
    std::string name;
    size_t partition_count = 1;
  };

  WorkloadOptions options_;
  client::Client client_;
  Random random_;
  std::unique_ptr<client::Session> session_;
  SharedState shared_;
  std::deque<FileWorker> workers_;
  std::map<InodeId, Directory> directories_;
  // The workers empty it in the current phase.
  InodeId obsolete_directory_;
  uint64_t name_count_ = 0;
  uint64_t new_partition_count_ = 0;
  bool is_stopping_ = false;
  // Present during a phase.
  std::optional<Future<bool>> phase_completion_;
  TaskScope scope_;
};

}  // namespace reelfs::soak
