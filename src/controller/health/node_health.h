// Finds the nodes that work, but delay their callers. See journal/design/node-demotion.md. Performs
// no I/O, and affects only placement.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace reelfs::controller {

enum class DemotionCause : uint8_t {
  // It is starved of CPU time, or pauses often.
  kLoopLag,
  // It reaches several nodes only through others.
  kPartialConnection,
  // It has crashed or been cut off repeatedly.
  kRepeatedSilence,
};

// Returns a clause about the node.
[[nodiscard]] std::string_view describe_demotion_cause(DemotionCause cause);

struct NodeHealth {
  // The time that its event loops have lost during NodeHealthClassifier::kWindow.
  Duration loop_lag{};
  // A demoted node leads only the shards that no other voter can, and redirects its mounts.
  bool is_demoted = false;
  // Of the current demotion.
  DemotionCause cause = DemotionCause::kLoopLag;
  // The nodes that have become silent three times within a minute. Each node counts this, since
  // the controller's leader may be one of them.
  std::vector<NodeId> flapping_peers;

  friend bool operator==(const NodeHealth&, const NodeHealth&) = default;
};

// What the controller tells one node about the others.
struct PeerHealth {
  // The upper quartile of those that are not demoted. Absent unless half of them have reported.
  std::optional<Duration> loop_lag;
  // True if a third of the nodes is demoted without the recipient.
  bool is_demotion_limit_reached = false;
  // True if another node has it in NodeHealth::flapping_peers.
  bool is_recipient_flapping = false;

  friend bool operator==(const PeerHealth&, const PeerHealth&) = default;
};

// `reports` has the recent reports of a cluster of `node_count` nodes.
[[nodiscard]] PeerHealth summarize_peer_health(const std::map<NodeId, NodeHealth>& reports,
                                               NodeId recipient, size_t node_count);

// Decides whether its own node is demoted. The state is not in the controller, whose leader may be
// on that node.
class NodeHealthClassifier {
 public:
  static constexpr Duration kWindow = 30s;
  // A demotion lasts this long after its cause. The time doubles with each demotion.
  static constexpr Duration kFirstHoldTime = 30s;
  static constexpr Duration kMaximumHoldTime = 16min;

  void record_peers(const PeerHealth& peers, TimePoint now);
  // `nodes` is the list of SilentNodeDetector, and `previous_nodes` the one that it replaces.
  void record_silent_nodes(std::span<const NodeId> nodes, std::span<const NodeId> previous_nodes,
                           TimePoint now);
  // `lag` is the time lost since the previous call, which was about a second ago.
  void record_lag(Duration lag, TimePoint now);
  // Called as often as record_lag.
  void record_connectivity(bool is_partly_connected, TimePoint now);

  [[nodiscard]] NodeHealth get_health(TimePoint now) const;
  // Zero unless the node is demoted.
  [[nodiscard]] Duration get_remaining_hold_time(TimePoint now) const;

 private:
  struct Sample {
    TimePoint time;
    Duration lag;
  };

  void extend_demotion(DemotionCause cause, TimePoint now);
  [[nodiscard]] Duration sum_lag() const;
  [[nodiscard]] bool has_lagged_repeatedly() const;

  std::deque<Sample> samples_;
  PeerHealth peers_;
  // The starts of each node's latest silences.
  std::map<NodeId, std::vector<TimePoint>> silence_times_;
  TimePoint peer_report_time_ = TimePoint::min();
  bool was_partly_connected_ = false;
  DemotionCause cause_{};
  Duration hold_time_{};
  TimePoint hold_end_time_ = TimePoint::min();
};

}  // namespace reelfs::controller
