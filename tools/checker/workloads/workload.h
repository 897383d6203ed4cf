// Randomized workloads that record their histories. They run in the simulation and against real
// servers alike.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "checker/workloads/worker.h"

namespace reelfs::checker {

// Several workers on one thread share a workload. The search for a linearization is exponential in
// their number, so more load comes from more workloads.
class Workload {
 public:
  virtual ~Workload() = default;

  // Creates the directory `entry`, owned by the workers' user, and the workload's scope in it. The
  // session of `worker` must be allowed to act as root.
  Task<Status> create_scope(Worker& worker, EntryName entry);
  // Makes calls until the run stops, then closes the worker's session. Replaces expired sessions.
  Task<Status> run_worker(Worker& worker);
  // Records reads of everything in the scope. Call it after the workers have finished or died.
  virtual Task<> read_final_state(Worker& worker) = 0;
  // Returns directories whose entries the workers change, and which they never remove.
  [[nodiscard]] virtual std::vector<InodeId> list_permanent_directories() const {
    return kind_ == ScopeKind::kFile ? std::vector<InodeId>() : std::vector{root_};
  }

 protected:
  Workload(std::string name, ScopeKind kind) : name_(std::move(name)), kind_(kind) {}

  virtual Task<Status> create_files(Worker& /*worker*/) { co_return Status(); }
  // Returns when Worker::wait_for_next_step returns false.
  virtual Task<> run_session(Worker& worker) = 0;

  // Some workloads read nearly always after a start-up phase, so that clients obtain leases.
  bool should_only_read(Random& random);
  [[nodiscard]] ScopeId get_scope() const { return scope_; }
  [[nodiscard]] InodeId get_root() const { return root_; }

 private:
  std::string name_;
  ScopeKind kind_;
  ScopeId scope_;
  InodeId root_;
  std::string directory_name_;
  double mutation_probability_ = 1;
  uint64_t step_count_ = 0;
};

// Each function draws the parameters of its workload from `random`.

// Racing creates, links, removals, renames, mode changes and listings on a few names.
std::unique_ptr<Workload> create_namespace_workload(Random& random);
// Racing directory moves that would form loops, and removals of their destinations.
std::unique_ptr<Workload> create_move_workload(Random& random);
// Names that are used once, in a directory that grows and splits while it is listed.
std::unique_ptr<Workload> create_hot_directory_workload(Random& random);
// Reads that clients answer from their caches, against occasional changes.
std::unique_ptr<Workload> create_lease_workload(Random& random);
std::unique_ptr<Workload> create_path_lease_workload(Random& random);
// Racing writes, truncations, holes and reads in one file.
std::unique_ptr<Workload> create_content_workload(Random& random);
// Racing O_APPEND records.
std::unique_ptr<Workload> create_append_workload(Random& random);
// Byte-range locks, with buffered reads and writes under them.
std::unique_ptr<Workload> create_lock_workload(Random& random);
// Frames that are written, closed and renamed into place while readers hold the old ones open.
std::unique_ptr<Workload> create_frame_workload(Random& random);

struct WorkloadFactory {
  std::string_view name;
  std::unique_ptr<Workload> (*create_workload)(Random& random);
  // False if the kernel divides some of its calls, which makes them not atomic on a mount.
  bool supports_mounts = true;
};
std::span<const WorkloadFactory> get_workload_factories();

// Records a lookup, an attribute read or a create that is sent only to `node`, at `address`.
Task<> probe_node(Worker& worker, ScopeId scope, InodeId directory, NodeId node,
                  std::string address);

}  // namespace reelfs::checker
