#include "rpc/call_table.h"

#include <algorithm>
#include <utility>

namespace reelfs::rpc {
namespace {

// Bounds the rate of scans when many calls expire in succession.
constexpr Duration kMinimumScanInterval = 1ms;
// Keeps the scans of a large backlog to a few percent of the time.
constexpr Duration kScanIntervalPerCall = 2us;
// Longer timeouts are reduced to this, so that deadlines cannot overflow.
constexpr Duration kMaximumCallTimeout = std::chrono::years(1);

}  // namespace

PendingCall::PendingCall(CallTable& table, MethodId method, Duration timeout)
    : table_(&table),
      id_(table.last_id_.get_next()),
      method_(method),
      may_extend_deadline_(timeout > 2 * CallTable::kResponseWindow),
      deadline_(table.loop_.get_time() + std::min(timeout, kMaximumCallTimeout)) {
  table.last_id_ = id_;
  table.calls_.push_back(*this);
  table.calls_by_id_.emplace(id_, this);
  table.schedule_expiry(deadline_);
}

PendingCall::~PendingCall() { leave_table(); }

void PendingCall::complete_call(Result<Bytes> outcome) {
  leave_table();
  outcome_.emplace(std::move(outcome));
  completion_.notify_one();
}

void PendingCall::leave_table() {
  if (!is_linked()) return;
  table_->calls_.erase(table_->calls_.iterator_to(*this));
  table_->calls_by_id_.erase(id_);
}

CallTable::~CallTable() { loop_.cancel_timer(expiry_timer_); }

PendingCall* CallTable::find_call(CallId id) const {
  const auto found = calls_by_id_.find(id);
  return found == calls_by_id_.end() ? nullptr : found->second;
}

void CallTable::fail_calls(const Error& error) {
  while (!calls_.empty()) calls_.front().complete_call(make_error(error));
}

void CallTable::record_response(MethodId method, CallId id) {
  auto& [current, previous] = response_windows_[method];
  if (const TimePoint now = loop_.get_time(); current.start_time <= now - kResponseWindow) {
    previous = std::exchange(current, {now, id});
  } else {
    current.lowest_id = std::min(current.lowest_id, id);
  }
}

void CallTable::extend_queued_call(PendingCall& call) const {
  const auto windows = response_windows_.find(call.method_);
  if (!call.may_extend_deadline_ || windows == response_windows_.end()) return;
  for (const auto& [start_time, lowest_id] : windows->second) {
    if (lowest_id < call.id_)
      call.deadline_ = std::max(call.deadline_, start_time + 2 * kResponseWindow);
  }
}

void CallTable::schedule_expiry(TimePoint deadline) {
  if (deadline >= expiry_time_) return;
  loop_.cancel_timer(expiry_timer_);
  expiry_time_ = deadline;
  expiry_timer_ = loop_.start_timer(deadline - loop_.get_time(), [this] { expire_calls(); });
}

void CallTable::expire_calls() {
  expiry_timer_ = TimerId();
  expiry_time_ = TimePoint::max();
  const TimePoint now = loop_.get_time();
  TimePoint earliest_deadline = TimePoint::max();
  for (auto position = calls_.begin(); position != calls_.end();) {
    PendingCall& call = *position++;
    if (call.deadline_ <= now) extend_queued_call(call);
    if (call.deadline_ <= now) {
      call.complete_call(make_error(ErrorCode::kTimeout));
    } else {
      earliest_deadline = std::min(earliest_deadline, call.deadline_);
    }
  }
  const Duration scan_interval =
      std::max(kMinimumScanInterval, kScanIntervalPerCall * std::ssize(calls_));
  schedule_expiry(std::max(earliest_deadline, now + scan_interval));
}

}  // namespace reelfs::rpc
