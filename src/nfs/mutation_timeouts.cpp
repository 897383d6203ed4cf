#include "nfs/mutation_timeouts.h"

#include <algorithm>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/wait_list.h"

namespace reelfs::nfs {
namespace {

constexpr Duration kTimeSamplingInterval = 100ms;
constexpr Duration kMaximumMutationTimeout = 64s;
// Linux repeats a request after at most 15 s.
constexpr Duration kMaximumRepetitionDelay = 20s;
constexpr size_t kMaximumRaisedTimeoutCount = 65536;

}  // namespace

Task<> MutationTimeouts::sample_time() {
  last_sample_time_ = get_loop().get_time();
  while (true) {
    previous_sample_time_ = std::exchange(last_sample_time_, get_loop().get_time());
    if (const TimePoint start_time = estimate_arrival_time(); start_time < last_sample_time_) {
      pause_start_time_ = start_time;
      pause_duration_ = last_sample_time_ - start_time;
    }
    co_await sleep_for(kTimeSamplingInterval);
  }
}

TimePoint MutationTimeouts::estimate_arrival_time() const {
  return std::min(get_loop().get_time(), previous_sample_time_ + 2 * kTimeSamplingInterval);
}

Duration MutationTimeouts::get_pause_since(TimePoint time) const {
  // The sample that ends a pause may still be due.
  const TimePoint start_time = last_sample_time_ + 2 * kTimeSamplingInterval;
  return std::max(get_loop().get_time() - std::max(start_time, time),
                  pause_start_time_ >= time ? pause_duration_ : Duration());
}

Duration RaisedTimeouts::RecentLatency::get_value() const {
  return get_loop().get_time() < end_time_ ? value_ : Duration();
}

void RaisedTimeouts::RecentLatency::add_sample(Duration latency) {
  latency = std::min(latency, kMaximumMutationTimeout / 2);
  const TimePoint end_time = get_loop().get_time() + 2 * latency;
  if (end_time < end_time_) return;
  value_ = latency;
  end_time_ = end_time;
}

Duration RaisedTimeouts::get_base_timeout(const Attempt& attempt) const {
  const auto position = raised_timeouts_.find({attempt.client, attempt.digest});
  if (position == raised_timeouts_.end()) return kInitialMutationTimeout;
  const Duration delay = attempt.arrival_time - position->second.refusal_time;
  const bool may_be_repetition = delay >= Duration() && delay <= kMaximumRepetitionDelay;
  return may_be_repetition ? position->second.timeout : kInitialMutationTimeout;
}

RaisedTimeouts::Timeouts RaisedTimeouts::get_timeouts(const Attempt& attempt,
                                                      bool is_rename) const {
  const std::scoped_lock lock(mutex_);
  const Duration base = get_base_timeout(attempt);
  const Duration total = base + 2 * (is_rename ? peak_latency_ : sustained_latency_).get_value();
  return {is_rename ? total : base, total};
}

Duration RaisedTimeouts::get_peak_latency() const {
  const std::scoped_lock lock(mutex_);
  return peak_latency_.get_value();
}

void RaisedTimeouts::record_reply(const Attempt& attempt, bool was_delayed, Duration latency,
                                  Duration earlier_peak_latency) {
  const std::scoped_lock lock(mutex_);
  peak_latency_.add_sample(latency);
  sustained_latency_.add_sample(std::min(latency, earlier_peak_latency));
  const std::pair key{attempt.client, attempt.digest};
  const Duration timeout = get_base_timeout(attempt);
  if (const auto entry = raised_timeouts_.find(key); entry != raised_timeouts_.end()) {
    if (was_delayed && attempt.arrival_time < entry->second.refusal_time) return;
    raised_timeouts_.erase(entry);
  }
  if (!was_delayed) return;
  if (raised_timeouts_.size() >= kMaximumRaisedTimeoutCount) raised_timeouts_.clear();
  raised_timeouts_[key] = {std::min(2 * timeout, kMaximumMutationTimeout), get_loop().get_time()};
}

}  // namespace reelfs::nfs
