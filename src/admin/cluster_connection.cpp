#include "admin/cluster_connection.h"

#include "controller/requests.h"
#include "runtime/wait_for_all.h"

namespace reelfs::admin {
namespace {

// Seeds are asked this many at a time, until one of a batch answers.
constexpr size_t kSeedBatchSize = 8;
// A first connection includes a TLS handshake with a node that may be busy.
constexpr Duration kAdministratorSilenceTimeout = 1s;

// Commands make few attempts, so they would take a slow name server for silent nodes.
Task<> resolve_host_names(Network& network, std::vector<std::string> addresses) {
  std::vector<Task<>> resolutions;
  for (std::string& address : addresses)
    resolutions.push_back(network.wait_for_resolution(std::move(address)));
  co_await wait_for_all(std::move(resolutions));
}

}  // namespace

Task<Result<std::unique_ptr<ClusterConnection>>> ClusterConnection::connect_to_cluster(
    Network& network, std::vector<std::string> seed_addresses) {
  co_await resolve_host_names(network, seed_addresses);
  auto connection = std::make_unique<ClusterConnection>(network, std::move(seed_addresses));
  CO_RETURN_IF_ERROR(co_await connection->refresh_map());
  co_await resolve_host_names(network, connection->list_addresses());
  co_return connection;
}

ClusterConnection::ClusterConnection(Network& network, std::vector<std::string> seed_addresses)
    : seed_addresses_(std::move(seed_addresses)),
      endpoint_(network, {.silence_timeout = kAdministratorSilenceTimeout}),
      map_holder_(std::make_shared<const ClusterMap>()),
      router_(endpoint_, map_holder_, kNoNode) {}

Task<Status> ClusterConnection::refresh_map(std::string address) {
  const std::vector<std::string> addresses =
      address.empty() ? list_addresses() : std::vector{std::move(address)};
  return call_with_reconnect([this, addresses] { return fetch_map_from_any(addresses); });
}

Task<Status> ClusterConnection::fetch_map_from_any(std::vector<std::string> addresses) {
  std::string cause = "no address is configured";
  for (size_t first = 0; first < addresses.size(); first += kSeedBatchSize) {
    std::vector<Task<Status>> fetches;
    for (size_t index = first; index < std::min(addresses.size(), first + kSeedBatchSize);
         ++index) {
      fetches.push_back(fetch_map(addresses[index]));
    }
    const std::vector<Status> results = co_await wait_for_all(std::move(fetches));
    if (std::ranges::any_of(results, [](const Status& result) { return result.has_value(); }))
      co_return Status();
    if (first == 0) cause = describe_error(results.front().error());
  }
  co_return make_error(ErrorCode::kUnavailable, "none of {} nodes answers ({})", addresses.size(),
                       cause);
}

void ClusterConnection::offer_map(std::shared_ptr<const ClusterMap> map) {
  if (map->version > get_map().version) map_holder_.set_map(std::move(map));
}

rpc::Channel& ClusterConnection::get_channel(NodeId node, LaneIndex lane) {
  return endpoint_.get_channel(get_map().nodes.at(node.value).address, lane,
                               rpc::TrafficClass::kMetadata);
}

std::vector<std::string> ClusterConnection::list_addresses() const {
  if (get_map().nodes.empty()) return seed_addresses_;
  std::vector<std::string> addresses;
  for (const NodeInfo& node : get_map().nodes) {
    if (node.state != NodeState::kRemoved) addresses.push_back(node.address);
  }
  return addresses;
}

Task<Status> ClusterConnection::fetch_map(std::string address) {
  rpc::Channel& channel = endpoint_.get_channel(address, LaneIndex(), rpc::TrafficClass::kMetadata);
  CO_ASSIGN_OR_RETURN(
      std::optional<ClusterMap> map,
      co_await channel.call(controller::GetClusterMapRequest{get_map().version}, kNodeCallTimeout));
  if (map) offer_map(std::make_shared<const ClusterMap>(std::move(*map)));
  co_return Status();
}

}  // namespace reelfs::admin
