#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "checker/workloads/workload.h"
#include "history/nfs_probe.h"
#include "runtime/process.h"
#include "runtime/real/network/tcp_record_network.h"
#include "runtime/worker_pool.h"

namespace reelfs::history {

struct RecordingOptions {
  client::ClientOptions client;
  // Mount N is the client N of the history. The clients of the library follow, and then those of
  // NFS.
  std::vector<std::string> mount_points;
  // For each NFS client, the addresses between which its sessions fail over.
  std::vector<std::vector<std::string>> nfs_clients;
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
  Task<Status> apply_event(std::string line);
  // Stops the workloads and reads their final state. Fails if a call stays blocked.
  Task<Status> finish_workloads();
  checker::History& get_history() { return recorder_.get_history(); }

 private:
  struct MountThreads {
    std::string mount_point;
    WorkerPool* pool;
  };

  enum class Protocol : uint8_t { kLibrary, kMount, kNfs };

  Task<Status> start_generation();
  Task<> replace_generations();
  Task<Status> start_workload(const checker::WorkloadFactory& factory, std::string_view prefix,
                              std::vector<Protocol> protocols);
  std::unique_ptr<checker::Worker> create_worker(Protocol protocol, const std::string& scope_name);
  Task<> run_worker(checker::Workload& workload, std::unique_ptr<checker::Worker> worker);
  Task<> split_after_delay(InodeId directory);
  // Keeps the first failure that a full disk does not explain.
  Task<> record_status(Task<Status> task);
  Task<Status> prepare_nfs_probes(NodeId node, std::string address);
  Task<> probe_while_isolated(size_t isolation_index, std::string address);
  Task<> record_nfs_probe(NodeId node, NfsProbe probe, size_t index);
  Task<> read_final_state(checker::Workload& workload);
  Task<Status> wait_for_running_tasks();

  RecordingOptions options_;
  Random random_;
  checker::Recorder recorder_;
  std::vector<MountThreads> mounts_;
  std::deque<client::Client> clients_;
  TcpRecordNetwork nfs_network_;
  std::map<Protocol, size_t> worker_counts_;
  std::map<NodeId, std::vector<NfsProbe>> nfs_probes_;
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
