#pragma once

#include <optional>

#include "base/time.h"

namespace reelfs::rpc {

enum class ConnectionSide : uint8_t { kCaller, kServer };

struct PathDelays {
  Duration minimum_round_trip{};
  // The moving average of the excess over that minimum, in the network and in both event loops.
  Duration queueing_delay{};
};

// The payload of a timing frame. docs/formats/rpc.md describes the exchange.
struct Timing {
  // On the caller's clock, in nanoseconds. The server adds the time for which it held the value.
  uint64_t send_time = 0;
  PathDelays delays;
};

// Measures the delays of one connection on the caller's side, and passes them to the server. Timing
// frames only accompany other frames, so they add no packet, and they exclude the time of handlers.
class DelayMeter {
 public:
  explicit DelayMeter(ConnectionSide side) : side_(side) {}

  // Returns the timing to send with a frame that leaves at `now`, if one is due.
  std::optional<Timing> take_due_timing(TimePoint now);
  void record_timing(const Timing& timing, TimePoint now);
  // Returns zeros unless there is a recent measurement.
  [[nodiscard]] PathDelays get_delays(TimePoint now) const;

 private:
  void record_round_trip(Duration round_trip, TimePoint now);

  ConnectionSide side_;
  PathDelays delays_;
  TimePoint receive_time_;

  // On the server.
  std::optional<uint64_t> unanswered_send_time_;

  // On the caller. The minimum covers the current window and the previous one.
  TimePoint next_timing_time_;
  Duration window_minimum_ = Duration::max();
  TimePoint window_end_time_;
};

}  // namespace reelfs::rpc
