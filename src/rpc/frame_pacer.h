#pragma once

#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace reelfs::rpc {

// Sends the frames of a connection in fewer, larger packets while its round trip is long. A machine
// that cannot keep up with its packets would otherwise queue them until it seems to have failed.
// The round trip is that of probes, which do not wait for handlers. See journal/large-clusters.md.
class FramePacer {
 public:
  FramePacer(EventLoop& loop, Connection& connection) : loop_(loop), connection_(connection) {}
  FramePacer(const FramePacer&) = delete;
  FramePacer& operator=(const FramePacer&) = delete;
  ~FramePacer() { loop_.cancel_timer(send_timer_); }

  void send_frame(SplicedString frame);
  void send_held_frames();
  [[nodiscard]] size_t get_held_byte_count() const { return held_byte_count_; }

  [[nodiscard]] bool is_probe_outstanding() const { return probe_time_.has_value(); }
  void record_probe() { probe_time_ = loop_.get_time(); }
  void record_probe_reply();
  // True if the last answered probe was slow.
  [[nodiscard]] bool is_congested() const;

 private:
  [[nodiscard]] Duration get_send_interval(TimePoint now) const;

  EventLoop& loop_;
  Connection& connection_;
  std::optional<TimePoint> probe_time_;
  Duration round_trip_{};
  TimePoint next_send_time_;
  std::vector<SplicedString> held_frames_;
  size_t held_byte_count_ = 0;
  TimerId send_timer_;
};

}  // namespace reelfs::rpc
