#pragma once

#include <memory>
#include <vector>

#include "rpc/delay_meter.h"
#include "rpc/recent_call_counter.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace reelfs::rpc {

// Sends the requests or the responses of a connection in fewer, larger packets while packets queue
// on its path. It holds at most the share of the calls in flight that queueing has of the round
// trip, so it delays neither a lone call nor any call on an idle path. See
// journal/performance/scaling.md.
class FramePacer : public std::enable_shared_from_this<FramePacer> {
 public:
  // A shared_ptr must own the pacer, and release it before `connection` is destroyed.
  FramePacer(EventLoop& loop, Connection& connection, ConnectionSide side)
      : loop_(loop), connection_(connection), side_(side), meter_(side) {}
  FramePacer(const FramePacer&) = delete;
  FramePacer& operator=(const FramePacer&) = delete;
  ~FramePacer() { loop_.cancel_timer(send_timer_); }

  // `header` is that of `frame`. Frames keep their order.
  void send_frame(const FrameHeader& header, SplicedString frame);
  void record_received_frame(const FrameHeader& header, const Bytes& frame);

 private:
  void count_call(const FrameHeader& header);
  // Returns how long the held frames may wait for further ones.
  Duration compute_hold_time(TimePoint now);
  void send_held_frames();
  void send_due_timing(TimePoint now);

  EventLoop& loop_;
  Connection& connection_;
  ConnectionSide side_;
  DelayMeter meter_;
  RecentCallCounter calls_;
  std::vector<SplicedString> held_frames_;
  size_t held_byte_count_ = 0;
  TimerId send_timer_;
  // True while a packet will leave at the end of this loop iteration anyway.
  bool is_packet_open_ = false;
};

}  // namespace reelfs::rpc
