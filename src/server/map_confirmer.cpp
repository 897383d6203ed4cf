#include "server/map_confirmer.h"

#include <algorithm>

#include "controller/requests.h"
#include "gateway/map_lease.h"
#include "runtime/wait_for_all.h"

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
  router_.get_endpoint().register_handler<gateway::ConfirmMapRequest>(
      PeerRole::kNode, [this](gateway::ConfirmMapRequest request, rpc::CallContext) {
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
  // After a forced recovery, the map still lists the lost replicas.
  if (!co_await poll_shards()) {
    CO_RETURN_IF_ERROR(
        co_await router_.call_leader(kControllerShard, GetShardCountRequest(), kMapPollTimeout));
  }
  confirmation_time_ = start_time;
  co_return Status();
}

// A poll can install a map with other replicas. Failed nodes are awaited only if they are needed.
Task<bool> MapConfirmer::poll_shards() {
  const NodeId own_node = router_.get_own_node();
  std::set polled_nodes{own_node};
  std::set answering_nodes{own_node};
  for (bool polls_failed_nodes = false;;) {
    std::vector<Task<>> polls;
    bool has_majority = false;
    for (const ShardInfo* shard : list_polled_shards(router_.get_map(), own_node)) {
      has_majority |= shard->has_majority_in(answering_nodes);
      for (const NodeId node : shard->replicas) {
        if ((polls_failed_nodes || router_.is_lane_reachable(node, LaneIndex())) &&
            polled_nodes.insert(node).second) {
          polls.push_back(poll_node(node, answering_nodes));
        }
      }
    }
    if (!polls.empty()) {
      co_await wait_for_all(std::move(polls));
    } else if (has_majority || std::exchange(polls_failed_nodes, true)) {
      co_return has_majority;
    }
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
