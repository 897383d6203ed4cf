// The order in which chunk groups are repaired and moved. It depends only on the map, so the
// controller, which starts the moves, and the disks that carry them out agree on it.
#pragma once

#include <functional>

#include "topology/cluster_map.h"

namespace reelfs {

// A lower value is more urgent. The values up to kLeastUrgentRepair are those of groups that have
// lost members, and count the further members that they can lose.
enum class RepairPriority : uint8_t {
  kMostUrgentRepair = 0,
  kLeastUrgentRepair = 3,
  kDrain,
  kRebalance,
};

// Returns the state of the node, or of the disk if that is further from kActive.
[[nodiscard]] NodeState get_target_state(const ClusterMap& map, StorageTarget target);

// Returns the number of member indexes whose older chunks are on a target that `is_available`
// accepts. During a handover, that is the first member that left the index.
[[nodiscard]] size_t count_source_members(const ChunkGroupInfo& group,
                                          const std::function<bool(StorageTarget)>& is_available);

// True if an acknowledged chunk of `group` may be on none of the members and leaving members that
// `is_available` accepts, so that a comparison with those does not prove a member complete.
[[nodiscard]] bool may_have_unlisted_chunks(const ClusterMap& map, const ChunkGroupInfo& group,
                                            const std::function<bool(StorageTarget)>& is_available);

[[nodiscard]] RepairPriority compute_repair_priority(const ClusterMap& map,
                                                     const ChunkGroupInfo& group);

}  // namespace reelfs
