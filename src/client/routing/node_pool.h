#pragma once

#include "client/client_options.h"
#include "client/routing/call_traits.h"
#include "client/routing/node_selector.h"
#include "protocol/session_operations.h"
#include "rpc/endpoint.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"
#include "topology/revocation.h"

namespace reelfs::client {

// A client's connections to the nodes, and the health of those nodes.
class NodePool {
 public:
  NodePool(Network& network, const ClientOptions& options, CapabilityTable& capabilities);

  void set_directory(const NodeDirectory& directory);
  // Closes the connections to the servers among `revocations`, and sends nothing on new ones.
  void refuse_revoked_nodes(std::vector<Revocation> revocations);
  [[nodiscard]] const NodeSelector& get_selector() const { return selector_; }
  [[nodiscard]] const CapabilityTable& get_capabilities() const { return capabilities_; }

  // Called when the client starts to route directly. It then probes every suspected node.
  void use_all_lanes() { uses_all_lanes_ = true; }
  [[nodiscard]] bool uses_all_lanes() const { return uses_all_lanes_; }
  rpc::Endpoint& get_metadata_endpoint() { return endpoint_; }
  rpc::Channel& get_channel(const std::string& address, const Route& route, CallTraits traits);
  rpc::Channel& get_channel(size_t node_index, const Route& route, CallTraits traits = {}) {
    return get_channel(selector_.get_address(node_index), route, traits);
  }
  bool are_all_seeds_untrusted(const Route& route, CallTraits traits);

  // One of these follows each attempt of a call, depending on whether its channel has failed.
  void record_answer() { outage_start_time_.reset(); }
  void record_silence(const Route& route);
  // Avoids a node at which a request of `route` has failed.
  void suspect_node(size_t node_index, const Route& route);
  void restore_node(size_t node_index) { selector_.set_suspected(node_index, false); }
  // Yields true once `channel`, or another that was ever passed here, has lost its connection, or
  // an AvoidNodeNotice has arrived.
  Waiter wait_for_close_or_notice(rpc::Channel& channel, Duration timeout) {
    channel.set_close_handler([this] { gateway_watchers_.notify_all(); });
    return gateway_watchers_.wait_for(timeout);
  }
  NodeHealth& get_health(size_t node_index) { return selector_.get_health(node_index); }
  // Returns what late answers have added to ClientOptions::silence_timeout.
  [[nodiscard]] Duration get_timeout_extension() const {
    return endpoint_.get_silence_timeout() - options_.silence_timeout;
  }
  // Called for each reply, with the timeout that its latency suggests.
  void adapt_timeouts(Duration sufficient_timeout);
  // True until the first reply, and from an overdue handshake until the next reply.
  [[nodiscard]] bool waits_for_handshakes() const { return waits_for_handshakes_; }

 private:
  void double_timeouts();
  void start_waiting_for_handshakes();
  void avoid_node(const AvoidNodeNotice& notice);
  Task<> end_avoidance_later(size_t node_index, Duration delay);
  Task<> restore_node_later(size_t node_index, Route route, bool requires_probe);
  [[nodiscard]] bool is_search_due() const;
  Task<> search_reachable_node(Route route);
  Task<> probe_node(size_t node_index, Route route);

  const ClientOptions& options_;
  WaitList gateway_watchers_;
  CapabilityTable& capabilities_;
  rpc::Endpoint endpoint_;
  rpc::Endpoint bulk_endpoint_;
  NodeSelector selector_;
  uint16_t metadata_lane_count_ = 1;
  uint16_t data_lane_count_ = 0;
  bool uses_all_lanes_ = false;
  bool waits_for_handshakes_ = false;
  // Advances by kSuspicionInterval with each unprobed suspicion.
  TimePoint suspicion_budget_time_;
  // The first failure of a channel since any node has answered.
  std::optional<TimePoint> outage_start_time_;
  bool is_searching_ = false;
  TaskScope scope_;
};

}  // namespace reelfs::client
