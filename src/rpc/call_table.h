// The outstanding calls of one channel.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <optional>

#include "base/bytes.h"
#include "rpc/frame.h"
#include "runtime/wait_list.h"

namespace reelfs::rpc {

class CallTable;

// Lives in the frame of the calling task. It may outlive its table, and then never completes.
class PendingCall : public boost::intrusive::list_base_hook<> {
 public:
  PendingCall(CallTable& table, MethodId method, Duration timeout);
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  ~PendingCall();

  [[nodiscard]] CallId get_id() const { return id_; }
  [[nodiscard]] bool is_complete() const { return outcome_.has_value(); }
  Waiter wait_for_completion() { return completion_.wait(); }
  // The payload of the response, or the transport failure. Requires is_complete().
  Result<Bytes>& get_outcome() { return *outcome_; }
  void complete_call(Result<Bytes> outcome);

 private:
  friend class CallTable;

  void leave_table();

  CallTable* table_;
  CallId id_;
  MethodId method_;
  bool may_extend_deadline_;
  TimePoint deadline_;
  std::optional<Result<Bytes>> outcome_;
  WaitList completion_;
};

// One timer, set for the earliest deadline, serves all calls. A call that completes in time does
// not touch it.
//
// A server starts the requests of one connection and method in order. While it answers earlier
// ones, a call is therefore queued, and does not expire: the server would still run it, and each
// resend would lengthen the queue (journal/performance/hot-directory-overload.md).
class CallTable {
 public:
  // A response extends the later calls of its method by one to two windows. That applies to calls
  // whose timeout exceeds two windows.
  static constexpr Duration kResponseWindow = 750ms;

  explicit CallTable(EventLoop& loop) : loop_(loop) {}
  CallTable(const CallTable&) = delete;
  CallTable& operator=(const CallTable&) = delete;
  ~CallTable();

  // Returns nullptr if the call has completed or was cancelled.
  [[nodiscard]] PendingCall* find_call(CallId id) const;
  [[nodiscard]] bool is_empty() const { return calls_.empty(); }
  void fail_calls(const Error& error);
  // The call `id` may have ended already.
  void record_response(MethodId method, CallId id);

 private:
  friend class PendingCall;

  struct ResponseWindow {
    TimePoint start_time = TimePoint::min();
    CallId lowest_id;
  };

  void extend_queued_call(PendingCall& call) const;
  void schedule_expiry(TimePoint deadline);
  void expire_calls();

  EventLoop& loop_;
  CallId last_id_;
  boost::intrusive::list<PendingCall> calls_;
  absl::flat_hash_map<CallId, PendingCall*> calls_by_id_;
  // The current window and the previous one.
  absl::flat_hash_map<MethodId, std::array<ResponseWindow, 2>> response_windows_;
  TimerId expiry_timer_;
  TimePoint expiry_time_ = TimePoint::max();
};

}  // namespace reelfs::rpc
