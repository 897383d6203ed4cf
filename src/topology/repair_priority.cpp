#include "topology/repair_priority.h"

#include <algorithm>

namespace reelfs {
namespace {

StorageTarget get_source_target(const ChunkGroupInfo& group, size_t index) {
  for (size_t leaving_index = 0; leaving_index < group.leaving_members.size(); ++leaving_index) {
    if (group.get_successor_index(leaving_index) == index)
      return group.get_leaving_target(leaving_index);
  }
  return group.get_member_target(index);
}

}  // namespace

NodeState get_target_state(const ClusterMap& map, StorageTarget target) {
  const NodeInfo& node = map.nodes[target.node.value];
  if (target.disk == kMetadataDisk) return node.state;
  return std::max(node.state, node.data_disks[target.disk.value - 1].state);
}

size_t count_source_members(const ChunkGroupInfo& group,
                            const std::function<bool(StorageTarget)>& is_available) {
  size_t count = 0;
  for (size_t index = 0; index < group.members.size(); ++index) {
    if (is_available(get_source_target(group, index))) ++count;
  }
  return count;
}

bool may_have_unlisted_chunks(const ClusterMap& map, const ChunkGroupInfo& group,
                              const std::function<bool(StorageTarget)>& is_available) {
  // A disk that was emptied or restored is available, but has lost chunks.
  size_t unlisted_count = map.get_restored_disk_limit();
  for (size_t index = 0; index < group.members.size(); ++index) {
    if (!is_available(group.get_member_target(index)) ||
        !std::ranges::all_of(group.list_predecessors(index), is_available)) {
      ++unlisted_count;
    }
  }
  const size_t write_quorum_size = group.is_encoded()
                                       ? size_t{group.data_fragment_count} + map.replica_count - 1
                                       : group.members.size() / 2 + 1;
  return unlisted_count >= write_quorum_size;
}

RepairPriority compute_repair_priority(const ClusterMap& map, const ChunkGroupInfo& group) {
  const auto count_sources_up_to = [&](NodeState state) {
    return count_source_members(
        group, [&](StorageTarget target) { return get_target_state(map, target) <= state; });
  };
  if (count_sources_up_to(NodeState::kActive) == group.members.size())
    return RepairPriority::kRebalance;
  const size_t survivor_count = count_sources_up_to(NodeState::kDraining);
  if (survivor_count == group.members.size()) return RepairPriority::kDrain;
  const size_t spare_count =
      survivor_count - std::min(survivor_count, group.get_required_member_count());
  return std::min(static_cast<RepairPriority>(spare_count), RepairPriority::kLeastUrgentRepair);
}

}  // namespace reelfs
