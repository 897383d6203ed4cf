// Finds the nodes that work but answer slowly, so that they lead no shard. See
// journal/design/slow-nodes.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace reelfs::controller {

class SlowNodeDetector {
 public:
  // A node without leaderships reports nothing, so it gets them back after this time and is
  // measured again. It is longer than BalancedRates::kHoldTime, for the same reason.
  static constexpr Duration kHoldTime = 15min;

  // The remaining hold time of each slow node. It is rounded down to minutes, so that it changes
  // rarely and no change of the controller's leader extends it.
  using Holds = std::map<NodeId, Duration>;

  [[nodiscard]] Holds list_holds(TimePoint now) const;
  // Takes over the holds of an earlier leader of the controller.
  void restore_holds(const Holds& holds, TimePoint now);
  // `latency` is that of the ReadIndex rounds of one lane of `node`.
  void record_latency(NodeId node, Duration latency);
  // Evaluates the latencies that were recorded since the last call, in a cluster of `node_count`
  // active nodes.
  void update_nodes(size_t node_count, TimePoint now);
  [[nodiscard]] std::set<NodeId> list_slow_nodes() const;

 private:
  // Of the fastest lane. One slow lane has a hot shard, which would be as slow on another node.
  std::map<NodeId, Duration> latencies_;
  std::map<NodeId, TimePoint> hold_end_times_;
};

}  // namespace reelfs::controller
