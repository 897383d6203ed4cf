#include "controller/space_budget.h"

#include "controller/capacity.h"

namespace reelfs::controller {

SpaceBudget::SpaceBudget(const ClusterMap& map, const Observation& observation, SetKind kind)
    : observation_(observation), kind_(kind) {
  std::vector<const NodeStatus*> statuses;
  for (const NodeObservation& node : observation.nodes) {
    statuses.push_back(node.status);
    remaining_bytes_.push_back(
        node.status == nullptr ? 0 : static_cast<int64_t>(get_writable_bytes(*node.status)));
  }
  is_cluster_full_ = compute_capacity(map, statuses).available_bytes == 0;
}

bool SpaceBudget::is_full(NodeId node) const {
  const NodeStatus* status = observation_.nodes[node.value].status;
  return status != nullptr &&
         (kind_ == SetKind::kShard ? status->is_low_on_space : get_writable_bytes(*status) == 0);
}

bool SpaceBudget::needs_space(NodeId node) const {
  if (kind_ == SetKind::kShard) return is_full(node);
  return observation_.is_alive(node) && get_remaining_bytes(node) < get_nearly_full_limit(node);
}

bool SpaceBudget::can_hold(NodeId node, uint64_t byte_count, int64_t margin_bytes) const {
  return get_remaining_bytes(node) - static_cast<int64_t>(byte_count) > margin_bytes;
}

bool SpaceBudget::can_hold_with_margin(NodeId node, uint64_t byte_count) const {
  // The size of a shard is only an estimate.
  return can_hold(node, byte_count,
                  kind_ == SetKind::kShard ? static_cast<int64_t>(byte_count)
                                           : 2 * get_nearly_full_limit(node));
}

int64_t SpaceBudget::get_nearly_full_limit(NodeId node) const {
  const NodeStatus* status = observation_.nodes[node.value].status;
  return status == nullptr
             ? 0
             : static_cast<int64_t>(status->disk_usage.total_bytes / kNearlyFullDivisor);
}

}  // namespace reelfs::controller
