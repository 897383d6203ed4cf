// A request can wait in the client's TCP queue for as long as a network outage lasts, and its
// caller may be killed meanwhile. The server sees only a silence of the connection. But a client
// sends a slot's next request after the reply to the previous one, which bounds the age of that
// request.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace reelfs::nfs {

// The replies to one session on one node. Thread-safe.
class ReplyTimes {
 public:
  struct Bounds {
    // The time of the reply to the request's predecessor in its slot, if this node has sent that.
    TimePoint predecessor_reply_time = TimePoint::min();
    // The maximum of that time over the session's requests.
    TimePoint latest_received_reply_time = TimePoint::min();
    // Set if the request closely follows the first reply after a silence of the session. Linux
    // reuses the slot of a killed call without its reply, and TCP delivers the second request one
    // round trip after the first. So only a request after this time is known not to have waited.
    std::optional<TimePoint> drain_end_time;
  };

  void record_reply(uint32_t slot, uint32_t sequence, TimePoint time);
  Bounds record_request(uint32_t slot, uint32_t sequence, TimePoint time);

 private:
  struct Reply {
    uint32_t sequence = 0;
    TimePoint time;
  };

  std::mutex mutex_;
  std::map<uint32_t, Reply> replies_;
  TimePoint latest_received_reply_time_ = TimePoint::min();
  std::optional<TimePoint> last_arrival_time_;
  // Unset from the end of a silence until the next reply.
  std::optional<TimePoint> drain_end_time_ = TimePoint::min();
};

// The requests of one session on one connection.
class SendTimeBound {
 public:
  // Returns about the earliest time at which the request that arrives at `time` was sent.
  TimePoint record_request(TimePoint time, const ReplyTimes::Bounds& bounds);

 private:
  struct Silence {
    TimePoint start_time;
    TimePoint end_time;
  };

  std::optional<TimePoint> last_arrival_time_;
  // Set until a round trip has followed it, because several requests may have been queued.
  std::optional<Silence> silence_;
};

}  // namespace reelfs::nfs
