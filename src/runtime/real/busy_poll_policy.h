#pragma once

#include <algorithm>
#include <thread>
#include <utility>

#include "runtime/real/boot_clock.h"

namespace reelfs {

// Decides whether a thread that has run out of work polls before it sleeps. Polling spares the next
// event a wake-up, which is most of the latency of a lone request. It is useless if that event is
// far off, and harmful if other threads need the core. A thread that gets only short bursts of
// events never polls, because each burst would end with a useless poll of the full limit.
class BusyPollPolicy {
 public:
  // A wait polls for at most `limit`. Zero disables polling.
  explicit BusyPollPolicy(Duration limit) : limit_(limit), recent_wait_(2 * limit) {}

  // Returns the time until which the thread polls.
  TimePoint begin_wait(TimePoint now) {
    add_sample(average_work_, now - last_change_time_, kLoadWeight);
    add_activity(now - last_change_time_);
    last_change_time_ = now;
    if (recent_wait_ >= limit_ || activity_ < kMinimumActivityFactor * limit_ ||
        now < contention_end_time_)
      return now;
    return now + (average_work_ < average_wait_ ? limit_ : std::min(limit_, kBusyThreadLimit));
  }

  void end_wait(TimePoint now) {
    const Duration wait = now - std::exchange(last_change_time_, now);
    add_sample(recent_wait_, wait, kRecentWeight);
    add_sample(average_wait_, wait, kLoadWeight);
    add_activity(wait < limit_ ? wait : limit_ - wait);
  }

  // Called after a poll that ended at `now` and took `duration`, including a yield of the core.
  void record_poll(TimePoint now, Duration duration) {
    if (duration >= kContendedPollDuration) contention_end_time_ = now + kContentionBackoff;
  }

  // Begins a wait at `now`, and calls `poll` until it returns true or the thread has to sleep, at
  // the latest at `deadline`. Returns the last result of `poll`, or false without a call.
  template <typename Poll>
  bool poll_until_ready(TimePoint now, TimePoint deadline, Poll poll) {
    for (const TimePoint end_time = std::min(begin_wait(now), deadline); now < end_time;) {
      if (poll()) return true;
      // Polling must not delay a thread that is ready to run on this core.
      std::this_thread::yield();
      const TimePoint start_time = std::exchange(now, read_boot_clock());
      record_poll(now, now - start_time);
    }
    return false;
  }

 private:
  // A mostly busy thread polls for about as long as a sleep and its wake-up would take.
  static constexpr Duration kBusyThreadLimit = 125us;
  static constexpr int kRecentWeight = 2;
  static constexpr int kLoadWeight = 32;
  // Multiples of the limit.
  static constexpr int kMinimumActivityFactor = 8;
  static constexpr int kMaximumActivityFactor = 16;
  // Longer than a poll or a short job of another thread, and shorter than a time slice.
  static constexpr Duration kContendedPollDuration = 500us;
  static constexpr Duration kContentionBackoff = 250ms;

  // The bound lets an average recover quickly from one long sample.
  void add_sample(Duration& average, Duration sample, int weight) const {
    average += (std::min(sample, 2 * limit_) - average) / weight;
  }

  void add_activity(Duration change) {
    activity_ = std::clamp(activity_ + change, Duration(), kMaximumActivityFactor * limit_);
  }

  Duration limit_;
  // Grows with work and with waits below the limit, and shrinks by the excess of longer waits.
  Duration activity_{};
  Duration recent_wait_;
  Duration average_wait_{};
  Duration average_work_{};
  TimePoint last_change_time_;
  TimePoint contention_end_time_;
};

}  // namespace reelfs
