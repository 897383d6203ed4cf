#pragma once

#include <map>
#include <vector>

#include "controller/health/node_status.h"

namespace reelfs::controller {

// What a node needs to know about the disks of the cluster.
struct DiskSummary {
  // For the metadata disk. See DiskMonitor::set_peer_latencies.
  DiskLatencies peer_latencies;
  UnhealthyDisks unhealthy_disks;
  DiskLatencies data_disk_peer_latencies;
};

// The recent disk reports of all nodes. Performs no I/O.
class DiskTable {
 public:
  explicit DiskTable(Duration report_lifetime) : report_lifetime_(report_lifetime) {}

  // Returns true if a disk has become healthy or unhealthy.
  bool record_report(const NodeStatus& status, TimePoint now);
  // The peer latencies are the lower medians of the other nodes' disks of the same kind that have
  // had operations. The kinds are data disks, metadata disks beside data disks, and single disks.
  [[nodiscard]] DiskSummary summarize_disks(NodeId recipient, TimePoint now) const;

 private:
  struct Record {
    UnhealthyDisks unhealthy_disks;
    DiskLatencies latencies;
    std::vector<DiskLatencies> data_disk_latencies;
    TimePoint report_time;
  };

  Duration report_lifetime_;
  // Indexed by NodeId.
  std::vector<Record> records_;
};

}  // namespace reelfs::controller
