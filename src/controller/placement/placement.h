#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "topology/cluster_map.h"
#include "topology/failure_domain.h"

namespace reelfs::controller {

// Chooses the nodes of shards, and tracks their load. Different failure domains come first. Then it
// reuses combinations of nodes, so that few double failures cost any shard its majority and
// messages batch per peer. The lowest load decides the rest.
class Placement {
 public:
  // Every node starts as a candidate without load.
  explicit Placement(const std::vector<NodeInfo>& nodes);

  // Returns the previous value.
  bool set_candidate(NodeId node, bool is_candidate) {
    return std::exchange(nodes_[node.value].is_candidate, is_candidate);
  }
  [[nodiscard]] bool is_candidate(NodeId node) const { return nodes_[node.value].is_candidate; }
  void add_set(std::span<const NodeId> members, uint64_t weight);
  // Like add_set, for a set that has been added without the last of `members`.
  void add_last_member(std::span<const NodeId> members, uint64_t weight);
  void remove_weight(NodeId node, uint64_t weight) { nodes_[node.value].load -= weight; }
  void move_weight(NodeId source, NodeId destination, uint64_t weight);

  // Returns the best candidate that is not among `members` and has a load below `load_limit`, and
  // that `is_allowed`, if given, accepts.
  [[nodiscard]] std::optional<NodeId> choose_node(
      std::span<const NodeId> members, uint64_t load_limit = std::numeric_limits<uint64_t>::max(),
      const std::function<bool(NodeId)>& is_allowed = {});
  // Chooses and adds a set. Returns nullopt if there are too few candidates.
  std::optional<std::vector<NodeId>> place_new_set(size_t member_count, uint64_t weight);

  // Returns how many `members`, other than `node` itself, share an outer failure domain with
  // `node`. One that shares the inner domain too counts several times.
  [[nodiscard]] size_t count_domain_conflicts(NodeId node, std::span<const NodeId> members) const;
  // True if `node` shares a machine with `members`, or would give one of at least three racks the
  // majority of `member_count`.
  [[nodiscard]] bool overloads_domain(NodeId node, std::span<const NodeId> members,
                                      size_t member_count) const;
  [[nodiscard]] uint64_t get_load(NodeId node) const { return nodes_[node.value].load; }
  [[nodiscard]] uint64_t get_mean_load() const;

 private:
  struct NodeLoad {
    uint32_t outer_domain = 0;
    uint32_t inner_domain = 0;
    bool is_candidate = true;
    uint64_t load = 0;
    // The other members of the node's sets, once per set.
    std::vector<NodeId> peers;
  };

  std::vector<NodeLoad> nodes_;
  size_t outer_domain_count_ = 0;
  // Varies the order of otherwise equal candidates.
  uint64_t choice_count_ = 0;
};

// Loads that differ by less than the mean load divided by this are left alone.
inline constexpr uint64_t kLoadToleranceDivisor = 10;

// Returns the weight of an empty shard or group, if `set_count` of them have `total_bytes`.
[[nodiscard]] uint64_t compute_base_weight(uint64_t total_bytes, size_t set_count);
// Returns a hash that orders otherwise equal candidates.
[[nodiscard]] uint64_t mix_bits(uint64_t value);

// Returns how many of `member_count` members one of `rack_count` racks may hold. With fewer than
// three racks, one has a majority in any case.
[[nodiscard]] constexpr size_t get_rack_limit(size_t member_count, size_t rack_count) {
  return rack_count < 3 ? member_count : member_count / 2;
}

}  // namespace reelfs::controller
