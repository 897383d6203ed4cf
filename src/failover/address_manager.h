#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "failover/messages.h"
#include "failover/options.h"
#include "failover/partial_loss_monitor.h"
#include "failover/reachability_monitor.h"
#include "failover/ring.h"
#include "rpc/endpoint.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"
#include "runtime/worker_pool.h"

namespace reelfs::failover {

using ConnectionTable = std::map<Ipv4Address, std::vector<ClientConnection>>;

// What a node knows of the cluster beyond its neighbors.
struct ClusterObserver {
  // Returns true if the leaders of most shards answer this node now.
  std::function<Task<bool>()> confirm_quorum;
  // According to the controller.
  std::function<bool(NodeId)> is_node_silent;
};

// Decides which floating addresses one node holds: those for which it is the best eligible
// candidate that it can reach, also through a third node. It watches only its neighbors in the
// ring, and uses no consensus. Two holders or none cost time but never correctness, because every
// node serves every client alike.
class AddressManager {
 public:
  // A node is eligible after it has had a quorum for this long.
  static constexpr Duration kEligibilityDelay = 2s;
  // How long the kernel keeps an address of a frozen process.
  static constexpr std::chrono::seconds kAddressLifetime{2};

  using CloseConnections = std::function<Task<>(Ipv4Address)>;

  // The node must already listen. `pool` has one thread. The owner cancels the handlers of
  // `endpoint` before it destroys the manager.
  AddressManager(Options options, NodeId node, rpc::Endpoint& endpoint, WorkerPool& pool,
                 CloseConnections close_connections, ClusterObserver cluster,
                 const ClusterMap& map);

  void set_map(const ClusterMap& map);
  void set_quorum(bool has_quorum);
  // Publishes the node's current connections to its neighbors.
  void set_connections(ConnectionTable connections);
  [[nodiscard]] std::vector<Ipv4Address> list_held_addresses() const;

 private:
  struct Neighbor {
    [[nodiscard]] bool is_reachable() const { return answers_directly || answers_through_relay; }

    rpc::Channel* channel = nullptr;
    bool answers_directly = false;
    bool answers_through_relay = false;
    // The latest one, also while the neighbor is unreachable.
    std::optional<HolderReport> report;
    TaskScope tasks;
  };
  struct HeldAddress {
    TimePoint takeover_time;
    TimePoint renewal_time;
    TimePoint announcement_time;
    // The last time at which the node was a candidate, or the substitute for all candidates.
    TimePoint responsibility_time;
    // True once a neighbor has taken the address, so that this node's connections are obsolete.
    bool is_superseded = false;
    // Those of the previous holders.
    std::set<ClientConnection> connections_to_tickle;
  };

  Task<Result<std::optional<HolderReport>>> get_report(GetHolderReportRequest request);
  void publish_report();
  AddressReport& get_own_report(Ipv4Address address);

  Task<> watch_neighbor(Neighbor& neighbor);
  Task<> watch_through_relays(NodeId node, Neighbor& neighbor);
  Task<bool> poll_neighbor(Neighbor& neighbor, bool should_wait);
  void accept_report(Neighbor& neighbor, HolderReport report);
  Task<bool> confirm_connectivity();

  Task<> probe_clients(ProbeProtocol protocol, ReachabilityMonitor& monitor,
                       ClientReachability& reported);
  void record_partial_loss(const ClientReachability& reachability);
  Task<> run_updates();
  Task<> release_addresses();
  Task<> take_addresses();
  Task<> renew_addresses();
  Task<> repeat_announcements();
  [[nodiscard]] bool is_responsible(Ipv4Address address) const;
  [[nodiscard]] bool should_hold(Ipv4Address address) const;
  Task<> take_address(Ipv4Address address);
  Task<bool> add_address(Ipv4Address address);
  Task<> announce_address(Ipv4Address address, HeldAddress& held);
  Task<bool> call_host(std::function<Status(HostNetwork&)> function);

  Options options_;
  NodeId node_;
  rpc::Endpoint& endpoint_;
  WorkerPool& pool_;
  CloseConnections close_connections_;
  ClusterObserver cluster_;
  std::optional<Ring> ring_;
  FeatureVersion feature_version_;
  std::optional<TimePoint> quorum_start_time_;
  TimePoint next_warning_time_;
  HolderReport report_;
  ReachabilityMonitor reachability_{&HolderReport::reachability};
  ReachabilityMonitor arp_reachability_{&HolderReport::arp_reachability};
  PartialLossMonitor partial_loss_;
  std::map<Ipv4Address, HeldAddress> held_addresses_;
  WaitList report_changes_;
  WaitList neighbor_changes_;
  std::map<NodeId, Neighbor> neighbors_;
  TaskScope tasks_;
};

}  // namespace reelfs::failover
