#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/options.h"
#include "topology/shard_router.h"

namespace reelfs::controller {

// Finds the nodes that send reports but that no other node can call, as behind a firewall that
// drops incoming connections.
class UnreachableNodeDetector {
 public:
  UnreachableNodeDetector(ShardRouter& router, const ControllerOptions& options);

  // Takes the dead nodes for unreachable until their first probe. Otherwise each new leader of the
  // controller would reactivate them.
  void inherit_dead_nodes(const ClusterMap& map);
  // Probes those of `reporting_nodes` that are due. Call it once per report interval.
  Task<> probe_nodes(std::vector<NodeInfo> reporting_nodes);
  // True once the probes of `node` have failed for the dead node timeout, until one succeeds.
  [[nodiscard]] bool is_unreachable(NodeId node) const { return unreachable_nodes_.contains(node); }

 private:
  [[nodiscard]] rpc::Channel& get_channel(const NodeInfo& node) const;
  Task<bool> confirm_call_failure(const NodeInfo& node, const std::vector<NodeInfo>& relays);
  Task<> probe_node(const NodeInfo& node, const std::vector<NodeInfo>& relays);

  ShardRouter& router_;
  Duration dead_node_timeout_;
  // When all reporting nodes were last probed.
  TimePoint full_probe_time_;
  size_t next_relay_index_ = 0;
  // The start of each uninterrupted series of failed probes.
  std::map<NodeId, TimePoint> first_failure_times_;
  std::set<NodeId> unreachable_nodes_;
};

}  // namespace reelfs::controller
