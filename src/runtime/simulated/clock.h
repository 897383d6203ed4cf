#pragma once

#include <cmath>

#include "runtime/simulated/scheduler.h"

namespace reelfs {

// The monotonic and wall clocks of one host.
class SimulatedClock {
 public:
  explicit SimulatedClock(Scheduler& scheduler)
      : scheduler_(scheduler),
        base_time_(scheduler.get_random().generate_duration(60min, 6000min)),
        base_true_time_(scheduler.get_time()),
        wall_origin_(kInitialWallTime + base_true_time_ - base_time_.time_since_epoch()) {}

  [[nodiscard]] TimePoint get_time() const {
    return base_time_ + scale_duration(scheduler_.get_time() - base_true_time_, rate_);
  }
  [[nodiscard]] WallTime get_wall_time() const {
    return wall_origin_ + get_time().time_since_epoch();
  }
  // Returns the true time until the clock shows `time`, or Duration::max() if it is stopped.
  [[nodiscard]] Duration get_true_delay(TimePoint time) const {
    const Duration delay = time - get_time();
    if (delay <= Duration()) return {};
    return rate_ == 0 ? Duration::max() : scale_duration(delay, 1 / rate_);
  }

  void set_rate(double rate) {
    base_time_ = get_time();
    base_true_time_ = scheduler_.get_time();
    rate_ = rate;
  }
  void shift_wall_time(Duration offset) { wall_origin_ += offset; }

 private:
  static constexpr WallTime kInitialWallTime{1'800'000'000s};

  static Duration scale_duration(Duration duration, double factor) {
    if (factor == 1) return duration;
    return Duration(std::llround(std::ceil(static_cast<double>(duration.count()) * factor)));
  }

  const Scheduler& scheduler_;
  TimePoint base_time_;
  Duration base_true_time_;
  WallTime wall_origin_;
  double rate_ = 1;
};

}  // namespace reelfs
