#include "controller/capacity/space_budget.h"

#include "controller/capacity/capacity.h"

namespace reelfs::controller {

SpaceBudget::SpaceBudget(const ClusterMap& map, const Observation& observation)
    : observation_(observation),
      is_cluster_full_(!has_space_for_copies(map, TargetTable(map, observation.list_statuses()),
                                             StorageClass::kFlashReplicated)) {
  for (const NodeObservation& node : observation.nodes) {
    remaining_bytes_.push_back(
        node.status == nullptr ? 0 : static_cast<int64_t>(get_writable_bytes(*node.status)));
  }
}

bool SpaceBudget::is_full(NodeId node) const {
  const NodeStatus* status = observation_.nodes[node.value].status;
  return status != nullptr && status->is_low_on_space;
}

}  // namespace reelfs::controller
