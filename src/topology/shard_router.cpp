#include "topology/shard_router.h"

#include <algorithm>

#include "runtime/test_hooks.h"
#include "topology/relay_grid.h"

namespace reelfs {
namespace {

// How long a replica holds an AwaitLeadershipRequest, and so the period of a search.
constexpr Duration kLeadershipWaitTime = 500ms;
// After a search for the relay of a failed link, calls fail without another one for this long.
constexpr Duration kRelaySearchPause = 100ms;
constexpr Duration kReplicaRetryDelay = 20ms;
// A grid relay refuses at once while its destination is down, and serves many senders.
constexpr Duration kGridRetryDelay = 100ms;
// After this many refusals a search tries the next grid relay, which may need a new connection.
constexpr size_t kRefusalsPerGridRelay = 3;
constexpr size_t kSearchedGridRelayCount = 3;
// For this many rounds, a search that reaches a replica takes only replicas as relays.
constexpr size_t kReplicaRelayRoundCount = 1;
constexpr Duration kMapPollInterval = 20ms;
// After this time without a failure, placement tries a shard again.
constexpr Duration kUnreachableHintLifetime = 2s;
// Covers a failover of the controller.
constexpr Duration kAvailableBytesLifetime = 15s;

size_t get_route_index(ShardId shard) {
  return shard == kControllerShard ? 0 : size_t{shard.value} + 1;
}

}  // namespace

ShardRouter::ShardRouter(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder,
                         NodeId own_node)
    : endpoint_(endpoint), map_holder_(map_holder), own_node_(own_node) {}

bool ShardRouter::is_shard_reachable(ShardId shard) const {
  const size_t index = get_route_index(shard);
  if (index >= routes_.size() || routes_[index] == nullptr) return true;
  Route& route = *routes_[index];
  if (route.path.is_known()) return route.path.check_health();
  return !route.is_searching &&
         get_loop().get_time() - route.last_failure_time > kUnreachableHintLifetime;
}

void ShardRouter::set_leader(ShardId shard, NodeId leader) {
  if (Route* route = find_route(shard))
    set_path(*route, find_path(leader, get_map().get_lane(shard)));
}

void ShardRouter::set_silent_nodes(std::vector<NodeId> nodes) {
  std::vector<NodeId> changed_nodes;
  std::ranges::set_symmetric_difference(nodes, silent_nodes_, std::back_inserter(changed_nodes));
  silent_nodes_ = std::move(nodes);
  for (const NodeId node : changed_nodes) {
    if (node == own_node_) continue;
    for (LaneIndex lane; lane.value < get_map().metadata_lane_count; lane = lane.get_next()) {
      if (rpc::Channel* channel = find_channel(node, lane))
        channel->assume_health(!std::ranges::binary_search(silent_nodes_, node));
    }
  }
}

TimePoint ShardRouter::get_available_bytes_time() const {
  return available_bytes_expiry_time_ - kAvailableBytesLifetime;
}

bool ShardRouter::can_bypass_full_disks() const {
  if (trash_pressure_.returning_bytes > 0) return true;
  if (const std::optional<uint64_t> byte_count = get_available_bytes()) return *byte_count > 0;
  return get_loop().get_time() < start_time_ + kAvailableBytesLifetime;
}

void ShardRouter::set_available_bytes(uint64_t byte_count, uint64_t total_bytes) {
  total_bytes_ = total_bytes;
  available_bytes_ = byte_count;
  available_bytes_expiry_time_ = get_loop().get_time() + kAvailableBytesLifetime;
}

void ShardRouter::set_path(Route& route, Path path) {
  route.path = path;
  route.failed_round_count = 0;
  ++route.generation;
  route.waiting_calls.notify_all();
  route.search.notify_all();
}

bool ShardRouter::Path::check_health() {
  if (!is_known()) return false;
  if (is_grid_relay || !channel->is_healthy()) return relay != nullptr && relay->is_healthy();
  relay = nullptr;
  return true;
}

void ShardRouter::copy_route(Call& call) {
  call.path = call.route->path;
  call.generation = call.route->generation;
}

bool ShardRouter::select_channel(Call& call) {
  if (call.failure_count > 0) return false;
  call.route = find_route(call.shard);
  if (call.route == nullptr || !call.route->path.check_health()) return false;
  copy_route(call);
  return true;
}

Task<Status> ShardRouter::wait_for_channel(Call& call) {
  if (call.route == nullptr) CO_RETURN_IF_ERROR(co_await wait_for_shard_in_map(call));
  Route& route = *call.route;
  // The first failure usually means a new leader and is retried at once. Further failures mean that
  // the leader itself refuses, for example under overload.
  if (call.failure_count > 1) co_await sleep_for(call.backoff.take_jittered_delay());
  if (get_map().find_shard(call.shard)->is_abandoned) {
    co_return make_error(ErrorCode::kStaleInode, "shard {} was abandoned", call.shard);
  }
  discard_unhealthy_path(route);
  while ((call.remaining = call.deadline - get_loop().get_time()) > Duration::zero()) {
    if (route.path.is_known()) {
      copy_route(call);
      co_return Status();
    }
    if (!route.is_searching) searches_.spawn_task(search_leader(route));
    if (!route.path.is_known()) co_await route.waiting_calls.wait_for(call.remaining);
  }
  record_coverage("topology.shard_timeout");
  co_return make_error(ErrorCode::kUnavailable, "shard {} has no leader that answers{}{}",
                       call.shard, call.last_failure.empty() ? "" : ": ", call.last_failure);
}

// The local map may be older than the shard, so only the controller can tell that it is absent.
Task<Status> ShardRouter::wait_for_shard_in_map(Call& call) {
  record_coverage("topology.unknown_shard");
  const Result<uint32_t> shard_count =
      co_await call_leader(kControllerShard, GetShardCountRequest{}, call.remaining);
  if (shard_count.has_value() && call.shard.value >= *shard_count) {
    co_return make_error(ErrorCode::kStaleInode, "shard {} does not exist", call.shard);
  }
  while ((call.route = find_route(call.shard)) == nullptr) {
    if (get_loop().get_time() >= call.deadline) {
      co_return make_error(ErrorCode::kUnavailable, "shard {} is not in cluster map version {}",
                           call.shard, get_map().version);
    }
    co_await sleep_for(kMapPollInterval);
  }
  co_return Status();
}

void ShardRouter::record_failure(Call& call, Error error) {
  ++call.failure_count;
  Route& route = *call.route;
  if (route.generation == call.generation) {
    route.path = {};
    route.last_failure_time = get_loop().get_time();
    if (error.code == ErrorCode::kNotLeader && error.detail != 0) {
      route.hinted_leader = NodeId(error.detail - 1);
    }
  }
  call.last_failure = std::move(error.message);
}

ShardRouter::Route* ShardRouter::find_route(ShardId shard) {
  const size_t index = get_route_index(shard);
  if (index < routes_.size() && routes_[index] != nullptr) [[likely]] {
    return routes_[index].get();
  }
  const ShardInfo* info = get_map().find_shard(shard);
  if (info == nullptr) return nullptr;
  if (index >= routes_.size()) routes_.resize(index + 1);
  routes_[index] = std::make_unique<Route>();
  routes_[index]->shard = shard;
  routes_[index]->path = find_path(info->replicas.front(), get_map().get_lane(shard));
  return routes_[index].get();
}

rpc::Channel* ShardRouter::find_channel(NodeId node, LaneIndex lane) {
  const NodeInfo* info = get_map().find_node(node);
  if (info == nullptr) return nullptr;
  return &endpoint_.get_channel(info->address, lane, rpc::TrafficClass::kMetadata);
}

ShardRouter::Path ShardRouter::find_path(NodeId node, LaneIndex lane, size_t first_relay_index) {
  rpc::Channel* channel = find_channel(node, lane);
  if (channel == nullptr || own_node_ == kNoNode || node == own_node_ ||
      (get_map().nodes.size() <= kMaximumFullMeshNodeCount &&
       !should_force_path("topology.relay_through_grid"))) {
    return {channel};
  }
  const std::vector<NodeId> relays = list_grid_relays(get_map(), own_node_, node);
  for (size_t step = 0; step < relays.size(); ++step) {
    rpc::Channel* relay = find_channel(relays[(first_relay_index + step) % relays.size()], lane);
    if (relay == channel) break;
    if (relay->is_healthy()) return {channel, relay, true};
  }
  return {channel};
}

Task<Result<rpc::Channel*>> ShardRouter::wait_for_relay(NodeId node, LaneIndex lane,
                                                        ShardId relay_shard) {
  LinkRelay& link = link_relays_[{node, lane}];
  if (link.relay != nullptr && !link.relay->is_healthy()) link.relay = nullptr;
  const ShardInfo* shard = get_map().find_shard(relay_shard);
  if (link.relay == nullptr && link.pending_probe_count == 0 && shard != nullptr &&
      get_loop().get_time() >= link.next_search_time) {
    for (const NodeId replica : shard->replicas) {
      const Path path{find_channel(node, lane), find_channel(replica, lane)};
      if (replica == own_node_ || replica == node || !path.is_known() || path.relay == nullptr ||
          !path.relay->is_healthy())
        continue;
      ++link.pending_probe_count;
      searches_.spawn_task(probe_relay(path, relay_shard, link));
    }
  }
  while (link.relay == nullptr && link.pending_probe_count > 0) co_await link.waiting_calls.wait();
  if (link.relay != nullptr) co_return link.relay;
  co_return make_error(ErrorCode::kUnavailable, "no replica of shard {} reaches node {}",
                       relay_shard, node);
}

Task<> ShardRouter::probe_relay(Path path, ShardId shard, LinkRelay& link) {
  const Result<rpc::Empty> answer =
      co_await path.send_request(AwaitLeadershipRequest{shard}, kLeadershipWaitTime);
  // Any other error is the answer of the destination.
  if (link.relay == nullptr && !has_error(answer, ErrorCode::kUnavailable) &&
      !has_error(answer, ErrorCode::kTimeout)) {
    record_coverage("topology.link_relay_found");
    link.relay = path.relay;
  }
  --link.pending_probe_count;
  link.next_search_time = get_loop().get_time() + kRelaySearchPause;
  link.waiting_calls.notify_all();
}

rpc::Channel* ShardRouter::find_relay(const Route& route, NodeId destination) {
  const ShardId shard = route.shard;
  const size_t first_node_index = destination.value + route.relay_offset;
  if (own_node_ == kNoNode) return nullptr;
  const ClusterMap& map = get_map();
  const auto find_working_channel = [&](NodeId node) {
    rpc::Channel* channel = node == own_node_ ? nullptr : find_channel(node, map.get_lane(shard));
    return channel != nullptr && channel->is_healthy() ? channel : nullptr;
  };
  const std::vector<NodeId>& replicas = map.find_shard(shard)->replicas;
  // A failover ends sooner, and so opens no connections across the cluster.
  const bool tries_any_node =
      route.failed_round_count >= kReplicaRelayRoundCount && get_loop().generate_random() % 2 == 0;
  if (!tries_any_node && std::ranges::any_of(replicas, find_working_channel))
    return find_working_channel(replicas[get_loop().generate_random() % replicas.size()]);
  for (size_t step = 0; step < map.nodes.size(); ++step) {
    const NodeInfo& node = map.nodes[(first_node_index + step) % map.nodes.size()];
    if (node.state == NodeState::kRemoved) continue;
    if (rpc::Channel* channel = find_working_channel(node.id)) return channel;
  }
  return nullptr;
}

bool ShardRouter::is_partly_connected() {
  std::erase_if(relayed_routes_, [](Route* route) {
    return !route->path.check_health() || route->path.relay == nullptr || route->path.is_grid_relay;
  });
  return std::ranges::any_of(relayed_routes_, [this](const Route* route) {
    return route->path.channel != relayed_routes_.front()->path.channel;
  });
}

void ShardRouter::discard_unhealthy_path(Route& route) {
  if (!route.path.is_known() || route.path.check_health()) return;
  route.path = {};
  route.last_failure_time = get_loop().get_time();
}

// Runs until a leader is known or no call waits for one.
Task<> ShardRouter::search_leader(Route& route) {
  route.is_searching = true;
  do {
    const ShardInfo& info = *get_map().find_shard(route.shard);
    std::vector<NodeId> candidates = info.replicas;
    candidates.insert(candidates.end(), info.leaving_replicas.begin(), info.leaving_replicas.end());
    if (route.hinted_leader && std::ranges::count(candidates, *route.hinted_leader) == 0) {
      candidates.push_back(*route.hinted_leader);
    }
    // A forced recovery can restart the controller here, before any map lists this node.
    if (route.shard == kControllerShard && route.failed_round_count > 0 && own_node_ != kNoNode &&
        std::ranges::count(candidates, own_node_) == 0) {
      candidates.push_back(own_node_);
    }
    TaskScope polls;
    for (const NodeId node : candidates) polls.spawn_task(poll_replica(route, node));
    if (!route.path.is_known()) co_await route.search.wait_for(2 * kLeadershipWaitTime);
    if (!route.path.is_known()) {
      ++route.relay_offset;
      ++route.failed_round_count;
    }
  } while (!route.path.is_known() && !route.waiting_calls.is_empty());
  route.is_searching = false;
  if (!route.path.is_known()) route.last_failure_time = get_loop().get_time();
}

Task<> ShardRouter::poll_replica(Route& route, NodeId node) {
  size_t refusal_count = 0;
  while (true) {
    const TimePoint start_time = get_loop().get_time();
    Duration retry_delay = kReplicaRetryDelay;
    Path path = find_path(node, get_map().get_lane(route.shard),
                          refusal_count / kRefusalsPerGridRelay % kSearchedGridRelayCount);
    if (!path.is_known()) co_return;
    if (!path.check_health()) path.relay = find_relay(route, node);
    if (path.check_health()) {
      const Result<rpc::Empty> answer = co_await path.send_request(
          AwaitLeadershipRequest{route.shard, kLeadershipWaitTime}, 2 * kLeadershipWaitTime);
      if (answer.has_value()) {
        set_path(route, path);
        if (path.relay != nullptr && !path.is_grid_relay) {
          record_coverage("topology.leader_reached_by_relay");
          if (std::ranges::count(relayed_routes_, &route) == 0) relayed_routes_.push_back(&route);
        }
        co_return;
      }
      if (answer.error().code == ErrorCode::kNotLeader && answer.error().detail != 0) {
        route.hinted_leader = NodeId(answer.error().detail - 1);
      } else if (path.is_grid_relay && answer.error().code == ErrorCode::kUnavailable) {
        ++refusal_count;
        retry_delay = kGridRetryDelay;
      }
    }
    if (get_loop().get_time() - start_time < retry_delay) co_await sleep_for(retry_delay);
  }
}

}  // namespace reelfs
