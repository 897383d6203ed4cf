#pragma once

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/endpoint.h"
#include "runtime/backoff.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"
#include "topology/cluster_map.h"
#include "topology/trash_pressure.h"
#include "topology/write_limit.h"

namespace reelfs {

inline constexpr uint16_t kShardMethodOffset = 1000;

// Addresses `Request` to one shard. Shard leaders register their handlers for this type.
template <typename Request>
struct ShardRequest {
  static constexpr MethodId kMethod{Request::kMethod.value + kShardMethodOffset};
  using Response = typename Request::Response;

  // See rpc::OverdueRequestLimiter.
  [[nodiscard]] ShardId get_limited_shard() const { return shard; }

  ShardId shard;
  Request request;
};

// Succeeds as soon as the receiver is the confirmed leader of `shard`. Fails with kNotLeader, and
// the receiver's leader hint, if that does not happen within `wait_time`.
struct AwaitLeadershipRequest {
  static constexpr MethodId kMethod{100};
  using Response = rpc::Empty;

  ShardId shard;
  Duration wait_time{};
};

// Asks the controller shard for the number of shards in the newest map.
struct GetShardCountRequest {
  static constexpr MethodId kMethod{101};
  using Response = uint32_t;
};

// Short enough that a node without quorum refuses a request within 5 s.
inline constexpr Duration kDefaultShardTimeout = 3s;
// The `own_node` of a router that does not run in a server.
inline constexpr NodeId kNoNode{std::numeric_limits<uint32_t>::max()};

// Finds shard leaders and sends requests to them, from one lane.
//
// When a call fails, one search per shard leaves an AwaitLeadershipRequest at every replica, and
// all calls to that shard wait for it. The winner of the election answers at once, so failover
// needs no polling, and its cost does not depend on the number of waiting calls. A replica that
// this node cannot reach is asked through another one, or through any node if that
// fails. That node then relays the calls. In a large cluster, calls are relayed in any case
// (relay_grid.h).
class ShardRouter {
 public:
  ShardRouter(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder, NodeId own_node);

  // Sends `request` to the leader of `shard`. After kNotLeader, kUnavailable or kTimeout it tries
  // the other replicas, so the request must be safe to repeat. Returns kUnavailable after
  // `timeout`, and kStaleInode for a shard that does not exist.
  template <typename Request>
  Task<Result<typename Request::Response>> call_leader(ShardId shard, Request request,
                                                       Duration timeout = kDefaultShardTimeout) {
    Call call{.shard = shard, .deadline = get_loop().get_time() + timeout, .remaining = timeout};
    while (true) {
      if (!select_channel(call)) CO_RETURN_IF_ERROR(co_await wait_for_channel(call));
      auto response =
          co_await call.path.send_request(ShardRequest<Request>{shard, request}, call.remaining);
      if (response.has_value() || !is_routing_failure(response.error().code)) co_return response;
      record_failure(call, std::move(response.error()));
    }
  }

  // Sends `request` once, to a node that is in the map.
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(NodeId node, LaneIndex lane, Request request,
                                                     Duration timeout) {
    return find_path(node, lane).send_request(std::move(request), timeout);
  }
  // Like call_node, but if the link has failed, also during the call, a replica of `relay_shard`
  // that reaches the node relays. The request must be safe to repeat.
  template <typename Request>
  Task<Result<typename Request::Response>> call_node_or_relay(NodeId node, LaneIndex lane,
                                                              ShardId relay_shard, Request request,
                                                              Duration timeout) {
    Path path = find_path(node, lane);
    if (path.check_health()) {
      auto response = co_await path.send_request(request, timeout);
      if (response.has_value() || path.check_health()) co_return response;
    }
    CO_ASSIGN_OR_RETURN(path.relay, co_await wait_for_relay(node, lane, relay_shard));
    auto response = co_await path.send_request(std::move(request), timeout);
    if (!response.has_value() && is_routing_failure(response.error().code))
      link_relays_[{node, lane}].relay = nullptr;
    co_return response;
  }

  [[nodiscard]] const ClusterMap& get_map() const { return map_holder_.get_map(); }
  [[nodiscard]] rpc::Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] NodeId get_own_node() const { return own_node_; }
  // False if the recent calls to `shard` found no leader. A hint for placement.
  [[nodiscard]] bool is_shard_reachable(ShardId shard) const;
  // False if the last call to that lane has failed, or the controller lists its node as silent.
  bool is_lane_reachable(NodeId node, LaneIndex lane) {
    return find_path(node, lane).check_health();
  }
  // True if several nodes lead shards that this lane reaches only through a relay. A single such
  // node may itself be the one that is partly connected.
  [[nodiscard]] bool is_partly_connected();
  // True if the controller has reported `node` as silent.
  [[nodiscard]] bool is_node_silent(NodeId node) const {
    return std::ranges::binary_search(silent_nodes_, node);
  }
  // Directs the following and the waiting calls for `shard` to `leader`.
  void set_leader(ShardId shard, NodeId leader);
  // Avoids `nodes`, which is sorted, until they answer a probe or a later call omits them.
  // Otherwise each lane would wait for the silence timeout when it first calls one of them.
  void set_silent_nodes(std::vector<NodeId> nodes);
  // FileSystemUsage::available_bytes, if the controller has reported it recently.
  [[nodiscard]] std::optional<uint64_t> get_available_bytes() const {
    return get_loop().get_time() < available_bytes_expiry_time_ ? std::optional(available_bytes_)
                                                                : std::nullopt;
  }
  [[nodiscard]] uint64_t get_total_bytes() const { return total_bytes_; }
  void set_available_bytes(uint64_t byte_count, uint64_t total_bytes);
  // The time of the last set_available_bytes.
  [[nodiscard]] TimePoint get_available_bytes_time() const;
  // True if the cluster or its trash has space, so that the controller is about to route around
  // full disks. Also true while the controller's first report is due.
  [[nodiscard]] bool can_bypass_full_disks() const;
  // The controller's last value, which stays while the controller is down.
  [[nodiscard]] const TrashPressure& get_trash_pressure() const { return trash_pressure_; }
  void set_trash_pressure(const TrashPressure& pressure) { trash_pressure_ = pressure; }
  // Applies to the shards that this lane leads.
  [[nodiscard]] const WriteLimit& get_write_limit() const { return write_limit_; }
  // The time since which the limit has not been unlimited.
  [[nodiscard]] TimePoint get_write_limit_start_time() const { return write_limit_start_time_; }
  void set_write_limit(const WriteLimit& limit) {
    if (write_limit_.is_unlimited()) write_limit_start_time_ = get_loop().get_time();
    write_limit_ = limit;
  }

