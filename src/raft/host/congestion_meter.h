#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "raft/host/wire.h"

namespace reelfs::raft {

// Measures the round trip of the heartbeats to one peer, with the queues of both sides. No I/O.
class RoundTripMeter {
 public:
  void write_times(Heartbeat& heartbeat, TimePoint now);
  void record_times(const Heartbeat& heartbeat, TimePoint now);
  // Returns nothing without a recent measurement.
  [[nodiscard]] std::optional<Duration> find_round_trip(TimePoint now) const;

 private:
  // The peer's latest Heartbeat::send_time, until it has been echoed.
  uint64_t unanswered_send_time_ = 0;
  TimePoint receive_time_;
  // The latest two. A single long one can result from a pause.
  std::array<Duration, 2> round_trips_{};
  std::optional<TimePoint> measurement_time_;
};

// Returns the next factor, at least 1, by which a lane extends its timeouts and the intervals of
// its periodic messages. It rises only if more than half of `round_trips` exceed `tick_interval`,
// so that one slow peer delays no failover. See journal/bugs/cluster/surge-stops-service.md.
[[nodiscard]] double compute_timeout_factor(double previous_factor,
                                            std::vector<Duration> round_trips,
                                            Duration tick_interval);

}  // namespace reelfs::raft
