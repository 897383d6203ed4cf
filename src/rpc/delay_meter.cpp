#include "rpc/delay_meter.h"

#include <algorithm>
#include <utility>

namespace reelfs::rpc {
namespace {

constexpr Duration kTimingInterval = 10ms;
// Over a longer time, the drift between the two clocks would falsify the round trip.
constexpr Duration kMaximumEchoDelay = 1s;
constexpr Duration kMaximumRoundTrip = 1min;
// A longer route counts as queueing for one to two such windows.
constexpr Duration kMinimumWindowDuration = 20s;
// A measurement is valid for this long, plus kOutlierFactor times the queueing delay.
constexpr Duration kMeasurementLifetime = 200ms;
// A sample has the inverse of these weights in the average.
constexpr int kRisingWeight = 8;
constexpr int kFallingWeight = 4;
// One pause or retransmission must not look like a standing queue. A sample counts as at most this
// multiple of the average plus the margin, and the average is at most this multiple of a round
// trip.
constexpr int kOutlierFactor = 4;
constexpr Duration kOutlierMargin = 4ms;

uint64_t count_nanoseconds(TimePoint time) { return time.time_since_epoch().count(); }

}  // namespace

std::optional<Timing> DelayMeter::take_due_timing(TimePoint now) {
  if (side_ == ConnectionSide::kServer) {
    const std::optional<uint64_t> send_time = std::exchange(unanswered_send_time_, std::nullopt);
    if (!send_time || now - receive_time_ > kMaximumEchoDelay) return std::nullopt;
    return Timing{*send_time + (now - receive_time_).count()};
  }
  if (now < next_timing_time_) return std::nullopt;
  next_timing_time_ = now + kTimingInterval;
  return Timing{count_nanoseconds(now), get_delays(now)};
}

void DelayMeter::record_timing(const Timing& timing, TimePoint now) {
  if (side_ == ConnectionSide::kServer) {
    unanswered_send_time_ = timing.send_time;
    delays_ = {std::clamp(timing.delays.minimum_round_trip, Duration(), kMaximumRoundTrip),
               std::clamp(timing.delays.queueing_delay, Duration(), kMaximumRoundTrip)};
  } else {
    const Duration round_trip(count_nanoseconds(now) - timing.send_time);
    if (round_trip <= Duration() || round_trip > kMaximumRoundTrip) return;
    record_round_trip(round_trip, now);
  }
  receive_time_ = now;
}

void DelayMeter::record_round_trip(Duration round_trip, TimePoint now) {
  if (now >= window_end_time_) {
    window_end_time_ = now + kMinimumWindowDuration;
    delays_.minimum_round_trip = std::exchange(window_minimum_, Duration::max());
  }
  window_minimum_ = std::min(window_minimum_, round_trip);
  delays_.minimum_round_trip = std::min(delays_.minimum_round_trip, round_trip);

  Duration average = get_delays(now).queueing_delay;
  const Duration sample =
      std::min(round_trip - delays_.minimum_round_trip, kOutlierFactor * average + kOutlierMargin);
  average += (sample - average) / (sample > average ? kRisingWeight : kFallingWeight);
  delays_.queueing_delay = std::min(average, kOutlierFactor * round_trip);
}

PathDelays DelayMeter::get_delays(TimePoint now) const {
  const Duration lifetime = kMeasurementLifetime + kOutlierFactor * delays_.queueing_delay;
  return now - receive_time_ < lifetime ? delays_ : PathDelays();
}

}  // namespace reelfs::rpc
