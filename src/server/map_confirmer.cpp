#include "server/map_confirmer.h"

#include <algorithm>

#include "controller/requests.h"
#include "topology/map_lease.h"

namespace reelfs::server {
namespace {

constexpr Duration kMapPollTimeout = 1s;
constexpr Duration kVersionCheckInterval = 10ms;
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
      confirmations_([this](bool awaits_all_polls) { return confirm_map(awaits_all_polls); }) {
  router_.get_endpoint().register_handler<ConfirmMapRequest>(
      PeerRole::kNode, [this](ConfirmMapRequest request, rpc::CallContext) {
        return confirm_unless_recent(request.maximum_age);
      });
}

Task<Result<Duration>> MapConfirmer::confirm_unless_recent(Duration maximum_age) {
  const TimePoint arrival_time = get_loop().get_time();
  if (!confirmation_time_ || arrival_time - *confirmation_time_ >= maximum_age) {
    // A majority can lack the newest map if this node has restarted with an older one, if that map
    // only adds a snapshot, or if the controller does not record the former replica sets yet.
    const bool awaits_all_polls = !confirmation_time_ || maximum_age == Duration() ||
                                  router_.get_map().feature_version < kFeatureVersion5;
    CO_RETURN_IF_ERROR(co_await confirmations_.read_value(awaits_all_polls));
  }
  co_return std::max(arrival_time - confirmation_time_.value(), Duration());
}

Task<Status> MapConfirmer::confirm_map(bool awaits_all_polls) {
  const TimePoint start_time = get_loop().get_time();
  const auto round = std::make_shared<PollRound>();
  round->answering_nodes = round->polled_nodes = {router_.get_own_node()};
  if (!co_await poll_shards(round, awaits_all_polls, /*polls_failed_nodes=*/false)) {
    // After a forced recovery, the map still lists the lost replicas.
    const Result<MapVersion> version = co_await router_.call_leader(
        kControllerShard, controller::make_version_query(), kMapPollTimeout);
    // The controller's leader may be among the nodes that have answered since.
    if (!co_await poll_shards(round, awaits_all_polls, /*polls_failed_nodes=*/!version)) {
      CO_RETURN_IF_ERROR(version);
      CO_RETURN_IF_ERROR(co_await wait_for_version(*version));
    }
  }
  co_await install_map_(std::nullopt);
  confirmation_time_ = std::max(confirmation_time_.value_or(start_time), start_time);
  co_return Status();
}

// A poll can install a map with other replicas.
Task<bool> MapConfirmer::poll_shards(std::shared_ptr<PollRound> round, bool awaits_all_polls,
                                     bool polls_failed_nodes) {
  while (true) {
    std::vector<NodeId> nodes;
    bool has_majority = false;
    for (const ShardInfo* shard : list_polled_shards(router_.get_map(), router_.get_own_node())) {
      has_majority |= shard->has_majority_in(round->answering_nodes);
      for (const NodeId node : shard->replicas) {
        if (!round->polled_nodes.contains(node) &&
            (polls_failed_nodes || router_.is_lane_reachable(node, LaneIndex()))) {
          round->polled_nodes.insert(node);
          nodes.push_back(node);
        }
      }
    }
    round->pending_count += nodes.size();
    if (round->pending_count == 0 || (has_majority && !awaits_all_polls)) co_return has_majority;
    for (const NodeId node : nodes) polls_.spawn_task(poll_node(node, round));
    while (round->pending_count > 0) {
      co_await round->poll_ended.wait();
      if (!awaits_all_polls) break;
    }
  }
}

Task<> MapConfirmer::poll_node(NodeId node, std::shared_ptr<PollRound> round) {
  auto map = co_await router_.call_node(node, LaneIndex(),
                                        controller::GetClusterMapRequest{router_.get_map().version},
                                        kMapPollTimeout);
  if (map) {
    co_await install_map_(std::move(*map));
    round->answering_nodes.insert(node);
  }
  --round->pending_count;
  round->poll_ended.notify_all();
}

Task<Status> MapConfirmer::wait_for_version(MapVersion version) {
  const TimePoint deadline = get_loop().get_time() + kMapPollTimeout;
  while (router_.get_map().version < version) {
    if (get_loop().get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "it has version {}, and the controller {}",
                           router_.get_map().version, version);
    }
    co_await sleep_for(kVersionCheckInterval);
  }
  co_return Status();
}

}  // namespace reelfs::server
