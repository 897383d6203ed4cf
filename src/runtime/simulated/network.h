#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/simulated/scheduler.h"

namespace reelfs {

class SimulatedHost;
class SimulatedSocket;

// Probabilities apply to each frame. Traffic within one host is exempt.
struct NetworkConditions {
  Duration minimum_delay = 50us;
  Duration maximum_delay = 250us;
  uint64_t bytes_per_second = 1'000'000'000;
  double loss_probability = 0;
  double duplication_probability = 0;
  double reorder_probability = 0;
  double reset_probability = 0;
  // The extra delay of reordered frames and of duplicates.
  Duration maximum_reorder_delay = 20ms;
};

// The links between hosts. As with TCP, frames on a blocked link are not lost: they arrive after
// the partition ends, even if the sender has closed the connection or exited since.
class SimulatedNetwork {
 public:
  using Hosts = std::vector<const SimulatedHost*>;

  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  // Blocks one direction. Blocks accumulate until heal_partitions.
  void block_link(const SimulatedHost& source, const SimulatedHost& destination);
  // Blocks both directions between the two groups. Other hosts still reach both.
  void partition_hosts(const Hosts& left, const Hosts& right);
  // Blocks both directions between `host` and every other host.
  void isolate_host(const SimulatedHost& host) { isolated_hosts_.insert(&host); }
  // Blocks only the connections that other hosts open to `host` from now on.
  void block_new_connections(const SimulatedHost& host) { firewalled_hosts_.insert(&host); }
  void heal_partitions();

  // The remaining methods serve hosts and sockets.
  Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] const NetworkConditions& get_conditions(const SimulatedHost& source,
                                                        const SimulatedHost& destination) const;
  [[nodiscard]] bool is_link_blocked(const SimulatedHost& source,
                                     const SimulatedHost& destination) const;
  [[nodiscard]] bool is_firewalled(const SimulatedHost& host) const {
    return firewalled_hosts_.contains(&host);
  }
  // `address` is "name:port", or a host name that stands for all ports.
  void bind_address(const std::string& address, SimulatedHost& host) { hosts_[address] = &host; }
  [[nodiscard]] SimulatedHost* find_host(const std::string& address) const;
  void add_blocked_socket(std::shared_ptr<SimulatedSocket> socket) {
    blocked_sockets_.push_back(std::move(socket));
  }

 private:
  Scheduler& scheduler_;
  NetworkConditions conditions_;
  NetworkConditions loopback_conditions_{.minimum_delay = 5us, .maximum_delay = 20us};
  std::map<std::string, SimulatedHost*> hosts_;
  // These three are never iterated, so pointer order has no effect.
  std::set<std::pair<const SimulatedHost*, const SimulatedHost*>> blocked_links_;
  std::set<const SimulatedHost*> isolated_hosts_;
  std::set<const SimulatedHost*> firewalled_hosts_;
  std::vector<std::shared_ptr<SimulatedSocket>> blocked_sockets_;
};

}  // namespace reelfs
