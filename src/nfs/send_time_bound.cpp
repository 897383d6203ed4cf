#include "nfs/send_time_bound.h"

#include <algorithm>
#include <utility>

namespace reelfs::nfs {
namespace {

// A shorter delay is not counted toward the age of a request.
constexpr Duration kToleratedDelay = 200ms;

}  // namespace

void ReplyTimes::record_reply(uint32_t slot, uint32_t sequence, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  replies_[slot] = {sequence, time};
}

ReplyTimes::Bounds ReplyTimes::record_request(uint32_t slot, uint32_t sequence, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  const auto reply = replies_.find(slot);
  // Linux reuses the slot of a killed call without its reply, and the two then arrive together.
  if (reply == replies_.end() || reply->second.sequence + 1 != sequence ||
      reply->second.time >= time)
    return {.latest_received_reply_time = latest_received_reply_time_};
  latest_received_reply_time_ = std::max(latest_received_reply_time_, reply->second.time);
  return {reply->second.time, latest_received_reply_time_};
}

TimePoint SendTimeBound::record_request(TimePoint time, const ReplyTimes::Bounds& bounds) {
  const TimePoint previous_time = std::exchange(last_arrival_time_, time).value_or(time);
  if (time - previous_time > kToleratedDelay)
    silence_ = Silence{silence_ ? silence_->start_time : previous_time, time};
  if (silence_ && bounds.latest_received_reply_time >= silence_->end_time) silence_.reset();
  if (!silence_) return time;
  return std::max(silence_->start_time, bounds.predecessor_reply_time) + kToleratedDelay;
}

}  // namespace reelfs::nfs
