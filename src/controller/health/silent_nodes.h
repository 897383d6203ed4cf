#pragma once

#include <map>
#include <vector>

#include "base/time.h"
#include "topology/cluster_map.h"

namespace reelfs::controller {

// Lists the nodes that callers should not wait for. The list is a hint, and moves no replica. See
// journal/performance/failover-stalls.md. Performs no I/O.
class SilentNodeDetector {
 public:
  explicit SilentNodeDetector(Duration report_interval) : report_interval_(report_interval) {}

  void record_report(NodeId node, TimePoint now) { nodes_[node] = {now}; }
  // Notes that `observer` has stopped receiving the heartbeats of `node`.
  void record_silence(NodeId node, NodeId observer, TimePoint now);
  // Returns, in ascending order, the nodes that have missed a report, or that two others have found
  // silent since their last one.
  std::vector<NodeId> list_silent_nodes(const ClusterMap& map, TimePoint now);

 private:
  struct Record {
    // The time of the last report, or else when this record was created.
    TimePoint report_time;
    std::map<NodeId, TimePoint> observation_times;
    bool is_silence_confirmed = false;
  };

  Duration report_interval_;
  std::map<NodeId, Record> nodes_;
};

}  // namespace reelfs::controller
