#pragma once

#include <map>
#include <optional>
#include <vector>

#include "failover/reachability_monitor.h"

namespace reelfs::failover {

// Detects a client that answers a neighbor but not this node, although other clients may answer it.
// It probes all connected clients in turn. It works in rounds, and does no I/O.
class PartialLossMonitor {
 public:
  using Hosts = ReachabilityMonitor::Hosts;
  using Reports = ReachabilityMonitor::Reports;

  // Returns some of the node's clients, and the silent ones of its neighbors.
  Hosts select_probed_hosts(const HolderReport& own_report, Reports neighbor_reports);
  // Returns what the node reports after `answered_hosts` have answered in this round.
  ClientReachability finish_round(const Hosts& answered_hosts, Reports neighbor_reports);
  [[nodiscard]] std::optional<Ipv4Address> find_lost_host() const;

 private:
  // A client that has not answered since its turn began.
  struct ProbedHost {
    uint64_t silent_round_count = 0;
    // The rounds in which a neighbor reached it, and the consecutive ones in which none did.
    uint64_t confirmed_round_count = 0;
    int unconfirmed_round_count = 0;
  };

  std::map<Ipv4Address, ProbedHost> probed_hosts_;
  // The clients that have not had their turn in this pass.
  Hosts queued_hosts_;
};

}  // namespace reelfs::failover
