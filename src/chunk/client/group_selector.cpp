#include "chunk/client/group_selector.h"

#include <algorithm>

#include "chunk/erasure/stripe_durability.h"

namespace reelfs::chunk {
namespace {

// A local copy saves one of the network transfers. Other groups keep a share of the writes, so that
// nodes without clients fill too.
constexpr uint64_t kLocalGroupWeightFactor = 4;
constexpr int kWeightUnitBits = 10;
// Weighted sampling among a few candidates costs the same in a cluster of any size.
constexpr size_t kEncodedCandidateCount = 8;

}  // namespace

bool GroupSelector::is_full(StorageTarget target, const WriteExclusions& exclusions) {
  return exclusions.full_targets.contains(target) ||
         get_loop().get_time() < get_state(target).full_end_time;
}

bool GroupSelector::is_writable(StorageTarget target, const WriteExclusions& exclusions) {
  const DiskCondition condition = peers_.get_disk_condition(target);
  return peers_.get_data_channel(target.node).is_healthy() &&
         (condition == DiskCondition::kHealthy || condition == DiskCondition::kSlow) &&
         get_loop().get_time() >= get_state(target).avoidance_end_time &&
         !exclusions.failed_targets.contains(target) && !is_full(target, exclusions);
}

bool GroupSelector::is_responsive(StorageTarget target, const WriteExclusions& exclusions) {
  return is_writable(target, exclusions) && get_state(target).overdue_call_count == 0 &&
         peers_.get_disk_condition(target) == DiskCondition::kHealthy;
}

bool GroupSelector::has_full_member(ChunkGroupId group, const WriteExclusions& exclusions) {
  return std::ranges::any_of(list_member_targets(peers_.get_map(), group),
                             [&](StorageTarget target) { return is_full(target, exclusions); });
}

size_t GroupSelector::count_unresponsive_members(ChunkGroupId group,
                                                 const WriteExclusions& exclusions) {
  return std::ranges::count_if(
      list_member_targets(peers_.get_map(), group),
      [&](StorageTarget target) { return !is_responsive(target, exclusions); });
}

size_t GroupSelector::count_readable_members(ChunkGroupId group) {
  return std::ranges::count_if(list_member_targets(peers_.get_map(), group),
                               [&](StorageTarget target) {
                                 return peers_.get_data_channel(target.node).is_healthy() &&
                                        peers_.get_disk_condition(target) < DiskCondition::kStalled;
                               });
}

size_t GroupSelector::count_responsive_members(ChunkGroupId group) {
  return std::ranges::count_if(list_member_targets(peers_.get_map(), group),
                               [&](StorageTarget target) { return is_responsive(target, {}); });
}

bool GroupSelector::can_store_stripe(ChunkGroupId group, WriteQuorum quorum,
                                     const WriteExclusions& exclusions) {
  const ClusterMap& map = peers_.get_map();
  std::vector<NodeId> holders;
  for (const StorageTarget target : list_member_targets(map, group)) {
    if (is_writable(target, exclusions)) {
      holders.push_back(target.node);
    } else if (quorum == WriteQuorum::kAllMembers || is_full(target, exclusions) ||
               peers_.get_disk_condition(target) == DiskCondition::kFull) {
      return false;
    }
  }
  return is_stripe_durable(map, holders, map.chunk_groups[group.value].data_fragment_count);
}

std::vector<ChunkGroupId> GroupSelector::sample_groups(
    const std::vector<ChunkGroupId>& groups, size_t limit,
    const std::function<bool(ChunkGroupId)>& is_suitable) {
  std::vector<ChunkGroupId> sample;
  const size_t start = static_cast<uint32_t>(get_loop().generate_random());
  for (size_t index = 0; index < groups.size() && sample.size() < limit; ++index) {
    const ChunkGroupId group = groups[(start + index) % groups.size()];
    if (is_suitable(group)) sample.push_back(group);
  }
  return sample;
}

void GroupSelector::keep_most_responsive(std::vector<ChunkGroupId>& groups,
                                         const WriteExclusions& exclusions) {
  size_t best_count = SIZE_MAX;
  for (const ChunkGroupId group : std::exchange(groups, {})) {
    const size_t count = count_unresponsive_members(group, exclusions);
    if (count < best_count) groups.clear();
    best_count = std::min(best_count, count);
    if (count == best_count) groups.push_back(group);
  }
}

uint64_t GroupSelector::compute_weight(ChunkGroupId group) {
  const ClusterMap& map = peers_.get_map();
  uint64_t available_bytes = WriteTargetState().available_bytes;
  bool is_local = false;
  for (const StorageTarget target : list_member_targets(map, group)) {
    available_bytes = std::min(available_bytes, get_state(target).available_bytes);
    is_local |= target.node == peers_.get_own_node();
  }
  const bool has_local_copy = is_local && !map.chunk_groups[group.value].is_encoded();
  return (1 + (available_bytes >> kWeightUnitBits)) *
         (has_local_copy ? kLocalGroupWeightFactor : 1);
}

std::optional<ChunkGroupId> GroupSelector::choose_by_weight(
    const std::vector<ChunkGroupId>& groups) {
  std::optional<ChunkGroupId> selected_group;
  uint64_t total_weight = 0;
  for (const ChunkGroupId group : groups) {
    const uint64_t weight = compute_weight(group);
    total_weight += weight;
    if (get_loop().generate_random() % total_weight < weight) selected_group = group;
  }
  return selected_group;
}

std::optional<ChunkGroupId> GroupSelector::select_complete_group(
    std::span<const StorageClass> classes, const WriteExclusions& exclusions) {
  const auto is_complete = [&](ChunkGroupId group) {
    return count_unresponsive_members(group, exclusions) == 0;
  };
  for (const StorageClass storage_class : classes) {
    const GroupLists& lists = get_group_lists(storage_class);
    std::vector<ChunkGroupId> candidates;
    for (const auto* groups : {&lists.local_groups, &lists.local_groups, &lists.all_groups}) {
      std::ranges::copy(sample_groups(*groups, 1, is_complete), std::back_inserter(candidates));
    }
    if (!candidates.empty()) return choose_by_weight(candidates);
  }
  return std::nullopt;
}

Result<ChunkGroupId> GroupSelector::select_degraded_group(std::span<const StorageClass> classes,
                                                          const WriteExclusions& exclusions) {
  size_t group_count = 0;
  size_t full_group_count = 0;
  const auto can_reach_majority = [&](ChunkGroupId group) {
    ++group_count;
    if (has_full_member(group, exclusions)) {
      ++full_group_count;
      return false;
    }
    const std::vector<NodeId>& members = peers_.get_map().chunk_groups[group.value].members;
    const size_t reachable_count = std::ranges::count_if(
        members, [&](NodeId node) { return peers_.get_data_channel(node).is_healthy(); });
    return reachable_count >= get_majority(members.size());
  };
  std::vector<ChunkGroupId> candidates;
  for (const StorageClass storage_class : classes) {
    std::ranges::copy(
        sample_groups(get_group_lists(storage_class).all_groups, SIZE_MAX, can_reach_majority),
        std::back_inserter(candidates));
  }
  keep_most_responsive(candidates, exclusions);
  if (!candidates.empty()) return candidates.front();
  // A replicated group is closed only for lack of space.
  if (full_group_count == group_count && !peers_.get_map().chunk_groups.empty()) {
    return make_error(ErrorCode::kNoSpace, "each of the {} open chunk groups has a full member",
                      full_group_count);
  }
  return make_error(ErrorCode::kUnavailable,
                    "none of the {} chunk groups has free space and a reachable majority",
                    group_count);
}

std::optional<ErasureCode> GroupSelector::get_erasure_code() {
  refresh_group_lists();
  return erasure_code_;
}

std::optional<ChunkGroupId> GroupSelector::select_encoded_group(ErasureCode code,
                                                                WriteQuorum quorum,
                                                                const WriteExclusions& exclusions) {
  if (get_erasure_code() != code) return std::nullopt;
  std::vector<ChunkGroupId> candidates = sample_groups(
      get_group_lists(StorageClass::kBulkEncoded).all_groups, kEncodedCandidateCount,
      [&](ChunkGroupId group) { return can_store_stripe(group, quorum, exclusions); });
  keep_most_responsive(candidates, exclusions);
  return choose_by_weight(candidates);
}

const GroupSelector::GroupLists& GroupSelector::get_group_lists(StorageClass storage_class) {
  refresh_group_lists();
  return group_lists_[storage_class];
}

void GroupSelector::refresh_group_lists() {
  const ClusterMap& map = peers_.get_map();
  if (listed_version_ == map.version) return;
  listed_version_ = map.version;
  erasure_code_ = find_current_code(map);
  group_lists_.clear();
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (group.members.empty() || group.is_closed ||
        (group.is_encoded() && get_writable_code(group) != erasure_code_)) {
      continue;
    }
    GroupLists& lists = group_lists_[group.storage_class];
    lists.all_groups.push_back(group.id);
    if (std::ranges::count(group.members, peers_.get_own_node()) > 0) {
      lists.local_groups.push_back(group.id);
    }
  }
}

}  // namespace reelfs::chunk
