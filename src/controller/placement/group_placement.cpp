#include "controller/placement/group_placement.h"

#include <algorithm>
#include <tuple>

#include "controller/placement/group_membership.h"
#include "controller/placement/placement.h"

namespace reelfs::controller {
namespace {

// A node without data disks has this many times fewer encoded groups than a data disk, and thus
// about as many memberships of them as of replicated ones.
constexpr size_t kMetadataDiskEncodedGroupDivisor = 4;

}  // namespace

GroupPlacement::GroupPlacement(ClusterMap& map, const TargetTable& targets,
                               const ErasurePolicy& policy, StorageClass storage_class,
                               std::span<const uint64_t> member_sizes)
    : map_(map),
      targets_(targets),
      policy_(policy),
      storage_class_(storage_class),
      entries_(targets.list_targets().size()) {
  for (const TargetStatus& status : targets.list_targets()) {
    if (status.is_candidate(storage_class)) candidates_.push_back(status.target);
  }
  compute_load_factors();
  uint64_t total_bytes = 0;
  std::vector<const ChunkGroupInfo*> groups;
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (group.storage_class != storage_class) continue;
    groups.push_back(&group);
    total_bytes += member_sizes[group.id.value];
    if (!group.is_encoded() || group.get_code() == policy.get_code()) ++group_count_;
  }
  base_weight_ = compute_base_weight(total_bytes, groups.size());
  for (const ChunkGroupInfo* group : groups)
    account_group(*group, member_sizes[group->id.value], 1);
}

void GroupPlacement::compute_load_factors() {
  double total_bytes = 0;
  for (const StorageTarget target : candidates_)
    total_bytes += static_cast<double>(targets_.get_status(target).total_bytes);
  for (const TargetStatus& status : targets_.list_targets()) {
    if (status.total_bytes == 0 || candidates_.empty()) continue;
    get_entry(status.target).load_factor = total_bytes / static_cast<double>(candidates_.size()) /
                                           static_cast<double>(status.total_bytes);
  }
}

size_t GroupPlacement::count_missing_groups(size_t factor) const {
  size_t metadata_disk_count = 0;
  size_t data_disk_count = 0;
  for (const TargetStatus& status : targets_.list_targets()) {
    if (status.state == NodeState::kActive && status.is_alive &&
        status.stores_class(storage_class_)) {
      ++(status.target.disk == kMetadataDisk ? metadata_disk_count : data_disk_count);
    }
  }
  if (storage_class_ == StorageClass::kBulkReplicated && data_disk_count == 0) return 0;
  size_t groups_per_metadata_disk = map_.chunk_groups_per_node;
  if (storage_class_ == StorageClass::kBulkEncoded) {
    if (!policy_.get_code()) return 0;
    groups_per_metadata_disk =
        std::max<size_t>(groups_per_metadata_disk / kMetadataDiskEncodedGroupDivisor, 1);
  }
  const size_t expected_count = factor * (metadata_disk_count * groups_per_metadata_disk +
                                          data_disk_count * map_.chunk_groups_per_node);
  return expected_count - std::min(expected_count, group_count_);
}

bool GroupPlacement::add_group(std::optional<StorageTarget> first_member) {
  ChunkGroupInfo group{.id = ChunkGroupId(map_.chunk_groups.size()),
                       .storage_class = storage_class_};
  size_t member_count = map_.replica_count;
  if (group.is_encoded()) {
    const std::optional<ErasureCode> code = policy_.get_code();
    if (!code) return false;
    group.data_fragment_count = code->data_count;
    member_count = code->get_fragment_count();
  }
  if (first_member) append_member(group, *first_member);
  while (group.members.size() < member_count) {
    const std::optional<StorageTarget> target = choose_target(group, group.members.size());
    if (!target) return false;
    append_member(group, *target);
  }
  if (group.is_encoded() && !policy_.is_group_spread(group)) return false;
  account_group(group, 0, 1);
  map_.chunk_groups.push_back(std::move(group));
  ++group_count_;
  return true;
}

std::optional<StorageTarget> GroupPlacement::choose_target(const ChunkGroupInfo& group,
                                                           size_t index,
                                                           const TargetCost& get_cost) {
  // Indexed by rack, machine and target, none of which outnumbers the targets.
  std::vector<NeighborCounts> counts(entries_.size());
  std::vector<bool> is_member_node(map_.nodes.size());
  std::vector<bool> is_excluded(entries_.size());
  for (size_t other = 0; other < group.members.size(); ++other) {
    const StorageTarget member = group.get_member_target(other);
    if (other == index) {
      is_excluded[targets_.get_index(member)] = true;
      continue;
    }
    ++counts[policy_.get_rack(member.node)].rack;
    ++counts[policy_.get_machine(member.node)].machine;
    ++counts[targets_.get_index(member)].disk;
    is_member_node[member.node.value] = true;
  }
  for (size_t leaving_index = 0; leaving_index < group.leaving_members.size(); ++leaving_index) {
    if (group.get_successor_index(leaving_index) != index)
      is_excluded[targets_.get_index(group.get_leaving_target(leaving_index))] = true;
  }
  // Most attempts at rebalancing find no target, and need no overlaps.
  std::vector<uint16_t> overlaps;
  const double high_load = get_mean_load() + static_cast<double>(2 * base_weight_);
  const uint64_t salt = mix_bits((uint64_t{group.id.value} << 32) + index);
  std::optional<StorageTarget> best_target;
  std::tuple<Conflicts, uint32_t, uint16_t, double, uint64_t> best_rank;
  for (const StorageTarget target : candidates_) {
    const size_t target_index = targets_.get_index(target);
    if (is_excluded[target_index] || (!group.is_encoded() && is_member_node[target.node.value]))
      continue;
    const Conflicts conflicts = rank_conflicts(
        group, target.node,
        {counts[policy_.get_rack(target.node)].rack,
         counts[policy_.get_machine(target.node)].machine, counts[target_index].disk});
    if (best_target && conflicts > std::get<0>(best_rank)) continue;
    const std::optional<uint32_t> cost = get_cost ? get_cost(target) : 0;
    if (!cost) continue;
    if (overlaps.empty()) overlaps = find_overlaps(group, index);
    const double load = entries_[target_index].get_relative_load(base_weight_);
    const uint16_t overlap =
        load > high_load ? std::numeric_limits<uint16_t>::max() : overlaps[target_index];
    const std::tuple rank(conflicts, *cost, overlap, load, mix_bits(salt + target_index));
    if (!best_target || rank < best_rank) {
      best_target = target;
      best_rank = rank;
    }
  }
  return best_target;
}

