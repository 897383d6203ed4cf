#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/event_loop.h"

namespace reelfs::rpc {

// A wall clock that is further than this from the median of the nodes' clocks is ignored.
inline constexpr Duration kClockTolerance = 500ms;

// The time that one event loop assigns to files and transactions: of the wall clocks within
// kClockTolerance of the median, the one that is furthest ahead. The median covers this node and
// the nodes that have recently answered it. Safety never depends on this clock.
class ClusterClock {
 public:
  // The wall clock of another node, as an offset from this loop's monotonic clock. A delay only
  // lowers a sample, so the estimate is the maximum over two consecutive windows.
  class PeerClock {
   public:
    void record_sample(WallTime sent_time, TimePoint now);
    // Returns nothing without a recent sample.
    [[nodiscard]] std::optional<Duration> estimate_offset(TimePoint now) const;

   private:
    std::optional<TimePoint> window_start_time_;
    Duration window_offset_ = Duration::min();
    Duration previous_window_offset_ = Duration::min();
  };

  explicit ClusterClock(const EventLoop& loop) : loop_(loop), median_offset_(read_own_offset()) {}

  // Strictly increasing, unless the median steps back by more than the tolerance.
  WallTime get_time();
  // Returns by how much this node's wall clock is ahead of the median, or 0 within the tolerance.
  Duration get_own_clock_error();
  // The reference is valid for the life of the clock.
  PeerClock& get_peer_clock(const std::string& address) { return peer_clocks_[address]; }

 private:
  [[nodiscard]] Duration read_own_offset() const;
  void refresh_offsets(TimePoint now);

  const EventLoop& loop_;
  std::map<std::string, PeerClock> peer_clocks_;
  Duration median_offset_;
  // The largest offset of a peer within the tolerance.
  std::optional<Duration> leading_peer_offset_;
  TimePoint next_refresh_time_;
  WallTime latest_time_;
};

}  // namespace reelfs::rpc
