#include "chunk/erasure/stripe_durability.h"

#include "topology/domain_loss.h"
#include "topology/failure_domain.h"

namespace reelfs::chunk {
namespace {

// Returns the most fragments that the loss of `failure_count` domains of `level` destroys.
size_t count_lost_fragments(const ClusterMap& map, std::span<const NodeId> holders,
                            DomainLevel level, size_t failure_count) {
  return count_worst_loss(holders, failure_count, [&](NodeId node) {
    const std::string_view name = get_domain_name(map.nodes.at(node.value).failure_domain, level);
    return std::pair(name, name.empty() ? node : NodeId());
  });
}

bool are_all_in_rack_of(const ClusterMap& map, NodeId node) {
  const auto get_rack = [](const NodeInfo& info) {
    return get_domain_name(info.failure_domain, DomainLevel::kOuter);
  };
  return std::ranges::all_of(map.nodes, [&](const NodeInfo& other) {
    return other.state == NodeState::kRemoved || get_rack(other) == get_rack(map.nodes[node.value]);
  });
}

}  // namespace

std::optional<ErasureCode> get_writable_code(const ChunkGroupInfo& group) {
  if (!group.is_encoded() || group.is_closed || group.members.empty()) return std::nullopt;
  return group.get_code();
}

std::optional<ErasureCode> find_current_code(const ClusterMap& map) {
  for (size_t index = map.chunk_groups.size(); index > 0; --index) {
    if (const auto code = get_writable_code(map.chunk_groups[index - 1])) return code;
  }
  return std::nullopt;
}

bool is_stripe_durable(const ClusterMap& map, std::span<const NodeId> holders,
                       size_t data_fragment_count) {
  if (holders.size() < data_fragment_count) return false;
  const size_t spare_count = holders.size() - data_fragment_count;
  return count_lost_fragments(map, holders, DomainLevel::kInner, map.replica_count - 1) <=
             spare_count &&
         (count_lost_fragments(map, holders, DomainLevel::kOuter, 1) <= spare_count ||
          are_all_in_rack_of(map, holders.front()));
}

}  // namespace reelfs::chunk