void GroupPlacement::move_member(ChunkGroupInfo& group, size_t index, StorageTarget successor,
                                 uint64_t member_size) {
  account_group(group, member_size, -1);
  replace_member(group, index, successor);
  account_group(group, member_size, 1);
}

GroupPlacement::Conflicts GroupPlacement::count_conflicts(const ChunkGroupInfo& group, size_t index,
                                                          StorageTarget target) const {
  NeighborCounts neighbors;
  for (size_t other = 0; other < group.members.size(); ++other) {
    if (other == index) continue;
    const StorageTarget member = group.get_member_target(other);
    if (policy_.get_rack(member.node) == policy_.get_rack(target.node)) ++neighbors.rack;
    if (policy_.get_machine(member.node) == policy_.get_machine(target.node)) ++neighbors.machine;
    if (member == target) ++neighbors.disk;
  }
  return rank_conflicts(group, target.node, neighbors);
}

GroupPlacement::Conflicts GroupPlacement::rank_conflicts(const ChunkGroupInfo& group, NodeId node,
                                                         NeighborCounts neighbors) const {
  if (!group.is_encoded()) return {neighbors.machine, neighbors.rack};
  const bool is_new = group.id.value == map_.chunk_groups.size();
  const ErasureCode code = is_new ? policy_.get_code().value_or(ErasureCode()) : group.get_code();
  const auto count_excess = [](uint8_t neighbor_count, size_t member_limit) {
    return static_cast<uint8_t>(neighbor_count < member_limit ? 0
                                                              : neighbor_count + 1 - member_limit);
  };
  // A stripe should survive two machines, then a rack, then as many machines as possible.
  return {count_excess(neighbors.machine, code.parity_count / 2),
          count_excess(neighbors.rack, code.parity_count), neighbors.machine, neighbors.disk,
          count_excess(neighbors.rack,
                       policy_.get_preferred_rack_limit(node, code.get_fragment_count()))};
}

bool GroupPlacement::improves_balance(StorageTarget source, StorageTarget destination,
                                      uint64_t member_size) const {
  return get_entry(destination).get_relative_load(base_weight_ + member_size) <
         get_relative_load(source);
}

bool GroupPlacement::should_move(StorageTarget source, StorageTarget destination,
                                 uint64_t member_size) const {
  const uint64_t weight = base_weight_ + member_size;
  return get_entry(destination).get_relative_load(weight + weight / 2) +
             get_mean_load() / kLoadToleranceDivisor <
         get_relative_load(source);
}

double GroupPlacement::get_mean_load() const {
  return static_cast<double>(candidate_load_) /
         static_cast<double>(std::max<size_t>(candidates_.size(), 1));
}

std::vector<uint16_t> GroupPlacement::find_overlaps(const ChunkGroupInfo& group, size_t index) {
  std::vector<uint16_t> overlaps(entries_.size());
  for (size_t other = 0; group.is_encoded() && other < group.members.size(); ++other) {
    if (other == index) continue;
    std::ranges::transform(overlaps, get_shared_group_counts(group.get_member_target(other)),
                           overlaps.begin(), std::ranges::max);
  }
  return overlaps;
}

const std::vector<uint16_t>& GroupPlacement::get_shared_group_counts(StorageTarget target) {
  Entry& entry = get_entry(target);
  if (!entry.shared_group_counts.empty()) return entry.shared_group_counts;
  entry.shared_group_counts.resize(entries_.size());
  for (const ChunkGroupId id : entry.groups) {
    const ChunkGroupInfo& group = map_.chunk_groups[id.value];
    for (size_t index = 0; index < group.members.size(); ++index)
      ++entry.shared_group_counts[targets_.get_index(group.get_member_target(index))];
  }
  return entry.shared_group_counts;
}

void GroupPlacement::account_group(const ChunkGroupInfo& group, uint64_t member_size, int sign) {
  // Unsigned arithmetic wraps around, so adding this subtracts the weight if `sign` is -1.
  const uint64_t load_change = static_cast<uint64_t>(sign) * (base_weight_ + member_size);
  for (size_t index = 0; index < group.members.size(); ++index) {
    const StorageTarget target = group.get_member_target(index);
    Entry& entry = get_entry(target);
    entry.load += load_change;
    if (targets_.get_status(target).is_candidate(storage_class_)) candidate_load_ += load_change;
    if (!group.is_encoded()) continue;
    if (sign > 0) {
      entry.groups.push_back(group.id);
    } else {
      std::erase(entry.groups, group.id);
    }
    for (size_t other = 0; !entry.shared_group_counts.empty() && other < group.members.size();
         ++other) {
      entry.shared_group_counts[targets_.get_index(group.get_member_target(other))] += sign;
    }
  }
}

}  // namespace reelfs::controller
