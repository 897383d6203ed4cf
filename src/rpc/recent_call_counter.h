#pragma once

#include <algorithm>
#include <utility>

#include "rpc/frame.h"

namespace reelfs::rpc {

// Counts the unanswered calls that started in the current period or in the previous one. Long polls
// and lost calls thus drop out of the count.
class RecentCallCounter {
 public:
  void add_call(CallId call) {
    last_call_ = std::max(last_call_, call);
    ++current_.call_count;
  }

  void remove_call(CallId call) {
    Period& period = call > current_.preceding_call ? current_ : previous_;
    if (call > period.preceding_call && period.call_count > 0) --period.call_count;
  }

  void expire_calls(TimePoint now, Duration period_duration) {
    const Duration age = now - period_start_time_;
    if (age < period_duration) return;
    previous_ = std::exchange(current_, {last_call_});
    if (age >= 2 * period_duration) previous_ = current_;
    period_start_time_ = now;
  }

  [[nodiscard]] size_t get_call_count() const { return previous_.call_count + current_.call_count; }

 private:
  struct Period {
    CallId preceding_call;
    size_t call_count = 0;
  };

  CallId last_call_;
  Period previous_;
  Period current_;
  TimePoint period_start_time_;
};

}  // namespace reelfs::rpc
