#include "nfs/mutation_timeouts.h"

#include <algorithm>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/wait_list.h"

namespace reelfs::nfs {
namespace {

constexpr Duration kTimeSamplingInterval = 100ms;
constexpr Duration kInitialMutationTimeout = 250ms;
constexpr Duration kMaximumMutationTimeout = 64s;
constexpr size_t kMaximumRaisedTimeoutCount = 65536;

}  // namespace

Task<> MutationTimeouts::sample_time() {
  last_sample_time_ = get_loop().get_time();
  while (true) {
    previous_sample_time_ = std::exchange(last_sample_time_, get_loop().get_time());
    co_await sleep_for(kTimeSamplingInterval);
  }
}

TimePoint MutationTimeouts::estimate_arrival_time() const {
  return std::min(get_loop().get_time(), previous_sample_time_ + 2 * kTimeSamplingInterval);
}

Duration RaisedTimeouts::get_timeout(RequestDigest digest, bool is_rename) const {
  const std::scoped_lock lock(mutex_);
  const auto position = raised_timeouts_.find(digest);
  const Duration timeout =
      position == raised_timeouts_.end() ? kInitialMutationTimeout : position->second;
  const bool is_extended = is_rename && get_loop().get_time() < rename_extension_end_time_;
  return is_extended ? timeout + rename_extension_ : timeout;
}

void RaisedTimeouts::record_rename_latency(Duration latency) {
  const Duration extension = std::min(2 * latency, kMaximumMutationTimeout);
  const TimePoint end_time = get_loop().get_time() + extension;
  const std::scoped_lock lock(mutex_);
  if (end_time < rename_extension_end_time_) return;
  rename_extension_ = extension;
  rename_extension_end_time_ = end_time;
}

void RaisedTimeouts::record_reply(RequestDigest digest, bool was_delayed) {
  const Duration timeout = get_timeout(digest);
  const std::scoped_lock lock(mutex_);
  raised_timeouts_.erase(digest);
  if (!was_delayed) return;
  if (raised_timeouts_.size() >= kMaximumRaisedTimeoutCount) raised_timeouts_.clear();
  raised_timeouts_[digest] = std::min(2 * timeout, kMaximumMutationTimeout);
}

}  // namespace reelfs::nfs
