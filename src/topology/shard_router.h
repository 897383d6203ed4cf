#pragma once

#include "rpc/endpoint.h"
#include "topology/cluster_map.h"

namespace reelfs {

// Addresses `Request` to one shard. Shard leaders register their handlers for this type.
template <typename Request>
struct ShardRequest {
  static constexpr MethodId kMethod{Request::kMethod.value + 1000};
  using Response = typename Request::Response;

  ShardId shard;
  Request request;
};

// Short enough that a node without quorum refuses a request within 5 s.
inline constexpr Duration kDefaultShardTimeout = 3s;

// Finds shard leaders and sends requests to them, from one lane.
class ShardRouter {
 public:
  ShardRouter(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder, NodeId own_node);

  // Sends `request` to the leader of `shard`. After kNotLeader, kUnavailable or kTimeout it tries
  // the other replicas, so the request must be safe to repeat. Returns kUnavailable after
  // `timeout`, and kStaleInode for a shard that does not exist.
  template <typename Request>
  Task<Result<typename Request::Response>> call_leader(ShardId shard, Request request,
                                                       Duration timeout = kDefaultShardTimeout);

  [[nodiscard]] const ClusterMap& get_map() const;
  [[nodiscard]] rpc::Endpoint& get_endpoint() const;
  // False if the recent calls to `shard` found no leader. A hint for placement.
  [[nodiscard]] bool is_shard_reachable(ShardId shard) const;
};

}  // namespace reelfs
