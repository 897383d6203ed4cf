#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "controller/placement/observation.h"

namespace reelfs::controller {

// The space that the nodes will have after the unfinished moves of shards.
class SpaceBudget {
 public:
  // `observation` must outlive this object.
  SpaceBudget(const ClusterMap& map, const Observation& observation);

  [[nodiscard]] bool is_cluster_full() const { return is_cluster_full_; }
  // True if `node` answers and refuses new metadata, which may use the space that chunks leave to
  // it.
  [[nodiscard]] bool is_full(NodeId node) const;
  [[nodiscard]] int64_t get_remaining_bytes(NodeId node) const {
    return remaining_bytes_[node.value];
  }
  [[nodiscard]] bool can_hold(NodeId node, uint64_t byte_count) const {
    return std::cmp_greater(get_remaining_bytes(node), byte_count);
  }
  // The size of a shard is only an estimate.
  [[nodiscard]] bool can_hold_with_margin(NodeId node, uint64_t byte_count) const {
    return can_hold(node, 2 * byte_count);
  }

  void add_copy(NodeId node, uint64_t byte_count) {
    remaining_bytes_[node.value] -= static_cast<int64_t>(byte_count);
  }
  void remove_copy(NodeId node, uint64_t byte_count) {
    remaining_bytes_[node.value] += static_cast<int64_t>(byte_count);
  }

 private:
  const Observation& observation_;
  bool is_cluster_full_ = false;
  // Indexed by NodeId.
  std::vector<int64_t> remaining_bytes_;
};

}  // namespace reelfs::controller
