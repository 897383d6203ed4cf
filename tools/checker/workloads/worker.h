#pragma once

#include <map>
#include <memory>

#include "checker/recorder.h"
#include "checker/workloads/mount_access.h"
#include "client/session/session.h"
#include "nfs_client/operations.h"
#include "runtime/simulated/random.h"

namespace reelfs::checker {

// What the workers of one run share.
struct WorkloadRun {
  Recorder& recorder;
  // Workers issue short bursts of calls at multiples of this period, so that they race although
  // the history stays small. Zero runs them continuously.
  Duration burst_period{};
  // The directory in the root that contains the scopes. Empty if the root itself does.
  std::string parent_name;
  bool is_stopping = false;
  // What any NFS session has seen.
  std::map<InodeId, nfs_client::Object> nfs_objects;
};

// One thread of a client application, with its own session.
class Worker {
 public:
  // The user that owns the files of every workload. It is not root, so permissions apply.
  static Credentials get_credentials() { return {UserId(1000), GroupId(1000)}; }

  // With `mount`, the worker uses its session only for the calls that the mount cannot make.
  Worker(WorkloadRun& run, client::Client& client, ClientId client_id, uint64_t seed,
         std::unique_ptr<MountAccess> mount = nullptr)
      : run_(run),
        client_(client),
        client_id_(client_id),
        random_(seed),
        mount_(std::move(mount)) {}

  // Gives the worker an NFS session beside its own, for the calls that NFS can express.
  void enable_nfs(RecordNetwork& network, std::vector<std::string> addresses);
  // Replaces the sessions.
  Task<Status> open_session();
  Task<Status> close_session();
  [[nodiscard]] bool has_session_ended() const;
  // Returns nullptr unless NFS is enabled.
  [[nodiscard]] nfs_client::Session* get_nfs_session() const { return nfs_session_.get(); }
  // Returns nullptr unless NFS is enabled and some worker has seen `inode` over NFS.
  [[nodiscard]] const nfs_client::Object* find_nfs_object(InodeId inode) const;
  void add_nfs_object(const nfs_client::Object& object) {
    run_.nfs_objects.emplace(object.attributes.inode, object);
  }
  [[nodiscard]] client::Session& get_session() const { return *session_; }
  [[nodiscard]] MountAccess* get_mount() const { return mount_.get(); }
  Random& get_random() { return random_; }
  [[nodiscard]] Recorder& get_recorder() const { return run_.recorder; }
  [[nodiscard]] const WorkloadRun& get_run() const { return run_; }
  // Returns false when the run stops or the session has expired.
  Task<bool> wait_for_next_step();
  Bytes generate_data(size_t length);

  OperationIndex begin_operation(ScopeId scope, Call call) {
    return run_.recorder.begin_operation(scope, client_id_, session_->get_id(), std::move(call));
  }
  // Records `call` around `task`, which performs it.
  Task<Outcome> record_operation(ScopeId scope, Call call, Task<Outcome> task);

 private:
  WorkloadRun& run_;
  client::Client& client_;
  ClientId client_id_;
  Random random_;
  std::unique_ptr<MountAccess> mount_;
  uint64_t remaining_burst_length_ = 0;
  std::unique_ptr<client::Session> session_;
  RecordNetwork* nfs_network_ = nullptr;
  nfs_client::Options nfs_options_;
  std::unique_ptr<nfs_client::Session> nfs_session_;
};

// Returns an outcome that has only the error of `result`, if any.
template <typename T>
Outcome convert_to_outcome(const Result<T>& result) {
  return result.has_value() ? Outcome() : Outcome{.error = result.error()};
}

}  // namespace reelfs::checker
