#include "controller/capacity/space_probe.h"

#include "controller/capacity/capacity.h"
#include "controller/requests.h"
#include "runtime/wait_for_all.h"
#include "topology/space_query.h"

namespace reelfs::controller {
namespace {

// However many writes are refused, the controller sends one request to a node per this time.
constexpr Duration kProbeDelayPerNode = 1ms;

}  // namespace

Task<Result<bool>> confirm_full_cluster(ShardRouter& router) {
  co_await sleep_for(kProbeDelayPerNode * router.get_map().nodes.size());
  const MapVersion version = router.get_map().version;
  std::vector<NodeId> nodes;
  std::vector<Task<Result<NodeStatus>>> calls;
  for (const NodeInfo& node : router.get_map().nodes) {
    if (node.state == NodeState::kDead || node.state == NodeState::kRemoved) continue;
    nodes.push_back(node.id);
    calls.push_back(router.get_endpoint()
                        .get_channel(node.address, LaneIndex(), rpc::TrafficClass::kMetadata)
                        .call(MeasureSpaceRequest(), kFullClusterQueryTimeout));
  }
  std::vector<Result<NodeStatus>> answers = co_await wait_for_all(std::move(calls));
  if (router.get_map().version != version) co_return false;
  std::vector<const NodeStatus*> statuses(router.get_map().nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!answers[index]) co_return false;
    // This flag is from an earlier measurement. Without it the capacity is an upper bound.
    answers[index]->is_low_on_space = false;
    statuses[nodes[index].value] = &*answers[index];
  }
  co_return compute_capacity(router.get_map(), statuses).available_bytes == 0;
}

}  // namespace reelfs::controller
