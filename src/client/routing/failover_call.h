#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <span>
#include <vector>

#include "client/routing/node_pool.h"
#include "client/routing/transfer_limiter.h"
#include "runtime/backoff.h"

namespace reelfs::client {

// Sends the request once. Succeeds if the reply is final, and otherwise returns the error.
using AttemptFunction = absl::FunctionRef<Task<Status>(rpc::Channel&, bool is_resend)>;

// What the calls of one client share to limit their hedges.
struct FailoverState {
  Duration minimum_hedge_delay{};
  // Moving averages, indexed by CallTraits::is_bulk.
  std::array<Duration, 2> average_latencies{};
  TransferLimiter transfer_limiter;
  size_t call_count = 0;
  // When call_count last reached rpc::kBacklogRequestCount.
  TimePoint backlog_time = TimePoint::min();
};

// The attempts to deliver one request. Another attempt starts, through another node, when one fails
// or is slow. The first final reply wins and cancels the others.
class FailoverCall {
 public:
  FailoverCall(NodePool& nodes, FailoverState& shared, const Route& route, CallTraits traits,
               size_t first_node_index, AttemptFunction attempt);
  FailoverCall(const FailoverCall&) = delete;
  FailoverCall& operator=(const FailoverCall&) = delete;
  ~FailoverCall();

  // Before the first attempt: continues the search of a call whose timeout has passed.
  void skip_nodes(std::span<const size_t> node_indexes);
  // Returns the argument of skip_nodes for the next call.
  [[nodiscard]] std::vector<size_t> list_refusing_nodes() const;

  // Starts an attempt if one is due. Returns the time until the next is due.
  Duration start_due_attempt(TimePoint now);
  Waiter wait_for_outcome(Duration timeout) { return outcome_waiters_.wait_for(timeout); }

  [[nodiscard]] bool has_final_reply() const { return has_final_reply_; }
  [[nodiscard]] Error get_last_error() const;

 private:
  // Three attempts get past a minority of two nodes.
  static constexpr size_t kMaximumConcurrentAttempts = 3;
  using NodeIndexes = absl::InlinedVector<size_t, kMaximumConcurrentAttempts>;

  std::optional<size_t> select_next_node();
  rpc::Channel& get_channel(size_t node_index);
  [[nodiscard]] Duration get_minimum_hedge_delay() const;
  [[nodiscard]] Duration get_hedge_delay() const;
  Duration choose_hedge_delay();
  bool would_hedge_wait(size_t node_index);
  bool try_postpone_hedge(TimePoint now);
  bool has_recent_reply(size_t node_index, TimePoint now);
  bool try_admit_hedge();
  void report_interactive_call(TimePoint now);
  bool is_waiting_for_first_reply(TimePoint now);
  bool is_sending_upload(TimePoint now);
  Task<> run_attempt(size_t node_index, TimePoint start_time);
  void handle_final_reply(size_t node_index, Duration latency);
  void handle_failure(Error error);

  NodePool& nodes_;
  FailoverState& shared_;
  const Route& route_;
  CallTraits traits_;
  size_t first_node_index_;
  AttemptFunction attempt_;
  // In the order of their attempts.
  NodeIndexes tried_nodes_;
  NodeIndexes pending_nodes_;
  size_t attempt_count_ = 0;
  size_t failure_count_ = 0;
  // How many of tried_nodes_ have answered with a refusal, as the nodes of a minority do.
  size_t refusal_count_ = 0;
  Backoff backoff_{4ms, 256ms};
  size_t postponement_count_ = 0;
  TimePoint next_attempt_time_ = TimePoint::min();
  TimePoint last_attempt_time_;
  std::optional<Error> last_error_;
  bool has_final_reply_ = false;
  // The node whose NodeHealth::hedged_call_count includes this call.
  std::optional<size_t> hedged_node_index_;
  WaitList outcome_waiters_;
  TaskScope scope_;
};

}  // namespace reelfs::client
