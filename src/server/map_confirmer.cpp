#include "server/map_confirmer.h"

#include <algorithm>

#include "controller/requests.h"
#include "runtime/wait_for_all.h"
#include "topology/map_lease.h"

namespace reelfs::server {
namespace {

constexpr Duration kMapPollTimeout = 1s;
// Of a node that has no replica.
constexpr size_t kPolledForeignShardCount = 8;

// Prefers the shards of `node`, so that the connection count is independent of the cluster's size.
std::vector<const ShardInfo*> list_polled_shards(const ClusterMap& map, NodeId node) {
  std::vector<const ShardInfo*> shards;
  for (const ShardInfo& shard : map.shards) {
    if (!shard.is_abandoned && std::ranges::count(shard.replicas, node) > 0)
      shards.push_back(&shard);
  }
  if (shards.empty()) {
    for (size_t offset = 0; offset < kPolledForeignShardCount; ++offset) {
      const ShardInfo& shard = map.shards[(node.value + offset) % map.shards.size()];
      if (!shard.is_abandoned) shards.push_back(&shard);
    }
  }
  shards.push_back(&map.controller);
  return shards;
}

}  // namespace

MapConfirmer::MapConfirmer(ShardRouter& router, MapInstaller install_map)
    : router_(router),
      install_map_(std::move(install_map)),
      confirmations_([this](std::monostate) { return confirm_map(); }) {
  router_.get_endpoint().register_handler<ConfirmMapRequest>(
      PeerRole::kNode, [this](ConfirmMapRequest request, rpc::CallContext) {
        return confirm_unless_recent(request.maximum_age);
      });
}

Task<Result<Duration>> MapConfirmer::confirm_unless_recent(Duration maximum_age) {
  const TimePoint arrival_time = get_loop().get_time();
  if (!confirmation_time_ || arrival_time - *confirmation_time_ >= maximum_age)
    CO_RETURN_IF_ERROR(co_await confirmations_.read_value({}));
  co_return std::max(arrival_time - confirmation_time_.value(), Duration());
}

Task<Status> MapConfirmer::confirm_map() {
  const TimePoint start_time = get_loop().get_time();
  std::set polled_nodes{router_.get_own_node()};
  std::set answering_nodes = polled_nodes;
  if (!co_await poll_shards(polled_nodes, answering_nodes, /*polls_failed_nodes=*/false)) {
    // After a forced recovery, the map still lists the lost replicas.
    const Result<uint32_t> reply =
        co_await router_.call_leader(kControllerShard, GetShardCountRequest(), kMapPollTimeout);
    // The controller's leader may be among the nodes that have answered since.
    if (!co_await poll_shards(polled_nodes, answering_nodes, /*polls_failed_nodes=*/!reply))
      CO_RETURN_IF_ERROR(reply);
  }
  confirmation_time_ = start_time;
  co_return Status();
}

// A poll can install a map with other replicas.
Task<bool> MapConfirmer::poll_shards(std::set<NodeId>& polled_nodes,
                                     std::set<NodeId>& answering_nodes, bool polls_failed_nodes) {
  while (true) {
    std::vector<Task<>> polls;
    bool has_majority = false;
    for (const ShardInfo* shard : list_polled_shards(router_.get_map(), router_.get_own_node())) {
      has_majority |= shard->has_majority_in(answering_nodes);
      for (const NodeId node : shard->replicas) {
        if ((polls_failed_nodes || router_.is_lane_reachable(node, LaneIndex())) &&
            polled_nodes.insert(node).second) {
          polls.push_back(poll_node(node, answering_nodes));
        }
      }
    }
    if (polls.empty()) co_return has_majority;
    co_await wait_for_all(std::move(polls));
  }
}

Task<> MapConfirmer::poll_node(NodeId node, std::set<NodeId>& answering_nodes) {
  auto map = co_await router_.call_node(node, LaneIndex(),
                                        controller::GetClusterMapRequest{router_.get_map().version},
                                        kMapPollTimeout);
  if (!map) co_return;
  co_await install_map_(std::move(*map));
  answering_nodes.insert(node);
}

}  // namespace reelfs::server
