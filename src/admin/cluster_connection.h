#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rpc/endpoint.h"
#include "topology/shard_router.h"

namespace reelfs::admin {

inline constexpr Duration kNodeCallTimeout = 3s;

// An administrator's access to a cluster, from one event loop. It needs no particular node and no
// controller, and the network's credential must have the administrator or the node role.
class ClusterConnection {
 public:
  // Fetches the newest map that `seed_addresses` have. Fails with kUnavailable if none answers.
  static Task<Result<std::unique_ptr<ClusterConnection>>> connect_to_cluster(
      Network& network, std::vector<std::string> seed_addresses);

  // Use connect_to_cluster.
  ClusterConnection(Network& network, std::vector<std::string> seed_addresses);

  // Fetches the map again, from `address` or else from any node. Keeps it if it is newer.
  Task<Status> refresh_map(std::string address = "");

  // Keeps `map` if it is newer.
  void offer_map(std::shared_ptr<const ClusterMap> map);

  [[nodiscard]] const ClusterMap& get_map() const { return map_holder_.get_map(); }
  [[nodiscard]] std::shared_ptr<const ClusterMap> share_map() const {
    return map_holder_.share_map();
  }
  [[nodiscard]] ShardRouter& get_router() { return router_; }
  // Requires a `node` of the map.
  rpc::Channel& get_channel(NodeId node, LaneIndex lane = {});

 private:
  [[nodiscard]] std::vector<std::string> list_addresses() const;
  Task<Status> fetch_map(std::string address);

  std::vector<std::string> seed_addresses_;
  rpc::Endpoint endpoint_;
  ClusterMapHolder map_holder_;
  ShardRouter router_;
};

}  // namespace reelfs::admin
