#include "runtime/simulated/loop.h"

#include "runtime/simulated/process.h"

namespace reelfs {
namespace {

// Callbacks take no virtual time. This delay stands for CPU time, and lets work form batches.
constexpr Duration kMaximumWakeupDelay = 20us;
// Bounds an iteration, so that time advances even if callbacks keep posting callbacks.
constexpr size_t kMaximumIterationCallbackCount = 1000;
constexpr Duration kMaximumTimerDelay = std::chrono::years(10);

}  // namespace

void SimulatedLoop::post(Callback callback) {
  posted_.push_back(std::move(callback));
  schedule_wakeup();
}

void SimulatedLoop::defer(Callback callback) {
  deferred_.push_back(std::move(callback));
  schedule_wakeup();
}

TimerId SimulatedLoop::start_timer(Duration delay, Callback callback) {
  const TimePoint due_time = get_time() + std::clamp(delay, Duration(), kMaximumTimerDelay);
  const TimerId timer = timers_.add_event(due_time.time_since_epoch(), std::move(callback));
  schedule_wakeup();
  return timer;
}

void SimulatedLoop::schedule_wakeup() {
  if (is_iterating_ || !process_.is_running()) return;
  Duration delay = timers_.get_earliest_time();
  if (delay != Duration::max()) delay = clock_.get_true_delay(TimePoint(delay));
  if (!posted_.empty() || !deferred_.empty() || delay == Duration()) {
    if (wakeup_time_ <= scheduler_.get_time() + kMaximumWakeupDelay) return;
    const Duration cpu_delay = scheduler_.get_random().generate_duration(1us, kMaximumWakeupDelay);
    delay = delay == Duration() ? cpu_delay : std::min(delay, cpu_delay);
  }
  delay = std::max(delay, busy_end_time_ - scheduler_.get_time());
  if (delay == Duration::max() || scheduler_.get_time() + delay >= wakeup_time_) return;
  scheduler_.cancel_event(wakeup_event_);
  wakeup_time_ = scheduler_.get_time() + delay;
  wakeup_event_ = scheduler_.schedule_event(delay, [this] { run_iteration(); });
}

void SimulatedLoop::run_iteration() {
  wakeup_time_ = Duration::max();
  const Activation activation(*this);
  is_iterating_ = true;
  const Duration now = get_time().time_since_epoch();
  for (size_t count = 0; count < kMaximumIterationCallbackCount; ++count) {
    if (!process_.is_running() || timers_.get_earliest_time() > now) break;
    timers_.pop_event()();
  }
  run_callbacks(posted_, kMaximumIterationCallbackCount);
  run_callbacks(deferred_, deferred_.size());
  is_iterating_ = false;
  schedule_wakeup();
}

void SimulatedLoop::run_callbacks(std::deque<Callback>& callbacks, size_t maximum_count) {
  for (; maximum_count > 0 && !callbacks.empty() && process_.is_running(); --maximum_count) {
    Callback callback = std::move(callbacks.front());
    callbacks.pop_front();
    callback();
  }
}

void SimulatedLoop::clear_callbacks() {
  // The destructor of a callback may add callbacks.
  do {
    std::exchange(posted_, {}).clear();
    std::exchange(deferred_, {}).clear();
    timers_.clear_events();
  } while (!posted_.empty() || !deferred_.empty());
}

}  // namespace reelfs
