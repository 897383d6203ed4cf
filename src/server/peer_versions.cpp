#include "server/peer_versions.h"

#include "controller/requests.h"
#include "rpc/endpoint.h"
#include "runtime/future.h"

namespace reelfs::server {
namespace {

constexpr Duration kVersionQueryTimeout = 2s;

// The transport version does not distinguish release 0.4.0 from earlier ones, but a map of version
// 3 does.
TransportVersion get_minimum_transport_version(FeatureVersion version) {
  if (version == kFeatureVersion3) return kOldestTransportVersion;
  return version < kFeatureVersion5 ? kTransportVersion2 : kNewestTransportVersion;
}

Task<Status> check_node_is_stopped_or_upgraded(rpc::Endpoint& endpoint, const NodeInfo& node,
                                               FeatureVersion stored_version) {
  rpc::Channel& channel =
      endpoint.get_channel(node.address, LaneIndex(), rpc::TrafficClass::kMetadata);
  const Result<FeatureVersion> version =
      co_await channel.call(controller::GetSupportedVersionRequest(), kVersionQueryTimeout);
  if (version ? *version >= kFeatureVersion4 : !has_error(version, ErrorCode::kNotSupported))
    co_return Status();
  co_return make_error(
      ErrorCode::kNotSupported,
      "the data directory has feature version {}, and node {} at {} runs an older release; either "
      "finish an upgrade to release 0.4.0 first, or stop every node and then start them all with "
      "this release",
      stored_version, node.id, node.address);
}

}  // namespace

Status check_peer_version(const ClusterMap& map, const Connection& connection) {
  if (connection.get_peer_identity().role != PeerRole::kNode ||
      connection.get_transport_version() >= get_minimum_transport_version(map.feature_version)) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "'{}' runs an older release than the cluster; install release 0.5.0 or later",
                    connection.get_peer_identity().name);
}

Task<Status> check_older_nodes_are_stopped(Network& network, const ClusterMap& map,
                                           NodeId own_node) {
  rpc::Endpoint endpoint(network, {});
  std::vector<Task<Status>> checks;
  for (const NodeInfo& node : map.nodes) {
    if (node.id != own_node && node.state != NodeState::kRemoved)
      checks.push_back(check_node_is_stopped_or_upgraded(endpoint, node, map.feature_version));
  }
  for (const Status& status : co_await wait_for_all(std::move(checks))) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace reelfs::server
