#include "controller/health/unreachable_nodes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/requests.h"
#include "rpc/relay.h"
#include "runtime/concurrency_limit.h"
#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

// Longer than a channel's silence timeout, so that a dead connection gives kUnavailable.
constexpr Duration kReachabilityProbeTimeout = 5s;
constexpr size_t kRelaysPerProbe = 5;

// If more than a third of the nodes are unreachable, too few may remain for their copies. Five
// nodes are the exception: they tolerate two failures, and the other three can hold every copy.
size_t get_unreachable_node_limit(size_t node_count) {
  return node_count == 5 ? 2 : node_count / 3;
}

// True if the node behind `relay` cannot call `node` on its open connection, or on a new one.
Task<bool> is_call_failing(rpc::Channel& relay, const NodeInfo& node, FeatureVersion version) {
  for (const bool needs_new_connection : {false, true}) {
    if (needs_new_connection && version < kFeatureVersion5) break;
    const auto result =
        co_await relay.call(rpc::RelayRequest{node.address, GetSupportedVersionRequest::kMethod,
                                              Bytes(encode_value(GetSupportedVersionRequest())),
                                              kReachabilityProbeTimeout, needs_new_connection},
                            kReachabilityProbeTimeout);
    if (has_error(result, ErrorCode::kUnavailable)) co_return true;
  }
  co_return false;
}

}  // namespace

UnreachableNodeDetector::UnreachableNodeDetector(ShardRouter& router,
                                                 const ControllerOptions& options)
    : router_(router),
      dead_node_timeout_(options.dead_node_timeout),
      full_probe_time_(get_loop().get_time()) {}

void UnreachableNodeDetector::inherit_dead_nodes(const ClusterMap& map) {
  for (const NodeInfo& node : map.nodes) {
    if (node.state == NodeState::kDead) unreachable_nodes_.insert(node.id);
  }
}

Task<> UnreachableNodeDetector::probe_nodes(std::vector<NodeInfo> reporting_nodes) {
  const TimePoint start_time = get_loop().get_time();
  const bool is_full_probe = start_time - full_probe_time_ >= dead_node_timeout_ / 2;
  if (is_full_probe) full_probe_time_ = start_time;
  std::erase_if(first_failure_times_, [&](const auto& entry) {
    return std::ranges::count(reporting_nodes, entry.first, &NodeInfo::id) == 0;
  });
  std::vector<Task<>> probes;
  for (const NodeInfo& node : reporting_nodes) {
    if (is_full_probe || is_unreachable(node.id) || first_failure_times_.contains(node.id))
      probes.push_back(probe_node(node, reporting_nodes));
  }
  co_await wait_for_all_with_limit(std::move(probes), kNodeCallConcurrency);
  if (first_failure_times_.size() > get_unreachable_node_limit(reporting_nodes.size())) co_return;
  for (const auto& [node, failure_time] : first_failure_times_) {
    if (start_time - failure_time < dead_node_timeout_ || !unreachable_nodes_.insert(node).second)
      continue;
    record_coverage("controller.node_unreachable");
    spdlog::warn("node {} reports, but has accepted no connection for {} s; check its firewall",
                 node, (start_time - failure_time) / 1s);
  }
}

rpc::Channel& UnreachableNodeDetector::get_channel(const NodeInfo& node) const {
  return router_.get_endpoint().get_channel(node.address, LaneIndex(),
                                            rpc::TrafficClass::kMetadata);
}

// The fault may be this node's, so a relay that it does reach must fail too, and none may succeed.
Task<bool> UnreachableNodeDetector::confirm_call_failure(const NodeInfo& node,
                                                         const std::vector<NodeInfo>& relays) {
  const GetSupportedVersionRequest request;
  const FeatureVersion version = router_.get_map().feature_version;
  // The leader of the controller needs no connection to its own node.
  const NodeInfo own_node = *router_.get_map().find_node(router_.get_own_node());
  if (node.id == own_node.id || !co_await is_call_failing(get_channel(own_node), node, version))
    co_return false;
  bool is_confirmed = false;
  const size_t first_index = next_relay_index_++;
  for (size_t step = 0; step < std::min(kRelaysPerProbe, relays.size()); ++step) {
    const NodeInfo& relay = relays[(first_index + step) % relays.size()];
    if (relay.id == node.id || relay.id == router_.get_own_node()) continue;
    rpc::Channel& channel = get_channel(relay);
    const auto relay_version = co_await channel.call(request, kReachabilityProbeTimeout);
    if (!relay_version) continue;
    if (!co_await is_call_failing(channel, node, version)) co_return false;
    is_confirmed = true;
  }
  co_return is_confirmed;
}

Task<> UnreachableNodeDetector::probe_node(const NodeInfo& node,
                                           const std::vector<NodeInfo>& relays) {
  const bool has_failed = co_await confirm_call_failure(node, relays);
  if (has_failed) {
    first_failure_times_.try_emplace(node.id, get_loop().get_time());
  } else {
    first_failure_times_.erase(node.id);
    unreachable_nodes_.erase(node.id);
  }
}

}  // namespace reelfs::controller
