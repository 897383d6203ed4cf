#pragma once

#include <memory>

#include "checker/recorder.h"
#include "client/session.h"
#include "runtime/simulated/random.h"

namespace reelfs::checker {

// What the workers of one run share.
struct WorkloadRun {
  Recorder& recorder;
  // Workers issue short bursts of calls at multiples of this period, so that they race although
  // the history stays small. Zero runs them continuously.
  Duration burst_period{};
  bool is_stopping = false;
};

// One thread of a client application, with its own session.
class Worker {
 public:
  // The user that owns the files of every workload. It is not root, so permissions apply.
  static Credentials get_credentials() { return {UserId(1000), GroupId(1000)}; }

  Worker(WorkloadRun& run, client::Client& client, ClientId client_id, uint64_t seed)
      : run_(run), client_(client), client_id_(client_id), random_(seed) {}

  // Replaces the session.
  Task<Status> open_session();
  [[nodiscard]] client::Session& get_session() const { return *session_; }
  Random& get_random() { return random_; }
  [[nodiscard]] Recorder& get_recorder() const { return run_.recorder; }
  [[nodiscard]] bool is_run_stopping() const { return run_.is_stopping; }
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
  uint64_t remaining_burst_length_ = 0;
  std::unique_ptr<client::Session> session_;
};

// Returns an outcome that has only the error of `result`, if any.
template <typename T>
Outcome convert_to_outcome(const Result<T>& result) {
  return result.has_value() ? Outcome() : Outcome{.error = result.error()};
}

}  // namespace reelfs::checker
