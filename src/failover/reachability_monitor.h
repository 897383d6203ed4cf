#pragma once

#include <span>
#include <vector>

#include "failover/messages.h"

namespace reelfs::failover {

// Detects that a node has lost the clients' network although its link is up. Silence alone proves
// nothing, because the clients may be down or ignore probes: a neighbor must reach one of them.
// It works in rounds, and does no I/O.
class ReachabilityMonitor {
 public:
  using Hosts = std::vector<Ipv4Address>;
  // The reports of the reachable neighbors.
  using Reports = std::span<const HolderReport* const>;

  // `field` is where the reports have the results of this monitor's protocol.
  explicit ReachabilityMonitor(ClientReachability HolderReport::* field) : field_(field) {}

  [[nodiscard]] bool has_known_hosts() const { return !last_connected_hosts_.empty(); }
  // `host` is the sample until a client connects.
  void set_initial_host(Ipv4Address host) { last_connected_hosts_ = {host}; }
  // Returns the silent clients of the node's neighbors, and if `needs_sample`, some of its own.
  Hosts select_probed_hosts(const HolderReport& own_report, Reports neighbor_reports,
                            bool needs_sample);
  // Returns what the node reports after `answered_hosts` have answered in this round.
  ClientReachability finish_round(const Hosts& answered_hosts, Reports neighbor_reports);
  [[nodiscard]] bool has_lost_clients() const { return confirmed_round_count_ >= kRoundThreshold; }

 private:
  static constexpr int kRoundThreshold = 3;

  ClientReachability HolderReport::* field_;
  Hosts sampled_hosts_;
  // The last sample that was not empty. A client that cannot connect is in no report.
  Hosts last_connected_hosts_;
  // Consecutive rounds in which no sampled host answered, and those in which a neighbor also
  // reached one.
  uint64_t silent_round_count_ = 0;
  uint64_t confirmed_round_count_ = 0;
};

}  // namespace reelfs::failover
