#include "topology/erasure_policy.h"

#include <algorithm>
#include <array>
#include <set>

#include "topology/domain_loss.h"
#include "topology/failure_domain.h"

namespace reelfs {
namespace {

struct CodeOption {
  ErasureCode code;
  // With one machine less, the code still survives two failures, so that any one can be drained.
  size_t minimum_machine_count = 0;
};

// In the order of preference. The last two serve five replicas and two racks.
constexpr std::array<CodeOption, 4> kCodeOptions{
    {{{8, 4}, 12}, {{4, 2}, 7}, {{6, 4}, 10}, {{4, 4}, 8}}};

// `domains` is a result of number_failure_domains.
size_t count_lost_members(std::span<const NodeId> members, const std::vector<uint32_t>& domains,
                          size_t failure_count) {
  return count_worst_loss(members, failure_count, [&](NodeId node) { return domains[node.value]; });
}

}  // namespace

ErasurePolicy::ErasurePolicy(const ClusterMap& map)
    : replica_count_(map.replica_count),
      racks_(number_failure_domains(map.nodes, DomainLevel::kOuter)),
      machines_(number_failure_domains(map.nodes, DomainLevel::kInner)),
      rack_sizes_(map.nodes.size()) {
  std::set<uint32_t> machines;
  for (const NodeInfo& node : map.nodes) {
    if (node.state == NodeState::kRemoved || node.is_being_drained()) continue;
    if (!machines.insert(get_machine(node.id)).second) continue;
    if (rack_sizes_[get_rack(node.id)]++ == 0) ++rack_count_;
  }
  machine_count_ = machines.size();
  code_ = choose_code(map);
}

std::optional<ErasureCode> ErasurePolicy::choose_code(const ClusterMap& map) const {
  if (map.replica_count == 1) return std::nullopt;
  const auto is_usable = [&](ErasureCode code) {
    return code.parity_count + 1 >= map.replica_count &&
           count_placeable_fragments(code.parity_count, 1) >= code.get_fragment_count();
  };
  if (map.erasure_code) return is_usable(*map.erasure_code) ? map.erasure_code : std::nullopt;
  for (const auto& [code, minimum_machine_count] : kCodeOptions) {
    if (machine_count_ >= minimum_machine_count && is_usable(code)) return code;
  }
  return std::nullopt;
}

size_t ErasurePolicy::count_placeable_fragments(size_t parity_count, size_t machine_limit) const {
  if (rack_count_ < 2) return machine_count_ * machine_limit;
  size_t fragment_count = 0;
  for (const size_t rack_size : rack_sizes_)
    fragment_count += std::min(rack_size * machine_limit, parity_count);
  return fragment_count;
}

bool ErasurePolicy::is_spread_sufficient(const ChunkGroupInfo& group,
                                         size_t machine_failure_count) const {
  const size_t parity_count = group.get_code().parity_count;
  return count_lost_members(group.members, machines_, machine_failure_count) <= parity_count &&
         (rack_count_ < 2 || count_lost_members(group.members, racks_, 1) <= parity_count);
}

bool ErasurePolicy::are_replicas_spread(std::span<const NodeId> nodes) const {
  const auto exceeds_attainable_limit = [&](size_t limit) {
    return (count_lost_members(nodes, machines_, 1) > limit && limit > 0 &&
            machine_count_ >= nodes.size()) ||
           (rack_count_ >= 2 && count_lost_members(nodes, racks_, 1) > limit &&
            count_placeable_fragments(limit, 1) >= nodes.size());
  };
  return !exceeds_attainable_limit((nodes.size() - 1) / 2) &&
         !exceeds_attainable_limit(nodes.size() - 1);
}

bool ErasurePolicy::is_spread_possible(const ChunkGroupInfo& group,
                                       size_t machine_failure_count) const {
  if (machine_count_ == 0) return false;
  const size_t member_count = group.members.size();
  const size_t parity_count = member_count - group.data_fragment_count;
  const size_t lost_count = machine_failure_count * (member_count / machine_count_) +
                            std::min(machine_failure_count, member_count % machine_count_);
  return lost_count <= parity_count &&
         count_placeable_fragments(parity_count, parity_count / machine_failure_count) >=
             member_count;
}

}  // namespace reelfs
