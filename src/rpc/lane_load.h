#pragma once

#include <array>

#include "rpc/frame.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace reelfs::rpc {

// What one event loop knows of the clients that compete for it. A client with few calls in flight
// is interactive. It says so in FrameHeader::interactive_hop_count, which each lane passes on with
// one hop less, so that the leaders and followers that work for it learn of it too.
class LaneLoad {
 public:
  void record_interactive_hops(uint8_t hop_count, TimePoint now);
  // Returns FrameHeader::interactive_hop_count for a frame that `connection` sends now.
  [[nodiscard]] uint8_t get_interactive_hops(const Connection& connection,
                                             const EventLoop& loop) const;
  [[nodiscard]] TimePoint get_last_interactive_time() const { return last_interactive_time_; }

  // Counts a backlogged connection, once per period. `counted_period` belongs to that connection.
  void count_backlogged_connection(int64_t& counted_period, TimePoint now);
  [[nodiscard]] size_t get_backlogged_connection_count(TimePoint now);

 private:
  void advance_period(TimePoint now);

  TimePoint last_interactive_time_ = TimePoint::min();
  // Until when the frames carry each hop count above zero.
  std::array<TimePoint, kMaximumInteractiveHopCount> report_end_times_{
      TimePoint::min(), TimePoint::min(), TimePoint::min()};
  int64_t period_ = 0;
  size_t backlogged_count_ = 0;
  size_t previous_backlogged_count_ = 0;
};

}  // namespace reelfs::rpc
