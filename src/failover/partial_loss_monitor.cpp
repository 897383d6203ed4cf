#include "failover/partial_loss_monitor.h"

#include <algorithm>

namespace reelfs::failover {
namespace {

// A client that answers takes two rounds.
constexpr size_t kMaximumProbedHostCount = 48;
constexpr uint64_t kSilentRoundThreshold = 3;
constexpr uint64_t kConfirmedRoundThreshold = 3;
// The turn of a client that no node reaches, as after its shutdown, ends after this many rounds.
constexpr int kMaximumUnconfirmedRoundCount = 8;

// The order spreads each subnet over the whole pass.
PartialLossMonitor::Hosts list_connected_hosts(const HolderReport& report) {
  PartialLossMonitor::Hosts hosts;
  for (const AddressReport& address : report.addresses) {
    if (!address.is_held) continue;
    for (const ClientConnection& connection : address.connections)
      hosts.push_back(connection.client);
  }
  std::ranges::sort(hosts, {}, [](Ipv4Address host) { return uint32_t{host.value * 0x9e3779b1U}; });
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

}  // namespace

PartialLossMonitor::Hosts PartialLossMonitor::select_probed_hosts(const HolderReport& own_report,
                                                                  Reports neighbor_reports) {
  if (queued_hosts_.empty()) queued_hosts_ = list_connected_hosts(own_report);
  while (!queued_hosts_.empty() && probed_hosts_.size() < kMaximumProbedHostCount) {
    probed_hosts_.try_emplace(queued_hosts_.back());
    queued_hosts_.pop_back();
  }
  Hosts hosts;
  for (const auto& [host, state] : probed_hosts_) hosts.push_back(host);
  for (const HolderReport* report : neighbor_reports)
    std::ranges::copy(report->partial_reachability.silent_hosts, std::back_inserter(hosts));
  return hosts;
}

ClientReachability PartialLossMonitor::finish_round(const Hosts& answered_hosts,
                                                    Reports neighbor_reports) {
  for (const Ipv4Address host : answered_hosts) probed_hosts_.erase(host);
  ClientReachability own;
  for (auto& [host, state] : probed_hosts_) {
    ++state.unconfirmed_round_count;
    if (++state.silent_round_count < kSilentRoundThreshold) continue;
    own.silent_hosts.push_back(host);
    if (std::ranges::any_of(neighbor_reports, [address = host](const HolderReport* report) {
          return std::ranges::count(report->partial_reachability.reached_hosts, address) > 0;
        })) {
      ++state.confirmed_round_count;
      state.unconfirmed_round_count = 0;
    }
  }
  std::erase_if(probed_hosts_, [](const auto& entry) {
    return entry.second.unconfirmed_round_count >= kMaximumUnconfirmedRoundCount;
  });
  for (const HolderReport* report : neighbor_reports)
    own.add_reached_hosts(report->partial_reachability, answered_hosts);
  return own;
}

std::optional<Ipv4Address> PartialLossMonitor::find_lost_host() const {
  for (const auto& [host, state] : probed_hosts_) {
    if (state.confirmed_round_count >= kConfirmedRoundThreshold) return host;
  }
  return std::nullopt;
}

}  // namespace reelfs::failover
