// How much a cluster can store, given that the copies of a chunk are in different failure domains.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "controller/node_status.h"

namespace reelfs::controller {

struct ClusterCapacity {
  // Both are sizes of files, not of their copies.
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  // The named outer failure domains that writing available_bytes would fill, in ascending order.
  std::vector<std::string> limiting_domains;
};

// A disk or a cluster is nearly full with less than its size divided by this available.
inline constexpr uint64_t kNearlyFullDivisor = 20;

// Returns the bytes of file data that the node accepts. 0 means that its disk is full.
[[nodiscard]] uint64_t get_writable_bytes(const NodeStatus& status);
[[nodiscard]] bool is_nearly_full(const NodeStatus& status);

// Counts the active nodes that have a status. `statuses` is indexed by NodeId.
[[nodiscard]] ClusterCapacity compute_capacity(const ClusterMap& map,
                                               std::span<const NodeStatus* const> statuses);

}  // namespace reelfs::controller
