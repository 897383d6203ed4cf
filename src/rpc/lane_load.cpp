#include "rpc/lane_load.h"

#include <algorithm>
#include <utility>

namespace reelfs::rpc {
namespace {

constexpr Duration kInteractiveReportDuration = 100ms;
constexpr Duration kBacklogCountPeriod = 1s;

}  // namespace

void LaneLoad::record_interactive_hops(uint8_t hop_count, TimePoint now) {
  if (hop_count == 0) return;
  last_interactive_time_ = now;
  if (hop_count > 1) report_end_times_.at(hop_count - 2) = now + kInteractiveReportDuration;
}

uint8_t LaneLoad::get_interactive_hops(const Connection& connection, const EventLoop& loop) const {
  if (last_interactive_time_ == TimePoint::min()) return 0;
  const TimePoint now = loop.get_time();
  uint8_t hop_count = kMaximumInteractiveHopCount;
  while (hop_count > 0 && now >= report_end_times_[hop_count - 1]) --hop_count;
  // Releases before 0.5.0 close the connection at such a frame. The handshake reveals the release.
  if (hop_count == 0 || connection.get_peer_identity().name.empty() ||
      connection.get_transport_version() < kNewestTransportVersion)
    return 0;
  return hop_count;
}

void LaneLoad::count_backlogged_connection(int64_t& counted_period, TimePoint now) {
  advance_period(now);
  if (std::exchange(counted_period, period_) != period_) ++backlogged_count_;
}

size_t LaneLoad::get_backlogged_connection_count(TimePoint now) {
  advance_period(now);
  return std::max(backlogged_count_, previous_backlogged_count_);
}

void LaneLoad::advance_period(TimePoint now) {
  const int64_t period = now.time_since_epoch() / kBacklogCountPeriod;
  if (period == period_) return;
  previous_backlogged_count_ = period == period_ + 1 ? backlogged_count_ : 0;
  backlogged_count_ = 0;
  period_ = period;
}

}  // namespace reelfs::rpc
