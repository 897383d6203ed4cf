#include "failover/reachability_monitor.h"

#include <algorithm>

namespace reelfs::failover {
namespace {

using Hosts = ReachabilityMonitor::Hosts;

constexpr size_t kMaximumSampledHostCount = 8;
// The connections of unreachable clients close, so a silent sample is kept for this many rounds.
constexpr int kSilentSampleRoundCount = 15;

void add_client_hosts(const HolderReport& report, Hosts& hosts) {
  for (const AddressReport& address : report.addresses) {
    if (!address.is_held) continue;
    for (const ClientConnection& connection : address.connections) {
      if (hosts.size() == kMaximumSampledHostCount) return;
      if (std::ranges::count(hosts, connection.client) == 0) hosts.push_back(connection.client);
    }
  }
}

bool has_common_host(const Hosts& left, const Hosts& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

}  // namespace

Hosts ReachabilityMonitor::select_probed_hosts(const HolderReport& own_report,
                                               Reports neighbor_reports, bool needs_sample) {
  Hosts connected_hosts;
  add_client_hosts(own_report, connected_hosts);
  // A node without clients may have none because nobody reaches it.
  if (connected_hosts.empty()) {
    for (const HolderReport* report : neighbor_reports) add_client_hosts(*report, connected_hosts);
  }
  if (!connected_hosts.empty()) last_connected_hosts_ = std::move(connected_hosts);
  if (confirmed_round_count_ == 0 && !needs_sample) {
    sampled_hosts_.clear();
  } else if (confirmed_round_count_ == 0 && silent_round_count_ % kSilentSampleRoundCount == 0) {
    sampled_hosts_ = last_connected_hosts_;
  }
  Hosts hosts = sampled_hosts_;
  for (const HolderReport* report : neighbor_reports)
    std::ranges::copy((report->*field_).silent_hosts, std::back_inserter(hosts));
  return hosts;
}

ClientReachability ReachabilityMonitor::finish_round(const Hosts& answered_hosts,
                                                     Reports neighbor_reports) {
  const bool is_silent =
      !sampled_hosts_.empty() && !has_common_host(sampled_hosts_, answered_hosts);
  silent_round_count_ = is_silent ? silent_round_count_ + 1 : 0;
  ClientReachability own;
  if (silent_round_count_ >= kRoundThreshold) own.silent_hosts = sampled_hosts_;
  bool is_confirmed = false;
  for (const HolderReport* report : neighbor_reports) {
    is_confirmed |= report->can_hold_addresses() &&
                    has_common_host(own.silent_hosts, (report->*field_).reached_hosts);
    own.add_reached_hosts(report->*field_, answered_hosts);
  }
  confirmed_round_count_ = is_confirmed ? confirmed_round_count_ + 1 : 0;
  return own;
}

}  // namespace reelfs::failover
