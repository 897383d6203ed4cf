#pragma once

#include <cstdint>
#include <vector>

#include "controller/observation.h"

namespace reelfs::controller {

enum class SetKind : uint8_t { kShard, kChunkGroup };

// The space that the nodes will have after the unfinished moves of one kind of replica set.
class SpaceBudget {
 public:
  // `observation` must outlive this object.
  SpaceBudget(const ClusterMap& map, const Observation& observation, SetKind kind);

  [[nodiscard]] bool is_cluster_full() const { return is_cluster_full_; }
  // True if `node` answers and refuses new data of this kind. Shards may use the space that chunks
  // leave to them.
  [[nodiscard]] bool is_full(NodeId node) const;
  // True if sets should leave `node`.
  [[nodiscard]] bool needs_space(NodeId node) const;
  [[nodiscard]] int64_t get_remaining_bytes(NodeId node) const {
    return remaining_bytes_[node.value];
  }
  // True if `node` keeps more than `margin_bytes` after receiving `byte_count`.
  [[nodiscard]] bool can_hold(NodeId node, uint64_t byte_count, int64_t margin_bytes = 0) const;
  // Like can_hold, with a margin that keeps needs_space from undoing the move.
  [[nodiscard]] bool can_hold_with_margin(NodeId node, uint64_t byte_count) const;

  void add_copy(NodeId node, uint64_t byte_count) {
    remaining_bytes_[node.value] -= static_cast<int64_t>(byte_count);
  }
  void remove_copy(NodeId node, uint64_t byte_count) {
    remaining_bytes_[node.value] += static_cast<int64_t>(byte_count);
  }

 private:
  // Returns 0 for a silent node.
  [[nodiscard]] int64_t get_nearly_full_limit(NodeId node) const;

  const Observation& observation_;
  SetKind kind_;
  bool is_cluster_full_ = false;
  // Indexed by NodeId.
  std::vector<int64_t> remaining_bytes_;
};

}  // namespace reelfs::controller
