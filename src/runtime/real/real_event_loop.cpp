#include "runtime/real/real_event_loop.h"

#include <algorithm>
#include <utility>

#include "runtime/real/named_thread.h"

namespace reelfs {
namespace {

// Bounds how long callbacks that post further callbacks delay output, timers and input.
constexpr int kMaximumReadyRounds = 16;
// Keeps deadlines far from the overflow of TimePoint.
constexpr Duration kLongestRealTimerDelay = std::chrono::years(10);

}  // namespace

RealEventLoop::RealEventLoop(const std::string& name, uint64_t random_seed,
                             Duration busy_poll_limit)
    : random_generator_(random_seed),
      busy_poll_policy_(busy_poll_limit),
      thread_(start_named_thread(name, [this] {
        current_event_loop = this;
        while (!is_stopping_) run_iteration();
      })) {}

RealEventLoop::~RealEventLoop() {
  stop_thread();
  while (discard_callbacks()) {
  }
}

TimePoint RealEventLoop::get_time() const { return read_boot_clock(); }

WallTime RealEventLoop::get_wall_time() const { return std::chrono::system_clock::now(); }

void RealEventLoop::post_from_any_thread(Callback callback) {
  bool was_waiting = false;
  {
    const std::scoped_lock lock(remote_mutex_);
    remote_callbacks_.push_back(std::move(callback));
    was_waiting = std::exchange(is_waiting_, false);
  }
  if (was_waiting) poller_.interrupt_wait();
}

TimerId RealEventLoop::start_timer(Duration delay, Callback callback) {
  return timers_.add_timer(get_time() + std::clamp(delay, Duration::zero(), kLongestRealTimerDelay),
                           std::move(callback));
}

void RealEventLoop::stop_thread() {
  if (!thread_.joinable()) return;
  post_from_any_thread([this] { is_stopping_ = true; });
  thread_.join();
}

bool RealEventLoop::discard_callbacks() {
  EventLoop* const previous_loop = std::exchange(current_event_loop, this);
  poll_events();
  const bool has_callbacks = !ready_callbacks_.empty() || !deferred_callbacks_.empty() ||
                             timers_.get_next_deadline().has_value();
  std::exchange(ready_callbacks_, {});
  std::exchange(deferred_callbacks_, {});
  while (timers_.remove_expired_timer(TimePoint::max())) {
  }
  current_event_loop = previous_loop;
  return has_callbacks;
}

void RealEventLoop::run_iteration() {
  collect_events();
  // Input precedes timers, so that a timeout does not fire for a reply that arrived while this
  // thread was descheduled.
  const TimePoint poll_time = get_time();
  run_ready_callbacks();
  while (Callback callback = timers_.remove_expired_timer(poll_time)) callback();
  run_ready_callbacks();
  // A deferred callback that produces output defers the write, which belongs to this iteration.
  for (int round = 0; round < kMaximumReadyRounds && !deferred_callbacks_.empty(); ++round) {
    run_callbacks(deferred_callbacks_);
  }
  busy_time_ += get_time() - poll_time;
}

void RealEventLoop::collect_events() {
  if (ready_callbacks_.empty() && deferred_callbacks_.empty()) {
    wait_for_events(get_time());
    busy_poll_policy_.end_wait(get_time());
  } else {
    poll_events();
  }
}

void RealEventLoop::wait_for_events(TimePoint now) {
  const std::optional<TimePoint> deadline = timers_.get_next_deadline();
  const auto poll = [this] {
    poll_events();
    return !ready_callbacks_.empty();
  };
  if (busy_poll_policy_.poll_until_ready(now, deadline.value_or(TimePoint::max()), poll)) return;
  bool sleeps = !deadline || *deadline > get_time();
  if (sleeps) {
    const std::scoped_lock lock(remote_mutex_);
    sleeps = remote_callbacks_.empty();
    is_waiting_ = sleeps;
  }
  if (sleeps) {
    poller_.wait_for_events(deadline);
    collect_remote_callbacks();
  } else {
    poll_events();
  }
}

void RealEventLoop::poll_events() {
  poller_.poll_events();
  collect_remote_callbacks();
}

void RealEventLoop::collect_remote_callbacks() {
  {
    const std::scoped_lock lock(remote_mutex_);
    is_waiting_ = false;
    running_callbacks_.swap(remote_callbacks_);
  }
  std::ranges::move(running_callbacks_, std::back_inserter(ready_callbacks_));
  running_callbacks_.clear();
}

void RealEventLoop::run_ready_callbacks() {
  for (int round = 0; round < kMaximumReadyRounds && !ready_callbacks_.empty(); ++round) {
    run_callbacks(ready_callbacks_);
  }
}

void RealEventLoop::run_callbacks(std::vector<Callback>& callbacks) {
  running_callbacks_.swap(callbacks);
  for (Callback& callback : running_callbacks_) {
    callback();
    callback = nullptr;
  }
  running_callbacks_.clear();
}

}  // namespace reelfs
