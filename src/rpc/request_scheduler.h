#pragma once

#include "rpc/method.h"
#include "rpc/round_robin_queue.h"
#include "runtime/event_loop.h"

namespace reelfs::rpc {

class ServerConnection;

// Starts handlers in batches, between which the loop sends its output and runs its timers. Without
// the limit, a burst keeps a leader silent until it is replaced, and then does the same to its
// successor (journal/design/directory-splits.md).
//
// Methods take turns, and within a method connections do. An overload therefore delays the methods
// that cause it, but not the rarer ones, such as the later steps of a publish or of a split.
class RequestScheduler {
 public:
  RequestScheduler() = default;
  RequestScheduler(const RequestScheduler&) = delete;
  RequestScheduler& operator=(const RequestScheduler&) = delete;
  ~RequestScheduler() { loop_.cancel_timer(batch_timer_); }

  // Returns true if the caller may start one request at once, and otherwise has to queue it.
  bool try_join_batch();
  void queue_request(MethodId method, const ServerConnection* connection, Callback start_request);

 private:
  // A request to an overloaded lane takes about three batches, of 10 to 30 us per request. Smaller
  // batches cost throughput (journal/performance/metadata-speed.md).
  static constexpr size_t kBatchSize = 192;

  void schedule_next_batch();
  void start_next_batch();

  EventLoop& loop_ = get_loop();
  // Zero while a request waits.
  size_t remaining_batch_size_ = kBatchSize;
  RoundRobinQueue<MethodId, RoundRobinQueue<const ServerConnection*, FifoQueue<Callback>>>
      requests_;
  TimerId batch_timer_;
};

}  // namespace reelfs::rpc
