#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rpc/endpoint.h"
#include "topology/shard_router.h"

namespace reelfs::admin {

inline constexpr Duration kNodeCallTimeout = 3s;

// Repeats `call` once if it fails at once, as it does on a connection from before a node's reboot.
template <typename Call>
std::invoke_result_t<Call> call_with_reconnect(Call call) {
  constexpr Duration kReconnectDelay = 150ms;
  const TimePoint start_time = get_loop().get_time();
  auto result = co_await call();
  if (result || get_loop().get_time() - start_time > kReconnectDelay) co_return result;
  co_await sleep_for(kReconnectDelay);
  co_return co_await call();
}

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
  Task<Status> fetch_map_from_any(std::vector<std::string> addresses);
  Task<Status> fetch_map(std::string address);

  std::vector<std::string> seed_addresses_;
  rpc::Endpoint endpoint_;
  ClusterMapHolder map_holder_;
  ShardRouter router_;
};

}  // namespace reelfs::admin
