#include "rpc/cluster_clock.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace reelfs::rpc {
namespace {

constexpr Duration kClockSampleWindow = 2s;
// The clock of a failed node still decides between the two others of a three-node cluster.
constexpr Duration kClockSampleLifetime = 1min;
constexpr Duration kClockRefreshInterval = 10ms;
// Later times are ignored, so that no sum or difference of offsets overflows.
constexpr WallTime kMaximumSampleTime{Duration::max() / 2};

bool is_within_tolerance(Duration error) { return std::chrono::abs(error) <= kClockTolerance; }

}  // namespace

void ClusterClock::PeerClock::record_sample(WallTime sent_time, TimePoint now) {
  if (sent_time < WallTime() || sent_time > kMaximumSampleTime) return;
  if (!window_start_time_ || now - *window_start_time_ >= kClockSampleWindow) {
    window_start_time_ = now;
    previous_window_offset_ = std::exchange(window_offset_, Duration::min());
  }
  window_offset_ = std::max(window_offset_, sent_time.time_since_epoch() - now.time_since_epoch());
}

std::optional<Duration> ClusterClock::PeerClock::estimate_offset(TimePoint now) const {
  if (!window_start_time_ || now - *window_start_time_ >= kClockSampleLifetime) return std::nullopt;
  return std::max(window_offset_, previous_window_offset_);
}

WallTime ClusterClock::get_time() {
  const TimePoint now = loop_.get_time();
  refresh_offsets(now);
  const WallTime origin(now.time_since_epoch());
  const WallTime own_time = loop_.get_wall_time();
  WallTime time = origin + leading_peer_offset_.value_or(median_offset_);
  if (is_within_tolerance(own_time - origin - median_offset_)) {
    time = leading_peer_offset_ ? std::max(time, own_time) : own_time;
  }
  const bool has_stepped_back = latest_time_ - time > 2 * kClockTolerance;
  latest_time_ = has_stepped_back ? time : std::max(time, latest_time_ + Duration(1));
  return latest_time_;
}

Duration ClusterClock::get_own_clock_error() {
  refresh_offsets(loop_.get_time());
  const Duration error = read_own_offset() - median_offset_;
  return is_within_tolerance(error) ? Duration() : error;
}

// The wall clock is read first, so that a preemption lowers the result, as a delay does for a peer.
Duration ClusterClock::read_own_offset() const {
  const WallTime wall_time = loop_.get_wall_time();
  return wall_time.time_since_epoch() - loop_.get_time().time_since_epoch();
}

void ClusterClock::refresh_offsets(TimePoint now) {
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + kClockRefreshInterval;
  std::vector<Duration> peer_offsets;
  for (const auto& [address, clock] : peer_clocks_) {
    if (const auto offset = clock.estimate_offset(now)) peer_offsets.push_back(*offset);
  }
  std::vector<Duration> offsets = peer_offsets;
  offsets.push_back(read_own_offset());
  std::ranges::sort(offsets);
  // Of the two medians of an even count, the one that continues the current time is taken.
  median_offset_ = std::ranges::min(
      offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2], {},
      [this](Duration offset) { return std::chrono::abs(offset - median_offset_); });
  std::erase_if(peer_offsets,
                [this](Duration offset) { return !is_within_tolerance(offset - median_offset_); });
  leading_peer_offset_ =
      peer_offsets.empty() ? std::nullopt : std::optional(std::ranges::max(peer_offsets));
}

}  // namespace reelfs::rpc
