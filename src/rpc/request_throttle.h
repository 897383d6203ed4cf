#pragma once

#include "rpc/lane_load.h"
#include "rpc/round_robin_queue.h"
#include "runtime/event_loop.h"

namespace reelfs::rpc {

// Spaces the requests of one backlogged client connection, so that its lane has idle time for
// interactive clients. The rate follows the lane's busy time, and thereby the cost of the requests,
// wherever on the lane that arises. See journal/design/client-fairness.md.
//
// It limits a rate and not the running requests, because those may wait for a later one, such as
// the acknowledgement of a recall. Methods take turns, so a keep-alive overtakes the backlog.
class RequestThrottle {
 public:
  RequestThrottle(EventLoop& loop, LaneLoad& load) : loop_(loop), load_(load) {}
  RequestThrottle(const RequestThrottle&) = delete;
  RequestThrottle& operator=(const RequestThrottle&) = delete;
  ~RequestThrottle() { loop_.cancel_timer(timer_); }

  // Returns true if the caller may start an arrived request. Otherwise it calls queue_request.
  bool try_start_request();
  void queue_request(MethodId method, Callback start_request);
  void finish_request();

 private:
  void record_backlog(TimePoint now);
  bool is_limit_needed(TimePoint now);
  void update_interval(TimePoint now);
  bool try_take_turn(TimePoint now);
  void schedule_start(Duration delay);
  void start_due_requests();

  EventLoop& loop_;
  LaneLoad& load_;
  size_t running_count_ = 0;
  size_t waiting_count_ = 0;
  RoundRobinQueue<MethodId, FifoQueue<Callback>> waiting_requests_;
  TimerId timer_;

  // The first and the latest time of the current backlog.
  TimePoint backlog_start_time_;
  TimePoint last_backlog_time_ = TimePoint::min();
  int64_t counted_period_ = -1;

  // Between two starts. Zero without a limit.
  Duration interval_{};
  TimePoint next_start_time_;
  TimePoint sample_time_;
  Duration sampled_busy_time_{};
};

}  // namespace reelfs::rpc
