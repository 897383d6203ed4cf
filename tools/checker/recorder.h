#pragma once

#include <functional>
#include <utility>

#include "checker/history.h"

namespace reelfs::checker {

using OperationIndex = StrongId<struct OperationIndexTag, size_t>;

// Builds a History. All clients that use it run on one thread.
class Recorder {
 public:
  // `clock` is monotonic and runs at the true rate.
  explicit Recorder(std::function<Duration()> clock) : clock_(std::move(clock)) {}

  // Strictly increasing, so that it also orders the events of one instant.
  Duration get_time() { return last_time_ = std::max(last_time_ + Duration(1), clock_()); }
  History& get_history() { return history_; }

  ScopeId add_scope(Scope scope) {
    history_.scopes.push_back(std::move(scope));
    return ScopeId(history_.scopes.size() - 1);
  }
  OperationIndex begin_operation(ScopeId scope, ClientId client, SessionId session, Call call) {
    history_.operations.push_back({scope, client, session, {get_time()}, std::move(call)});
    return OperationIndex(history_.operations.size() - 1);
  }
  void finish_operation(OperationIndex index, Outcome outcome) {
    Operation& operation = history_.operations[index.value];
    operation.time.end = get_time();
    operation.outcome = std::move(outcome);
  }
  void begin_fault(FaultKind kind) { history_.faults.push_back({kind, {get_time()}}); }
  void begin_failures(size_t count) {
    for (; count > 0; --count) begin_fault(FaultKind::kFailure);
  }
  // Records a period that finish_faults does not end.
  void add_fault(FaultKind kind, Duration duration) {
    const Duration now = get_time();
    history_.faults.push_back({kind, {now, now + duration}});
  }
  void finish_faults() {
    for (FaultPeriod& fault : history_.faults) {
      if (fault.time.end == Duration::max()) fault.time.end = get_time();
    }
  }

 private:
  std::function<Duration()> clock_;
  Duration last_time_{};
  History history_;
};

}  // namespace reelfs::checker
