#include "controller/health/node_health.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace reelfs::controller {
namespace {

constexpr Duration kSignificantLag = 100ms;
// One pause can fall into two samples, and does not predict another.
constexpr ptrdiff_t kEarlierLagCount = 2;
constexpr int kPeerLagFactor = 4;
constexpr size_t kNodesPerDemotedNode = 3;
constexpr size_t kFlappingSilenceCount = 3;
constexpr Duration kFlappingWindow = 1min;
// After this time without a demotion, the hold time starts again from kFirstHoldTime.
constexpr Duration kHoldTimeRetention = 60min;

}  // namespace

std::string_view describe_demotion_cause(DemotionCause cause) {
  if (cause == DemotionCause::kPartialConnection) return "it cannot connect to several other nodes";
  if (cause == DemotionCause::kRepeatedSilence) return "it has stopped answering repeatedly";
  return "it has paused repeatedly or lacks CPU time";
}

PeerHealth summarize_peer_health(const std::map<NodeId, NodeHealth>& reports, NodeId recipient,
                                 size_t node_count) {
  const bool is_recipient_demoted = reports.contains(recipient) && reports.at(recipient).is_demoted;
  std::vector<Duration> lags;
  size_t demoted_count = 0;
  bool is_flapping = false;
  for (const auto& [node, health] : reports) {
    if (node == recipient) continue;
    if (!health.is_demoted) {
      is_flapping |= std::ranges::count(health.flapping_peers, recipient) > 0;
      lags.push_back(health.loop_lag);
    } else if (!is_recipient_demoted || node < recipient) {
      // If too many nodes have demoted themselves at once, those with the lowest ids remain.
      ++demoted_count;
    }
  }
  PeerHealth peers{.is_demotion_limit_reached = demoted_count >= node_count / kNodesPerDemotedNode,
                   .is_recipient_flapping = is_flapping};
  std::ranges::sort(lags);
  if (!lags.empty() && lags.size() >= node_count / 2) peers.loop_lag = lags[lags.size() * 3 / 4];
  return peers;
}

void NodeHealthClassifier::record_peers(const PeerHealth& peers, TimePoint now) {
  peers_ = peers;
  peer_report_time_ = now;
  if (peers.is_demotion_limit_reached) hold_end_time_ = std::min(hold_end_time_, now);
  if (peers.is_recipient_flapping) extend_demotion(DemotionCause::kRepeatedSilence, now);
}

void NodeHealthClassifier::record_silent_nodes(std::span<const NodeId> nodes,
                                               std::span<const NodeId> previous_nodes,
                                               TimePoint now) {
  for (const NodeId node : nodes) {
    if (std::ranges::count(previous_nodes, node) > 0) continue;
    std::vector<TimePoint>& times = silence_times_[node];
    if (times.size() == kFlappingSilenceCount) times.erase(times.begin());
    times.push_back(now);
  }
}

void NodeHealthClassifier::record_lag(Duration lag, TimePoint now) {
  while (!samples_.empty() && samples_.front().time + kWindow <= now) samples_.pop_front();
  if (lag >= kSignificantLag && has_lagged_repeatedly())
    extend_demotion(DemotionCause::kLoopLag, now);
  samples_.push_back({now, lag});
}

// A failover can use relays for a moment, so one sample is not enough.
void NodeHealthClassifier::record_connectivity(bool is_partly_connected, TimePoint now) {
  if (std::exchange(was_partly_connected_, is_partly_connected) && is_partly_connected)
    extend_demotion(DemotionCause::kPartialConnection, now);
}

void NodeHealthClassifier::extend_demotion(DemotionCause cause, TimePoint now) {
  if (peers_.is_demotion_limit_reached) return;
  if (now >= hold_end_time_ + kHoldTimeRetention) hold_time_ = {};
  if (now >= hold_end_time_) {
    hold_time_ = std::clamp(2 * hold_time_, kFirstHoldTime, kMaximumHoldTime);
    cause_ = cause;
  } else if (cause != DemotionCause::kRepeatedSilence) {
    // The other causes also make a node seem silent.
    cause_ = cause;
  }
  hold_end_time_ = now + hold_time_;
}

NodeHealth NodeHealthClassifier::get_health(TimePoint now) const {
  NodeHealth health{sum_lag(), now < hold_end_time_, cause_};
  for (const auto& [node, times] : silence_times_) {
    if (times.size() == kFlappingSilenceCount && now < times.front() + kFlappingWindow)
      health.flapping_peers.push_back(node);
  }
  return health;
}

Duration NodeHealthClassifier::get_remaining_hold_time(TimePoint now) const {
  return std::max(hold_end_time_, now) - now;
}

Duration NodeHealthClassifier::sum_lag() const {
  Duration sum{};
  for (const Sample& sample : samples_) sum += sample.lag;
  return sum;
}

// A sample that is newer than the peers' figure may show an overload that they share.
bool NodeHealthClassifier::has_lagged_repeatedly() const {
  Duration sum{};
  ptrdiff_t lag_count = 0;
  for (const Sample& sample : samples_) {
    if (sample.time > peer_report_time_) break;
    sum += sample.lag;
    if (sample.lag >= kSignificantLag) ++lag_count;
  }
  return lag_count >= kEarlierLagCount && peers_.loop_lag &&
         sum > kPeerLagFactor * *peers_.loop_lag;
}

}  // namespace reelfs::controller
