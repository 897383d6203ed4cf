#pragma once

#include <algorithm>

#include "runtime/simulated/event_queue.h"
#include "runtime/simulated/random.h"

namespace reelfs {

// Virtual time, randomness and the trace digest of one simulation.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(Random(seed).generate_bits()) {}

  // True time since the start of the simulation. Simulated processes cannot read it.
  [[nodiscard]] Duration get_time() const { return time_; }
  Random& get_random() { return random_; }

  TimerId schedule_event(Duration delay, Callback callback) {
    return events_.add_event(time_ + delay, std::move(callback));
  }
  void cancel_event(TimerId id) { events_.cancel_event(id); }
  void clear_events() { events_.clear_events(); }

  // Returns false, and advances to `time_limit`, if no event is due by then.
  bool run_next_event(Duration time_limit) {
    const Duration due_time = events_.get_earliest_time();
    time_ = std::max(time_, std::min(due_time, time_limit));
    if (due_time > time_limit) return false;
    ++event_count_;
    extend_digest(time_.count());
    events_.pop_event()();
    return true;
  }

  void extend_digest(uint64_t value) { digest_ = Random(digest_ ^ value).generate_bits(); }
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }

 private:
  Random random_;
  Duration time_{};
  uint64_t digest_ = 0;
  uint64_t event_count_ = 0;
  EventQueue events_;
};

}  // namespace reelfs
