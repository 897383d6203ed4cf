#pragma once

#include <vector>

#include "topology/cluster_map.h"

namespace reelfs::controller {

// What a node needs to know about the disks of the cluster.
struct DiskSummary {
  // See DiskMonitor::set_peer_latencies.
  DiskLatencies peer_latencies;
  UnhealthyDisks unhealthy_disks;
};

// The recent disk reports of all nodes. Performs no I/O.
class DiskTable {
 public:
  explicit DiskTable(Duration report_lifetime) : report_lifetime_(report_lifetime) {}

  // Returns true if the disk has become healthy or unhealthy.
  bool record_report(NodeId node, const DiskReport& report, TimePoint now);
  // The peer latencies are the lower medians of the other nodes that have had operations.
  [[nodiscard]] DiskSummary summarize_disks(NodeId recipient, TimePoint now) const;

 private:
  struct Record {
    DiskCondition condition = DiskCondition::kHealthy;
    DiskLatencies latencies;
    TimePoint report_time;
  };

  Duration report_lifetime_;
  // Indexed by NodeId.
  std::vector<Record> records_;
};

}  // namespace reelfs::controller
