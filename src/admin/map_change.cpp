#include "admin/map_change.h"

#include <fmt/ranges.h>

#include "controller/former_replica_sets.h"
#include "controller/requests.h"
#include "runtime/concurrency_limit.h"
#include "server/requests.h"

namespace reelfs::admin {
namespace {

constexpr Duration kMapPollInterval = 10ms;
constexpr Duration kMapLeaseDriftMargin = kMapLeaseDuration / 10;

// Gives up on a node that does not answer; it gets the map when it returns.
Task<> wait_for_map_version(ClusterConnection& connection, NodeId node, MapVersion version,
                            std::set<NodeId>& updated_nodes) {
  const controller::GetClusterMapRequest request{MapVersion(version.value - 1)};
  const TimePoint deadline = get_loop().get_time() + kNodeCallTimeout;
  while (get_loop().get_time() < deadline) {
    const auto map = co_await connection.get_channel(node).call(request, kNodeCallTimeout);
    if (map && map->has_value()) updated_nodes.insert(node);
    if (!map || map->has_value()) co_return;
    co_await sleep_for(kMapPollInterval);
  }
}

// Returns the nodes that have `version`.
Task<std::set<NodeId>> wait_for_updated_nodes(ClusterConnection& connection, MapVersion version) {
  std::set<NodeId> updated_nodes;
  std::vector<Task<>> waits;
  for (const NodeInfo& node : connection.get_map().nodes) {
    if (node.state == NodeState::kRemoved || node.state == NodeState::kDead) continue;
    waits.push_back(wait_for_map_version(connection, node.id, version, updated_nodes));
  }
  co_await wait_for_all_with_limit(std::move(waits), kNodeCallConcurrency);
  co_return updated_nodes;
}

// True if a forced recovery has replaced most of the replicas that the map lists, and the remaining
// voters are in `nodes`.
Task<bool> is_recovered_within(ClusterConnection& connection, const ShardInfo& shard,
                               const std::set<NodeId>& nodes) {
  const auto leader =
      co_await connection.get_router().call_leader(shard.id, server::GetLeaderStatusRequest());
  co_return leader&& controller::is_recovered_to_minority(shard, leader->term,
                                                          leader->configuration) &&
      std::ranges::all_of(leader->configuration.voters,
                          [&](raft::Member voter) { return nodes.contains(voter.node); });
}

Task<Status> fetch_map_version(ClusterConnection& connection, MapVersion version,
                               std::set<NodeId> updated_nodes) {
  for (const NodeId node : updated_nodes) {
    if (co_await connection.refresh_map(connection.get_map().nodes[node.value].address)) break;
  }
  if (connection.get_map().version >= version) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "no node returns version {} of the cluster map",
                       version);
}

Error make_unconfirmed_error(const std::vector<NodeId>& replicas) {
  return make_error(ErrorCode::kUnavailable,
                    "the change is stored, but most of the nodes {} have not confirmed it, and "
                    "may apply the previous settings until they reach the other nodes",
                    fmt::join(replicas, ", "))
      .value();
}

}  // namespace

Task<Status> wait_for_map_distribution(ClusterConnection& connection, MapVersion version) {
  co_await wait_for_updated_nodes(connection, version);
  co_return co_await connection.refresh_map();
}

Task<Result<MapVersion>> read_confirmed_version(ClusterConnection& connection) {
  return connection.get_router().call_leader(kControllerShard, controller::make_version_query(),
                                             kMapChangeTimeout);
}

Task<Status> confirm_map(ClusterConnection& connection) {
  CO_ASSIGN_OR_RETURN(const MapVersion version, co_await read_confirmed_version(connection));
  if (connection.get_map().version >= version) co_return Status();
  std::set<NodeId> updated_nodes = co_await wait_for_updated_nodes(connection, version);
  co_return co_await fetch_map_version(connection, version, std::move(updated_nodes));
}

Task<Result<bool>> wait_for_map_majorities(ClusterConnection& connection, MapVersion version) {
  std::set<NodeId> updated_nodes = co_await wait_for_updated_nodes(connection, version);
  CO_RETURN_IF_ERROR(co_await fetch_map_version(connection, version, updated_nodes));
  const std::shared_ptr<const ClusterMap> map = connection.share_map();
  std::vector<ShardInfo> shards = map->shards;
  shards.push_back(map->controller);
  for (const ShardInfo& shard : shards) {
    if (shard.is_abandoned || shard.has_majority_in(updated_nodes)) continue;
    if (co_await is_recovered_within(connection, shard, updated_nodes)) continue;
    co_return make_error(make_unconfirmed_error(shard.replicas));
  }
  for (const NodeInfo& node : map->nodes) {
    if (node.state == NodeState::kRemoved) updated_nodes.insert(node.id);
  }
  for (const FormerReplicaSet& former : map->former_replica_sets) {
    if (!has_majority(former.replicas, updated_nodes))
      co_return make_error(make_unconfirmed_error(former.replicas));
  }
  co_return updated_nodes.size() >= map->nodes.size();
}

Task<Status> wait_for_map_enforcement(ClusterConnection& connection, MapVersion version) {
  CO_ASSIGN_OR_RETURN(const bool are_all_nodes_updated,
                      co_await wait_for_map_majorities(connection, version));
  if (!are_all_nodes_updated) co_await sleep_for(kMapLeaseDuration + kMapLeaseDriftMargin);
  co_return Status();
}

}  // namespace reelfs::admin
