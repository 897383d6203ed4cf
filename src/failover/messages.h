#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "failover/host_network.h"
#include "rpc/method.h"

namespace reelfs::failover {

// An address that a node holds or has held.
struct AddressReport {
  Ipv4Address address;
  bool is_held = false;
  // Random, and new each time that the node takes the address.
  uint64_t takeover_id = 0;
  // Ordered. They remain after a release, for the next holder.
  std::vector<ClientConnection> connections;
};

// See ReachabilityMonitor.
struct ClientReachability {
  // Clients that do not answer this node, which its neighbors then probe.
  std::vector<Ipv4Address> silent_hosts;
  // The silent hosts of its neighbors that answer this node.
  std::vector<Ipv4Address> reached_hosts;

  void add_reached_hosts(const ClientReachability& neighbor,
                         const std::vector<Ipv4Address>& answered_hosts) {
    for (const Ipv4Address host : neighbor.silent_hosts) {
      if (std::ranges::count(answered_hosts, host) > 0) reached_hosts.push_back(host);
    }
  }
  friend bool operator==(const ClientReachability&, const ClientReachability&) = default;
};

struct HolderReport {
  // Random, and new after each change.
  uint64_t version = 0;
  // True if the node takes the addresses that no better candidate takes.
  bool is_eligible = false;
  std::vector<AddressReport> addresses;
  ClientReachability reachability;
  ClientReachability arp_reachability;
  // See PartialLossMonitor. This and is_fallback require feature version 5.
  ClientReachability partial_reachability;
  // Set instead of is_eligible while the node has lost some of its clients. Every eligible
  // candidate is then a better one.
  bool is_fallback = false;

  [[nodiscard]] bool can_hold_addresses() const { return is_eligible || is_fallback; }
  // Returns nullptr if the node has never held `address`.
  [[nodiscard]] const AddressReport* find_address(Ipv4Address address) const {
    const auto found = std::ranges::find(addresses, address, &AddressReport::address);
    return found == addresses.end() ? nullptr : &*found;
  }
  [[nodiscard]] bool is_holding(Ipv4Address address) const {
    const AddressReport* const report = find_address(address);
    return report != nullptr && report->is_held;
  }
};

// To lane 0 of a neighbor. The response is nullopt if the report still has `known_version`.
struct GetHolderReportRequest {
  static constexpr MethodId kMethod{190};
  using Response = std::optional<HolderReport>;

  uint64_t known_version = 0;
  // Delays the response until the report changes, for a limited time.
  bool should_wait = false;
  // Asks for the report of this neighbor of the receiver instead. From feature version 5.
  std::optional<NodeId> relay_target;
};

}  // namespace reelfs::failover
