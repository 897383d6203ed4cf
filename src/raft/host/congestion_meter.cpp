#include "raft/host/congestion_meter.h"

#include <algorithm>
#include <utility>

namespace reelfs::raft {
namespace {

constexpr Duration kMeasurementLifetime = 2s;
// A peer with the factor 1 still gets a heartbeat within its election timeout.
constexpr double kMaximumTimeoutFactor = 4;
constexpr double kDecayPerHeartbeat = 0.9;

uint64_t count_milliseconds(TimePoint time) { return time.time_since_epoch() / 1ms; }

}  // namespace

void RoundTripMeter::write_times(Heartbeat& heartbeat, TimePoint now) {
  heartbeat.send_time = count_milliseconds(now);
  if (unanswered_send_time_ != 0)
    heartbeat.echoed_time = std::exchange(unanswered_send_time_, 0) + (now - receive_time_) / 1ms;
}

void RoundTripMeter::record_times(const Heartbeat& heartbeat, TimePoint now) {
  unanswered_send_time_ = heartbeat.send_time;
  receive_time_ = now;
  if (heartbeat.echoed_time == 0 || heartbeat.echoed_time > count_milliseconds(now)) return;
  const auto milliseconds = static_cast<int64_t>(count_milliseconds(now) - heartbeat.echoed_time);
  round_trips_ = {round_trips_.back(), milliseconds * 1ms};
  measurement_time_ = now;
}

std::optional<Duration> RoundTripMeter::find_round_trip(TimePoint now) const {
  if (!measurement_time_ || now - *measurement_time_ > kMeasurementLifetime) return std::nullopt;
  return std::ranges::min(round_trips_);
}

double compute_timeout_factor(double previous_factor, std::vector<Duration> round_trips,
                              Duration tick_interval) {
  double factor = previous_factor * kDecayPerHeartbeat;
  if (!round_trips.empty()) {
    const auto median = round_trips.begin() + (std::ssize(round_trips) - 1) / 2;
    std::ranges::nth_element(round_trips, median);
    factor = std::max(factor, *median / (1.0 * tick_interval));
  }
  return std::clamp(factor, 1.0, kMaximumTimeoutFactor);
}

}  // namespace reelfs::raft
