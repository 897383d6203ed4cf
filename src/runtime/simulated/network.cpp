#include "runtime/simulated/network.h"

#include "runtime/simulated/socket.h"

namespace reelfs {

void SimulatedNetwork::block_link(const SimulatedHost& source, const SimulatedHost& destination) {
  blocked_links_.emplace(&source, &destination);
}

void SimulatedNetwork::partition_hosts(const Hosts& left, const Hosts& right) {
  for (const SimulatedHost* left_host : left) {
    for (const SimulatedHost* right_host : right) {
      block_link(*left_host, *right_host);
      block_link(*right_host, *left_host);
    }
  }
}

void SimulatedNetwork::heal_partitions() {
  constexpr Duration kMaximumRetransmissionDelay = 50ms;
  blocked_links_.clear();
  isolated_hosts_.clear();
  firewalled_hosts_.clear();
  for (auto& socket : std::exchange(blocked_sockets_, {})) {
    scheduler_.schedule_event(
        scheduler_.get_random().generate_duration({}, kMaximumRetransmissionDelay),
        [socket = std::move(socket)] { socket->retransmit_packets(); });
  }
}

const NetworkConditions& SimulatedNetwork::get_conditions(const SimulatedHost& source,
                                                          const SimulatedHost& destination) const {
  return &source == &destination ? loopback_conditions_ : conditions_;
}

bool SimulatedNetwork::is_link_blocked(const SimulatedHost& source,
                                       const SimulatedHost& destination) const {
  return &source != &destination &&
         (isolated_hosts_.contains(&source) || isolated_hosts_.contains(&destination) ||
          blocked_links_.contains({&source, &destination}));
}

SimulatedHost* SimulatedNetwork::find_host(const std::string& address) const {
  auto found = hosts_.find(address);
  if (found == hosts_.end()) found = hosts_.find(address.substr(0, address.rfind(':')));
  return found == hosts_.end() ? nullptr : found->second;
}

}  // namespace reelfs
