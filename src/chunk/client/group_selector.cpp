#include "chunk/client/group_selector.h"

#include <algorithm>
#include <array>

namespace reelfs::chunk {
namespace {

// A local member saves one of the network transfers. Other groups keep a share of the writes, so
// that nodes without clients fill too.
constexpr uint64_t kLocalGroupWeightFactor = 4;
constexpr int kWeightUnitBits = 10;

}  // namespace

bool GroupSelector::is_full(NodeId node, const WriteExclusions& exclusions) {
  return exclusions.full_nodes.contains(node) ||
         get_loop().get_time() < get_state(node).full_end_time;
}

bool GroupSelector::is_responsive(NodeId node, const WriteExclusions& exclusions) {
  const WriteTargetState& state = get_state(node);
  return peers_.get_data_channel(node).is_healthy() && state.overdue_call_count == 0 &&
         peers_.get_disk_condition(node) == DiskCondition::kHealthy &&
         get_loop().get_time() >= state.avoidance_end_time &&
         !exclusions.failed_nodes.contains(node) && !is_full(node, exclusions);
}

bool GroupSelector::is_complete(ChunkGroupId group, const WriteExclusions& exclusions) {
  return std::ranges::all_of(get_group_members(peers_.get_map(), group),
                             [&](NodeId node) { return is_responsive(node, exclusions); });
}

std::optional<ChunkGroupId> GroupSelector::find_complete_group(
    const std::vector<ChunkGroupId>& groups, const WriteExclusions& exclusions) {
  const size_t start = static_cast<uint32_t>(get_loop().generate_random());
  for (size_t index = 0; index < groups.size(); ++index) {
    const ChunkGroupId group = groups[(start + index) % groups.size()];
    if (is_complete(group, exclusions)) return group;
  }
  return std::nullopt;
}

uint64_t GroupSelector::compute_weight(ChunkGroupId group) {
  const ClusterMap& map = peers_.get_map();
  uint64_t available_bytes = WriteTargetState().available_bytes;
  for (const NodeId node : get_group_members(map, group)) {
    available_bytes = std::min(available_bytes, get_state(node).available_bytes);
  }
  const bool is_local = is_group_member(map, group, peers_.get_own_node());
  return (1 + (available_bytes >> kWeightUnitBits)) * (is_local ? kLocalGroupWeightFactor : 1);
}

std::optional<ChunkGroupId> GroupSelector::select_complete_group(
    const WriteExclusions& exclusions) {
  refresh_group_lists();
  std::optional<ChunkGroupId> selected_group;
  uint64_t total_weight = 0;
  // Weighted sampling among three candidates costs the same in a cluster of any size.
  for (const auto* groups : std::array{&local_groups_, &local_groups_, &all_groups_}) {
    const std::optional<ChunkGroupId> group = find_complete_group(*groups, exclusions);
    if (!group) continue;
    const uint64_t weight = compute_weight(*group);
    total_weight += weight;
    if (get_loop().generate_random() % total_weight < weight) selected_group = group;
  }
  return selected_group;
}

Result<ChunkGroupId> GroupSelector::select_degraded_group(const WriteExclusions& exclusions) {
  refresh_group_lists();
  std::optional<ChunkGroupId> best_group;
  ptrdiff_t best_responsive_count = -1;
  size_t full_group_count = 0;
  const size_t start = static_cast<uint32_t>(get_loop().generate_random());
  for (size_t index = 0; index < all_groups_.size(); ++index) {
    const ChunkGroupId group = all_groups_[(start + index) % all_groups_.size()];
    const std::vector<NodeId>& members = get_group_members(peers_.get_map(), group);
    if (std::ranges::any_of(members, [&](NodeId node) { return is_full(node, exclusions); })) {
      ++full_group_count;
      continue;
    }
    const size_t reachable_count = std::ranges::count_if(
        members, [&](NodeId node) { return peers_.get_data_channel(node).is_healthy(); });
    const ptrdiff_t responsive_count = std::ranges::count_if(
        members, [&](NodeId node) { return is_responsive(node, exclusions); });
    if (reachable_count >= get_majority(members.size()) &&
        responsive_count > best_responsive_count) {
      best_group = group;
      best_responsive_count = responsive_count;
    }
  }
  if (best_group) return *best_group;
  if (full_group_count > 0 && full_group_count == all_groups_.size()) {
    return make_error(ErrorCode::kNoSpace, "each of the {} chunk groups has a full member",
                      full_group_count);
  }
  return make_error(ErrorCode::kUnavailable,
                    "none of the {} chunk groups has free space and a reachable majority",
                    all_groups_.size());
}

void GroupSelector::refresh_group_lists() {
  const ClusterMap& map = peers_.get_map();
  if (listed_version_ == map.version) return;
  listed_version_ = map.version;
  local_groups_ = list_groups_of_node(map, peers_.get_own_node());
  const auto is_unusable = [&](ChunkGroupId group) {
    return map.chunk_groups[group.value].storage_class != StorageClass::kFlashReplicated;
  };
  std::erase_if(local_groups_, is_unusable);
  all_groups_.clear();
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    if (!group.members.empty() && !is_unusable(group.id)) all_groups_.push_back(group.id);
  }
}

}  // namespace reelfs::chunk
