#include "admin/map_change.h"

#include "controller/requests.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::admin {
namespace {

constexpr Duration kMapPollInterval = 10ms;

// Gives up on a node that does not answer; it gets the map when it returns.
Task<> wait_for_map_version(rpc::Channel& channel, MapVersion version) {
  const controller::GetClusterMapRequest request{MapVersion(version.value - 1)};
  const TimePoint deadline = get_loop().get_time() + kNodeCallTimeout;
  while (get_loop().get_time() < deadline) {
    const auto map = co_await channel.call(request, kNodeCallTimeout);
    if (!map || map->has_value()) co_return;
    co_await sleep_for(kMapPollInterval);
  }
}

}  // namespace

Task<Status> wait_for_map_distribution(ClusterConnection& connection, MapVersion version) {
  std::vector<Task<>> waits;
  for (const NodeInfo& node : connection.get_map().nodes) {
    if (node.state == NodeState::kRemoved || node.state == NodeState::kDead) continue;
    waits.push_back(wait_for_map_version(connection.get_channel(node.id), version));
  }
  co_await wait_for_all_with_limit(std::move(waits), kNodeCallConcurrency);
  co_return co_await connection.refresh_map();
}

}  // namespace reelfs::admin
