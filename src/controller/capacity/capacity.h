// How much a cluster can store, given that the copies of a chunk are in different failure domains.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "controller/capacity/target_table.h"

namespace reelfs::controller {

struct ClusterCapacity {
  // Both are sizes of large files, not of their copies or fragments. The metadata disk of a node
  // with data disks adds nothing, but available_bytes is 0 if the metadata has no space.
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  // The named outer failure domains that writing available_bytes would fill, in ascending order.
  std::vector<std::string> limiting_domains;
};

// A disk or a cluster is nearly full with less than its size divided by this available.
inline constexpr uint64_t kNearlyFullDivisor = 20;

[[nodiscard]] bool is_nearly_full(const NodeStatus& status);

// True if the disks of `storage_class` that have space are in enough failure domains for copies.
[[nodiscard]] bool has_space_for_copies(const ClusterMap& map, const TargetTable& targets,
                                        StorageClass storage_class);
// Counts the active nodes that have a status. `statuses` is indexed by NodeId.
[[nodiscard]] ClusterCapacity compute_capacity(const ClusterMap& map,
                                               std::span<const NodeStatus* const> statuses);
[[nodiscard]] ClusterCapacity compute_capacity(const ClusterMap& map, const TargetTable& targets);
// The same for the copies on metadata disks, without limiting_domains.
[[nodiscard]] ClusterCapacity compute_metadata_capacity(const ClusterMap& map,
                                                        const TargetTable& targets);

// Returns the strictest limit in `statuses`, which has nullptr for a silent node. A full node sets
// only a fixed rate while `targets` has the space to take over its replicas.
[[nodiscard]] WriteLimit compute_write_limit(const ClusterMap& map, const TargetTable& targets,
                                             std::span<const NodeStatus* const> statuses);

// True if moves that turn `current` into `forecast` leave a tenth of the capacity available, or
// half of what is available now. That must hold for metadata, and for large files both with and
// without a rack that lacks a disk.
[[nodiscard]] bool leaves_space_for_writes(const ClusterMap& map, const TargetTable& current,
                                           const TargetTable& forecast);

// Fails if a node in `failure_domain` would be the first of a rack, and the capacity would shrink
// because the data must then be spread over that rack too. Assumes nodes of equal size.
Status check_capacity_with_node(ClusterMap map, const std::string& failure_domain);

}  // namespace reelfs::controller