 private:
  // How requests reach one lane of a node.
  struct Path {
    template <typename Request>
    [[nodiscard]] Task<Result<typename Request::Response>> send_request(Request request,
                                                                        Duration timeout) const {
      return relay == nullptr ? channel->call(std::move(request), timeout)
                              : relay->relay_call(*channel, request, timeout);
    }
    [[nodiscard]] bool is_known() const { return channel != nullptr; }
    // Returns whether the first hop works. Drops a relay that is no longer needed.
    bool check_health();

    rpc::Channel* channel = nullptr;
    // Set if another node passes the requests on.
    rpc::Channel* relay = nullptr;
    // False if `relay` is only used while `channel` does not work.
    bool is_grid_relay = false;
  };

  struct Route {
    ShardId shard;
    // To the presumed leader. Unknown if a search must find one.
    Path path;
    // Counts assignments of `path`, so that a late failure does not discard a newer leader.
    uint64_t generation = 0;
    // A probable leader that the map may not list as a replica.
    std::optional<NodeId> hinted_leader;
    bool is_searching = false;
    // Advances with each round of a search that finds no leader.
    size_t relay_offset = 0;
    // The same, but since a leader was last found.
    size_t failed_round_count = 0;
    TimePoint last_failure_time;
    WaitList waiting_calls;
    WaitList search;
  };

  // What replaces a failed link for call_node_or_relay.
  struct LinkRelay {
    rpc::Channel* relay = nullptr;
    size_t pending_probe_count = 0;
    TimePoint next_search_time = TimePoint::min();
    WaitList waiting_calls;
  };

  // The state of one call_leader, kept outside the template.
  struct Call {
    ShardId shard;
    TimePoint deadline;
    Duration remaining{};
    Route* route = nullptr;
    Path path;
    uint64_t generation = 0;
    uint32_t failure_count = 0;
    Backoff backoff{1ms, 128ms};
    std::string last_failure;
  };

  static constexpr bool is_routing_failure(ErrorCode code) {
    return code == ErrorCode::kNotLeader || code == ErrorCode::kUnavailable ||
           code == ErrorCode::kTimeout;
  }

  static void set_path(Route& route, Path path);
  static void copy_route(Call& call);
  // Sets call.path and returns true if a first attempt can be sent without waiting.
  bool select_channel(Call& call);
  Task<Status> wait_for_channel(Call& call);
  Task<Status> wait_for_shard_in_map(Call& call);
  static void record_failure(Call& call, Error error);

  // Returns nullptr for a shard that is not in the map.
  Route* find_route(ShardId shard);
  // Returns nullptr for a node that is not in the map.
  rpc::Channel* find_channel(NodeId node, LaneIndex lane);
  // Takes the first grid relay that works, from `first_relay_index` on.
  Path find_path(NodeId node, LaneIndex lane, size_t first_relay_index = 0);
  // Probes through all replicas of `relay_shard` at once, since most may not reach the lane either.
  Task<Result<rpc::Channel*>> wait_for_relay(NodeId node, LaneIndex lane, ShardId relay_shard);
  static Task<> probe_relay(Path path, ShardId shard, LinkRelay& link);
  // Returns a working channel to a random replica on another node, or nullptr. If none
  // of them works, or a round has failed, it also takes other nodes, a different one in each round.
  rpc::Channel* find_relay(const Route& route, NodeId destination);
  static void discard_unhealthy_path(Route& route);
  Task<> search_leader(Route& route);
  Task<> poll_replica(Route& route, NodeId node);

  rpc::Endpoint& endpoint_;
  const ClusterMapHolder& map_holder_;
  NodeId own_node_;
  // Index 0 is the controller, and index 1 + id a metadata shard. Filled on first use.
  std::vector<std::unique_ptr<Route>> routes_;
  std::vector<NodeId> silent_nodes_;
  // Includes every route whose relay replaces a failed channel.
  std::vector<Route*> relayed_routes_;
  std::map<std::pair<NodeId, LaneIndex>, LinkRelay> link_relays_;
  uint64_t total_bytes_ = 0;
  uint64_t available_bytes_ = 0;
  TimePoint available_bytes_expiry_time_;
  TrashPressure trash_pressure_;
  WriteLimit write_limit_;
  TimePoint write_limit_start_time_;
  TimePoint start_time_ = get_loop().get_time();
  TaskScope searches_;
};

}  // namespace reelfs
