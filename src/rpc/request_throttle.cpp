#include "rpc/request_throttle.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::rpc {
namespace {

// A backlog ends when the connection has had fewer than kBacklogRequestCount requests for this
// long.
constexpr Duration kBacklogGap = 250ms;
// Exempts bursts, and outlasts the reports of the backlogged client's own earlier calls.
constexpr Duration kMinimumBacklogDuration = 500ms;
// The limit stays for this long after the last interactive call.
constexpr Duration kInteractiveLifetime = 10s;
// More are an overload, in which the lane needs the capacity that large batches give it.
constexpr size_t kMaximumLimitedConnectionCount = 2;
constexpr double kTargetUtilization = 0.5;
constexpr Duration kSamplePeriod = 10ms;
// The largest changes of the interval per sample.
constexpr double kMinimumIntervalFactor = 0.8;
constexpr double kMaximumIntervalFactor = 1.5;
constexpr Duration kMinimumStartInterval = 2us;
// The share of a connection however busy its lane is: this rate, or this many running requests.
constexpr Duration kMaximumStartInterval = 2ms;
constexpr size_t kGuaranteedRunningCount = 1;
// A late timer makes up for at most this much time.
constexpr Duration kMaximumBurstDuration = 200us;

}  // namespace

bool RequestThrottle::try_start_request() {
  if (running_count_ + waiting_count_ >= kBacklogRequestCount || interval_ != Duration()) {
    const TimePoint now = loop_.get_time();
    record_backlog(now);
    update_interval(now);
    if (interval_ != Duration() && (waiting_count_ > 0 || !try_take_turn(now))) return false;
  }
  ++running_count_;
  return true;
}

void RequestThrottle::queue_request(MethodId method, Callback start_request) {
  record_coverage("rpc.request_throttled");
  waiting_requests_.push_item(method, std::move(start_request));
  if (++waiting_count_ == 1) schedule_start(next_start_time_ - loop_.get_time());
}

void RequestThrottle::finish_request() {
  if (--running_count_ < kGuaranteedRunningCount && waiting_count_ > 0) schedule_start(Duration());
}

void RequestThrottle::record_backlog(TimePoint now) {
  if (running_count_ + waiting_count_ < kBacklogRequestCount) return;
  if (last_backlog_time_ < now - kBacklogGap) backlog_start_time_ = now;
  last_backlog_time_ = now;
  if (now - backlog_start_time_ >= kMinimumBacklogDuration)
    load_.count_backlogged_connection(counted_period_, now);
}

bool RequestThrottle::is_limit_needed(TimePoint now) {
  return last_backlog_time_ >= now - kBacklogGap &&
         load_.get_last_interactive_time() >
             std::max(backlog_start_time_ + kMinimumBacklogDuration, now - kInteractiveLifetime) &&
         load_.get_backlogged_connection_count(now) <= kMaximumLimitedConnectionCount;
}

void RequestThrottle::update_interval(TimePoint now) {
  const Duration elapsed_time = now - sample_time_;
  if (elapsed_time < kSamplePeriod) return;
  const Duration busy_time = loop_.get_busy_time();
  const double load_ratio = static_cast<double>((busy_time - sampled_busy_time_).count()) /
                            static_cast<double>(elapsed_time.count()) / kTargetUtilization;
  sample_time_ = now;
  sampled_busy_time_ = busy_time;
  if (!is_limit_needed(now)) {
    interval_ = {};
  } else if (interval_ != Duration()) {
    const double factor = std::clamp(load_ratio, kMinimumIntervalFactor, kMaximumIntervalFactor);
    interval_ = std::clamp(std::chrono::duration_cast<Duration>(interval_ * factor),
                           kMinimumStartInterval, kMaximumStartInterval);
  } else if (load_ratio > 1) {
    interval_ = kMaximumStartInterval;
  }
}

bool RequestThrottle::try_take_turn(TimePoint now) {
  if (interval_ == Duration()) return true;
  if (now < next_start_time_) return running_count_ < kGuaranteedRunningCount;
  next_start_time_ = std::max(next_start_time_, now - kMaximumBurstDuration) + interval_;
  return true;
}

void RequestThrottle::schedule_start(Duration delay) {
  loop_.cancel_timer(timer_);
  timer_ = loop_.start_timer(delay, [this] { start_due_requests(); });
}

void RequestThrottle::start_due_requests() {
  const TimePoint now = loop_.get_time();
  record_backlog(now);
  update_interval(now);
  // A request that finishes at once must not give its turn to the next one in this iteration.
  for (bool is_first = true; waiting_count_ > 0; is_first = false) {
    if (!is_first && interval_ != Duration() && now < next_start_time_) break;
    if (!try_take_turn(now)) break;
    --waiting_count_;
    ++running_count_;
    waiting_requests_.pop_item()();
  }
  if (waiting_count_ > 0)
    schedule_start(running_count_ < kGuaranteedRunningCount ? Duration() : next_start_time_ - now);
}

}  // namespace reelfs::rpc
