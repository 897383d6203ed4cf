#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "checker/workloads/workload.h"
#include "runtime/process.h"
#include "runtime/worker_pool.h"

namespace reelfs::history {

struct RecordingOptions {
  client::ClientOptions client;
  // Mount N is the client N of the history. The clients of the library follow.
  std::vector<std::string> mount_points;
  // Empty selects every workload.
  std::vector<std::string> workload_names;
  uint64_t seed = 1;
  Duration burst_period{};
};

// Runs the workloads against a real cluster. Construct and use it on one event loop.
//
// The cost of checking a scope grows faster than its length, so new scopes replace the old ones at
// intervals. The final state of every scope is read at the end, after all faults.
class Recording {
 public:
  Recording(Process& process, RecordingOptions options);

  Task<Status> start_workloads();
  // Applies one of the events that docs/testing.md lists.
  Status apply_event(const std::string& line);
  // Stops the workloads and reads their final state. Fails if a call stays blocked.
  Task<Status> finish_workloads();
  checker::History& get_history() { return recorder_.get_history(); }

 private:
  struct MountThreads {
    std::string mount_point;
    WorkerPool* pool;
  };

  Task<Status> start_generation();
  Task<> replace_generations();
  Task<Status> start_workload(const checker::WorkloadFactory& factory, bool uses_mounts);
  Task<> run_worker(checker::Workload& workload, std::unique_ptr<checker::Worker> worker);
  Task<> probe_while_isolated(size_t isolation_index, std::string address);
  Task<> read_final_state(checker::Workload& workload);
  Task<Status> wait_for_running_tasks();

  RecordingOptions options_;
  Random random_;
  checker::Recorder recorder_;
  std::vector<MountThreads> mounts_;
  std::deque<client::Client> clients_;
  std::deque<checker::WorkloadRun> runs_;
  std::unique_ptr<checker::Worker> auditor_;
  std::string directory_name_;
  InodeId directory_;
  checker::ScopeId probe_scope_;
  std::vector<std::unique_ptr<checker::Workload>> workloads_;
  size_t running_task_count_ = 0;
  Duration generation_deadline_{};
  bool is_finishing_ = false;
  Status first_failure_;
  TaskScope scope_;
};

}  // namespace reelfs::history
