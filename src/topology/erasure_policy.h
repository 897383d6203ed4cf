// Which erasure code a cluster uses, and how widely the fragments of a stripe must be spread.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "topology/cluster_map.h"

namespace reelfs {

// Considers the active and the dead nodes, so that a failure does not change the code.
class ErasurePolicy {
 public:
  explicit ErasurePolicy(const ClusterMap& map);

  // The code of new stripes, or nothing if the cluster stores only copies.
  [[nodiscard]] std::optional<ErasureCode> get_code() const { return code_; }
  // True if the stripes of `group` stay readable without any one of several racks, and without any
  // `machine_failure_count` machines.
  [[nodiscard]] bool is_spread_sufficient(const ChunkGroupInfo& group,
                                          size_t machine_failure_count) const;
  // True if the members of `group` could be placed so that is_spread_sufficient holds.
  [[nodiscard]] bool is_spread_possible(const ChunkGroupInfo& group,
                                        size_t machine_failure_count) const;
  // `nodes` have the replicas of a shard or the copies of a chunk. False if one machine or rack has
  // half of them or all, although the cluster has the machines to avoid that.
  [[nodiscard]] bool are_replicas_spread(std::span<const NodeId> nodes) const;
  // True if the members of `group` are in as many failure domains as its chunks need.
  [[nodiscard]] bool is_group_spread(const ChunkGroupInfo& group) const {
    return group.is_encoded() ? is_spread_sufficient(group, replica_count_ - 1)
                              : are_replicas_spread(group.members);
  }
  // Returns how many of `member_count` members the rack of `node` should have at most. That is one
  // more than its share, because a lost member could otherwise be rebuilt only in its own rack.
  [[nodiscard]] size_t get_preferred_rack_limit(NodeId node, size_t member_count) const {
    return member_count * rack_sizes_[get_rack(node)] / std::max<size_t>(machine_count_, 1) + 1;
  }
  // See number_failure_domains.
  [[nodiscard]] uint32_t get_rack(NodeId node) const { return racks_[node.value]; }
  [[nodiscard]] uint32_t get_machine(NodeId node) const { return machines_[node.value]; }

 private:
  // Returns how many fragments of a stripe fit if a machine has at most `machine_limit`.
  [[nodiscard]] size_t count_placeable_fragments(size_t parity_count, size_t machine_limit) const;
  [[nodiscard]] std::optional<ErasureCode> choose_code(const ClusterMap& map) const;

  size_t replica_count_;
  // Indexed by NodeId.
  std::vector<uint32_t> racks_;
  std::vector<uint32_t> machines_;
  // The number of machines, indexed by rack.
  std::vector<size_t> rack_sizes_;
  size_t rack_count_ = 0;
  size_t machine_count_ = 0;
  std::optional<ErasureCode> code_;
};

}  // namespace reelfs
