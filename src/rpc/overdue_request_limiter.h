#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::rpc {

struct IncomingCall;

// Bounds the running requests of one method whose callers have given up. A handler cannot be
// cancelled, so each resend to a shard that cannot commit or read would otherwise add one.
//
// A request is overdue after kOverdueTickCount ticks. It then no longer counts toward the limits of
// its connection, which other shards share. While kMaximumOverdueCount requests of a shard are
// overdue, its further requests of that method are refused before their handlers start.
class OverdueRequestLimiter {
 public:
  static constexpr Duration kTickInterval = 1s;
  // Exceeds the timeout of a gateway's call, 3 s, by at least one tick.
  static constexpr uint64_t kOverdueTickCount = 5;
  static constexpr size_t kMaximumOverdueCount = 64;
  static constexpr Duration kRefusalDelay = 2s;

  // Exists while the handler of a request runs. Has no effect without `shard`.
  class RunningRequest : public boost::intrusive::list_base_hook<
                             boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `call` is nullptr for a request of the server's own lane.
    RunningRequest(OverdueRequestLimiter& limiter, std::optional<ShardId> shard,
                   IncomingCall* call);
    RunningRequest(const RunningRequest&) = delete;
    RunningRequest& operator=(const RunningRequest&) = delete;
    ~RunningRequest();

   private:
    friend class OverdueRequestLimiter;

    OverdueRequestLimiter& limiter_;
    ShardId shard_;
    IncomingCall* call_;
    uint64_t start_tick_;
    bool is_overdue_ = false;
  };

  OverdueRequestLimiter() = default;
  OverdueRequestLimiter(const OverdueRequestLimiter&) = delete;
  OverdueRequestLimiter& operator=(const OverdueRequestLimiter&) = delete;
  ~OverdueRequestLimiter();

  [[nodiscard]] bool is_at_limit(ShardId shard) const;
  // Returns the kUnavailable error for a request to a shard that is at the limit, after
  // kRefusalDelay or when a shard falls below it. An immediate one would multiply the resends.
  Task<Error> wait_for_refusal(ShardId shard);

 private:
  void schedule_tick();
  void advance_tick();

  // Those that are not overdue, oldest first.
  boost::intrusive::list<RunningRequest, boost::intrusive::constant_time_size<false>> requests_;
  std::map<ShardId, size_t> overdue_counts_;
  WaitList refusals_;
  // Ticks are counted instead of time, so that a pause of this process makes no request overdue.
  uint64_t tick_ = 0;
  EventLoop* loop_ = nullptr;
  TimerId timer_;
};

}  // namespace reelfs::rpc
