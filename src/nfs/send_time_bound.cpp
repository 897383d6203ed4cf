#include "nfs/send_time_bound.h"

#include <algorithm>
#include <utility>

#include "nfs/mutation_timeouts.h"

namespace reelfs::nfs {
namespace {

// A shorter delay is not counted toward the age of a request.
constexpr Duration kToleratedDelay = 200ms;
// A request that has waited for a shorter time may still run.
constexpr Duration kMinimumOutageDuration = kToleratedDelay + kInitialMutationTimeout;
// Several round trips of a local network.
constexpr Duration kDrainDuration = 20ms;

}  // namespace

void ReplyTimes::record_reply(uint32_t slot, uint32_t sequence, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  replies_[slot] = {sequence, time};
  // The first request of a connection is not recorded.
  if (!last_arrival_time_) last_arrival_time_ = time;
  if (!drain_end_time_) drain_end_time_ = time + kDrainDuration;
}

ReplyTimes::Bounds ReplyTimes::record_request(uint32_t slot, uint32_t sequence, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  if (time - std::exchange(last_arrival_time_, time).value_or(time) > kMinimumOutageDuration)
    drain_end_time_.reset();
  Bounds bounds;
  if (drain_end_time_ > time) bounds.drain_end_time = drain_end_time_;
  const auto reply = replies_.find(slot);
  // Linux reuses the slot of a killed call without its reply, and the two then arrive together.
  if (reply != replies_.end() && reply->second.sequence + 1 == sequence &&
      reply->second.time < time) {
    bounds.predecessor_reply_time = reply->second.time;
    latest_received_reply_time_ = std::max(latest_received_reply_time_, reply->second.time);
  }
  bounds.latest_received_reply_time = latest_received_reply_time_;
  return bounds;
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
