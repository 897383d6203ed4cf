#include "controller/placement/group_planner.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <tuple>

#include "chunk/peers.h"
#include "controller/placement/group_membership.h"
#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

// Bounds the time of one round, and the size of one map update.
constexpr size_t kMaximumNewGroupsPerRound = 128;
// Groups are never removed, so those that bypass full disks are limited to this multiple.
constexpr size_t kGroupSurplusFactor = 3;
// A node with data disks leaves this part of its metadata disk to the metadata. The second value
// applies to the reopening of a group.
constexpr uint64_t kFlashReservePercent = 25;
constexpr uint64_t kFlashReopeningPercent = 30;
// A move takes at least two rounds, so a disk may receive more of those that are copied faster. A
// move costs one unit per kBytesPerMoveUnit, from 1 to kUnitsPerMove.
constexpr uint64_t kBytesPerMoveUnit = uint64_t{16} << 20;
constexpr uint32_t kUnitsPerMove = 16;

auto list_member_indexes(const ChunkGroupInfo& group) {
  return std::views::iota(size_t{0}, group.members.size());
}

// Returns whether `group` had any.
bool finish_all_handovers(ChunkGroupInfo& group) {
  const std::vector<Handover> handovers = group.list_handovers();
  for (const Handover& handover : handovers) finish_handover(group, handover.member_index);
  return !handovers.empty();
}

// `targets` belong to `map`, and `current` has the space with which the result is compared.
bool does_evacuation_fit(const ClusterMap& map, TargetTable targets, const TargetTable& current) {
  const GroupPlanner::Forecast forecast = GroupPlanner::forecast_evacuation(map, targets);
  if (!leaves_space_for_writes(map, current, forecast.targets)) return false;
  if (forecast.unmoved_group_count == 0) return true;
  // A member can also stay for lack of machines, which more space would not change.
  constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 60;
  for (const TargetStatus& status : current.list_targets()) {
    if (status.is_alive) targets.set_available_bytes(status.target, kUnlimitedBytes);
  }
  return forecast.unmoved_group_count <=
         GroupPlanner::forecast_evacuation(map, std::move(targets)).unmoved_group_count;
}

}  // namespace

GroupPlanner::GroupPlanner(ClusterMap& map, TargetTable targets, uint32_t maximum_moves_per_disk)
    : map_(map),
      maximum_moves_per_disk_(maximum_moves_per_disk),
      targets_(std::move(targets)),
      policy_(map),
      member_sizes_(list_member_sizes(targets_, map.chunk_groups.size())) {
  for (const StorageClass storage_class :
       {StorageClass::kFlashReplicated, StorageClass::kBulkReplicated,
        StorageClass::kBulkEncoded}) {
    placements_.emplace_back(map, targets_, policy_, storage_class, member_sizes_);
  }
  for (const TargetStatus& status : targets_.list_targets())
    budgets_.push_back({static_cast<int64_t>(status.writable_bytes)});
  for (const ChunkGroupInfo& group : map.chunk_groups) {
    count_unfinished_moves(group);
    count_unreported_bytes(group);
  }
}

void GroupPlanner::add_groups() {
  for (GroupPlacement& placement : placements_) {
    // The disks that have space would be in too few failure domains.
    if (!has_space_for_copies(map_, targets_, placement.get_class())) continue;
    const size_t group_count = map_.chunk_groups.size();
    size_t count = std::min(placement.count_missing_groups(), kMaximumNewGroupsPerRound);
    while (count > 0 && placement.add_group()) --count;
    if (map_.chunk_groups.size() == group_count) add_writable_groups(placement);
  }
  member_sizes_.resize(map_.chunk_groups.size());
}

void GroupPlanner::add_writable_groups(GroupPlacement& placement) {
  if (std::ranges::none_of(targets_.list_targets(), &TargetStatus::is_full)) return;
  // The members of the groups that have no full member, and of the others.
  std::vector<bool> is_writable(budgets_.size());
  std::vector<bool> is_blocked(budgets_.size());
  bool has_writable_group = false;
  const auto record_members = [&](const ChunkGroupInfo& group) {
    const bool has_full_member = count_members(group, &TargetStatus::is_full) > 0;
    has_writable_group |= !has_full_member;
    for (const size_t index : list_member_indexes(group)) {
      (has_full_member ? is_blocked
                       : is_writable)[targets_.get_index(group.get_member_target(index))] = true;
    }
  };
  for (const ChunkGroupInfo& group : map_.chunk_groups) {
    if (group.storage_class == placement.get_class()) record_members(group);
  }
  size_t new_group_count = 0;
  const size_t count_limit =
      std::min(placement.count_missing_groups(kGroupSurplusFactor), kMaximumNewGroupsPerRound);
  for (const TargetStatus& status : targets_.list_targets()) {
    if (new_group_count >= count_limit && has_writable_group) return;
    const size_t index = targets_.get_index(status.target);
    if (!is_blocked[index] || is_writable[index] || !status.is_candidate(placement.get_class()))
      continue;
    if (!placement.add_group(status.target)) return;
    record_coverage("controller.add_writable_set");
    record_members(map_.chunk_groups.back());
    ++new_group_count;
  }
}

void GroupPlanner::cancel_repairs() {
  for (ChunkGroupInfo& group : map_.chunk_groups) {
    GroupPlacement& placement = get_placement(group);
    // A cancellation removes its leaving member and appends another.
    for (size_t leaving_index = group.leaving_members.size(); leaving_index-- > 0;) {
      const TargetStatus& former = targets_.get_status(group.get_leaving_target(leaving_index));
      const size_t index = group.get_successor_index(leaving_index);
      const TargetStatus& successor = get_member_status(group, index);
      const uint64_t member_size = member_sizes_[group.id.value];
      const ChunkGroupId stored_group = chunk::get_stored_group(group, index);
      // Each of the other reasons for a move fails one of these conditions.
      if (!former.is_candidate(group.storage_class) ||
          former.writable_bytes <= member_size + 2 * get_nearly_full_limit(former.target) ||
          !placement.improves_balance(successor.target, former.target, member_size) ||
          placement.count_conflicts(group, index, former.target) >
              placement.count_conflicts(group, index, successor.target) ||
          former.get_group_size(stored_group) <= successor.get_group_size(stored_group) ||
          (!group.is_encoded() && former.target.node != successor.target.node &&
           std::ranges::count(group.members, former.target.node) > 0) ||
          !successor.is_alive) {
        continue;
      }
      record_coverage("controller.cancel_repair");
      placement.move_member(group, index, former.target, member_size);
    }
  }
}

void GroupPlanner::readmit_former_members() {
  for (const TargetStatus& former : targets_.list_targets()) {
    for (const ChunkGroupSize& stored : former.chunk_groups) {
      const ChunkGroupId id = chunk::get_map_group(stored.group);
      if (id.value < map_.chunk_groups.size() && stored.byte_count > 0 &&
          !chunk::is_group_member(map_, stored.group, former.target)) {
        readmit_former_member(map_.chunk_groups[id.value], former, stored.group);
      }
    }
  }
}

void GroupPlanner::readmit_former_member(ChunkGroupInfo& group, const TargetStatus& former,
                                         ChunkGroupId stored_group) {
  const auto stored_bytes = static_cast<int64_t>(former.get_group_size(stored_group));
  if (std::ranges::count(group.list_leaving_targets(), former.target) > 0 ||
      !can_hold(former.target, group, 2 * get_nearly_full_limit(former.target) - stored_bytes)) {
    return;
  }
  GroupPlacement& placement = get_placement(group);
  const auto get_cost = [&](StorageTarget target) {
    return target == former.target ? std::optional<uint32_t>(0) : std::nullopt;
  };
  for (const size_t index : list_member_indexes(group)) {
    const StorageTarget member = group.get_member_target(index);
    if (chunk::get_stored_group(group, index) != stored_group ||
        !can_start_handover(group, index) ||
        placement.count_conflicts(group, index, former.target) >=
            placement.count_conflicts(group, index, member) ||
        !placement.choose_target(group, index, get_cost)) {
      continue;
    }
    record_coverage("controller.readmit_member");
    // It would delete the chunks while it waited for the limit on moves.
    start_move(group, index, former.target);
    return;
  }
}

std::vector<ChunkGroupId> GroupPlanner::list_groups_to_evacuate() const {
  // Members that are silent, but not yet dead, decide among equal priorities.
  std::vector<std::tuple<RepairPriority, size_t, ChunkGroupId>> queue;
  for (const ChunkGroupInfo& group : map_.chunk_groups) {
    const auto must_index_leave = [&](size_t index) { return must_leave(group, index); };
    if (std::ranges::none_of(list_member_indexes(group), must_index_leave)) continue;
    const size_t alive_count = count_members(group, &TargetStatus::is_alive);
    queue.emplace_back(compute_repair_priority(map_, group),
                       alive_count - std::min(alive_count, group.get_required_member_count()),
                       group.id);
  }
  std::ranges::sort(queue);
  const auto ids = std::views::elements<2>(queue);
  return {ids.begin(), ids.end()};
}

void GroupPlanner::evacuate_disks() {
  // The forecast takes 0.2 s for a rack of 96 disks, so it waits until a margin is at stake.
  std::optional<bool> does_fit;
  const auto may_use_margin = [&] {
    if (!does_fit) does_fit = can_finish_evacuation(map_, targets_);
    return *does_fit;
  };
  for (const ChunkGroupId id : list_groups_to_evacuate())
    evacuate_group(map_.chunk_groups[id.value], may_use_margin);
}

void GroupPlanner::evacuate_group(ChunkGroupInfo& group,
                                  const std::function<bool()>& may_use_margin) {
  int64_t margin_factor = 0;
  if (member_sizes_[group.id.value] > 0)
    margin_factor =
        compute_repair_priority(map_, group) == RepairPriority::kMostUrgentRepair ? 1 : 2;
  for (const bool is_lost : {true, false}) {
    for (const size_t index : list_member_indexes(group)) {
      if (!must_leave(group, index) || get_member_status(group, index).is_lost() != is_lost ||
          !can_start_handover(group, index)) {
        continue;
      }
      try_move(group, index, [&](StorageTarget target) {
        return can_hold(target, group, 0) &&
               (can_hold(target, group, margin_factor * get_nearly_full_limit(target)) ||
                may_use_margin()) &&
               (is_lost || !breaks_spread(group, index, target));
      });
    }
  }
}

GroupPlanner::Forecast GroupPlanner::forecast_evacuation(ClusterMap map, TargetTable targets) {
  GroupPlanner planner(map, targets, std::numeric_limits<uint32_t>::max() / kUnitsPerMove);
  // A running handover would keep other members of its group from leaving.
  std::ranges::for_each(map.chunk_groups, finish_all_handovers);
  const std::vector<ChunkGroupId> groups = planner.list_groups_to_evacuate();
  if (groups.empty()) return {std::move(targets)};
  // The members that went to other racks count too, or the last lost ones would always fit.
  for (ChunkGroupInfo& group : map.chunk_groups) {
    const auto has_space = [&](StorageTarget target) { return planner.can_hold(target, group, 0); };
    for (size_t index = 0; index < group.members.size() && !planner.policy_.is_group_spread(group);
         ++index) {
      planner.try_widen_spread(group, index, has_space);
      finish_all_handovers(group);
    }
  }
  for (const ChunkGroupId id : groups) {
    do {
      planner.evacuate_group(map.chunk_groups[id.value], [] { return true; });
    } while (finish_all_handovers(map.chunk_groups[id.value]));
  }
  for (const TargetStatus& status : planner.targets_.list_targets()) {
    targets.set_available_bytes(
        status.target, std::max<int64_t>(planner.get_budget(status.target).remaining_bytes, 0));
  }
  const auto has_data = [&](ChunkGroupId id) { return planner.member_sizes_[id.value] > 0; };
  return {std::move(targets),
          static_cast<size_t>(std::ranges::count_if(planner.list_groups_to_evacuate(), has_data))};
}

bool GroupPlanner::breaks_spread(const ChunkGroupInfo& group, size_t index, StorageTarget target) {
  const GroupPlacement& placement = get_placement(group);
  if (member_sizes_[group.id.value] == 0 ||
      placement.count_conflicts(group, index, target) <=
          placement.count_conflicts(group, index, group.get_member_target(index))) {
    return false;
  }
  ChunkGroupInfo moved = group;
  moved.members[index] = target.node;
  return group.is_encoded() ? !policy_.is_spread_sufficient(moved, kDrainMachineFailureCount)
                            : !policy_.are_replicas_spread(moved.members);
}

void GroupPlanner::move_members_off_full_disks() {
  for (ChunkGroupInfo& group : map_.chunk_groups) {
    if (member_sizes_[group.id.value] > 0) move_member_off_full_disk(group);
  }
}

void GroupPlanner::move_member_off_full_disk(ChunkGroupInfo& group) {
  // The bytes without live chunks, and the index of each member that should leave.
  std::vector<std::pair<int64_t, size_t>> sources;
  for (const size_t index : list_member_indexes(group)) {
    const TargetStatus& status = get_member_status(group, index);
    const int64_t remaining_bytes = get_budget(status.target).remaining_bytes;
    // A move finishes before the next starts, unless its destination has become full. The space of
    // finished moves returns only with compaction.
    const bool should_leave =
        group.leaving_members.empty()
            ? status.is_alive && remaining_bytes + static_cast<int64_t>(status.reclaimable_bytes) <
                                     get_nearly_full_limit(status.target)
            : status.is_full() && group.is_member_receiving(index);
    if (should_leave)
      sources.emplace_back(remaining_bytes + static_cast<int64_t>(status.garbage_bytes), index);
  }
  if (sources.empty() || !is_movable(group)) return;
  std::ranges::sort(sources);
  GroupPlacement& placement = get_placement(group);
  for (const auto& source : sources) {
    const size_t index = source.second;
    // Lack of space never puts more members into one failure domain.
    const auto conflicts = placement.count_conflicts(group, index, group.get_member_target(index));
    // The destination stays writable, and keeps about twice the space that the source had. So the
    // moves end, although compactions and other programs vary the space of every disk.
    const int64_t margin_bytes = std::max<int64_t>(
        source.first +
            std::min(source.first, get_nearly_full_limit(group.get_member_target(index))),
        kMinimumWritableBytes);
    const auto is_allowed = [&](StorageTarget target) {
      return can_hold(target, group, margin_bytes) &&
             placement.count_conflicts(group, index, target) <= conflicts;
    };
    const auto keeps_margin = [&](StorageTarget target) {
      return can_hold(target, group, 2 * get_nearly_full_limit(target)) && is_allowed(target);
    };
    // Fewer conflicts outrank more space, and would otherwise fill the rack that a rebuild spared.
    const bool can_keep_margin = placement
                                     .choose_target(group, index,
                                                    [&](StorageTarget target) {
                                                      return keeps_margin(target)
                                                                 ? std::optional<uint32_t>(0)
                                                                 : std::nullopt;
                                                    })
                                     .has_value();
    if (try_move(group, index, can_keep_margin ? TargetFilter(keeps_margin) : is_allowed)) {
      record_coverage("controller.move_off_full_disk");
      return;
    }
  }
}

void GroupPlanner::rebalance_groups(uint64_t round, bool balances_load) {
  const size_t group_count = map_.chunk_groups.size();
  for (size_t step = 0; step < std::min(group_count, kGroupsPerRebalancingRound); ++step) {
    rebalance_group(map_.chunk_groups[(round * kGroupsPerRebalancingRound + step) % group_count],
                    balances_load);
  }
}

void GroupPlanner::rebalance_group(ChunkGroupInfo& group, bool balances_load) {
  if (!group.leaving_members.empty() || !is_movable(group) ||
      count_members(group, &TargetStatus::is_alive) < group.members.size()) {
    return;
  }
  const GroupPlacement& placement = get_placement(group);
  const size_t index = std::ranges::max(list_member_indexes(group), {}, [&](size_t member_index) {
    const StorageTarget member = group.get_member_target(member_index);
    return std::pair(placement.count_conflicts(group, member_index, member),
                     placement.get_relative_load(member));
  });
  const StorageTarget source = group.get_member_target(index);
  const GroupPlacement::Conflicts conflicts = placement.count_conflicts(group, index, source);
  // The margin keeps move_members_off_full_disks from undoing the move.
  const auto has_space = [&](StorageTarget target) {
    return can_hold(target, group, 2 * get_nearly_full_limit(target));
  };
  const auto widen_spread = [&](size_t member_index) {
    return try_widen_spread(group, member_index, has_space);
  };
  if (widen_spread(index)) return;
  // The conflict of the worst member may be unavoidable, and that of another not.
  if (!policy_.is_group_spread(group) &&
      std::ranges::any_of(list_member_indexes(group), widen_spread))
    return;
  if (!balances_load || get_budget(source).serves_repair) return;
  try_move(group, index, [&](StorageTarget target) {
    return placement.should_move(source, target, member_sizes_[group.id.value]) &&
           has_space(target) && !get_budget(target).serves_repair &&
           placement.count_conflicts(group, index, target) <= conflicts;
  });
}

bool GroupPlanner::try_widen_spread(ChunkGroupInfo& group, size_t index,
                                    const TargetFilter& has_space) {
  const GroupPlacement& placement = get_placement(group);
  const auto conflicts = placement.count_conflicts(group, index, group.get_member_target(index));
  return conflicts != GroupPlacement::Conflicts() &&
         try_move(group, index, [&](StorageTarget target) {
           return has_space(target) && placement.count_conflicts(group, index, target) < conflicts;
         });
}

void GroupPlanner::update_closed_groups() {
  for (ChunkGroupInfo& group : map_.chunk_groups) {
    if (group.is_encoded()) {
      group.is_closed = group.get_code() != policy_.get_code() || !policy_.is_group_spread(group);
      continue;
    }
    const uint64_t percent = group.is_closed ? kFlashReopeningPercent : kFlashReservePercent;
    const auto is_in_reserve = [&](const TargetStatus& status) {
      if (status.stores_bulk_data) return false;
      return status.is_alive ? status.writable_bytes < status.total_bytes / 100 * percent
                             : group.is_closed;
    };
    group.is_closed = count_members(group, is_in_reserve) > 0;
  }
}

size_t GroupPlanner::count_members(const ChunkGroupInfo& group,
                                   const std::function<bool(const TargetStatus&)>& matches) const {
  return std::ranges::count_if(list_member_indexes(group), [&](size_t index) {
    return matches(get_member_status(group, index));
  });
}

int64_t GroupPlanner::get_nearly_full_limit(StorageTarget target) const {
  return static_cast<int64_t>(targets_.get_status(target).total_bytes / kNearlyFullDivisor);
}

bool GroupPlanner::can_hold(StorageTarget target, const ChunkGroupInfo& group,
                            int64_t margin_bytes) {
  return get_budget(target).remaining_bytes - static_cast<int64_t>(member_sizes_[group.id.value]) >
         margin_bytes;
}

bool GroupPlanner::is_movable(const ChunkGroupInfo& group) const {
  const auto is_alive = [&](StorageTarget target) { return targets_.get_status(target).is_alive; };
  return group.members.size() > 1 &&
         count_source_members(group, is_alive) >= group.get_required_member_count();
}

bool GroupPlanner::can_start_handover(const ChunkGroupInfo& group, size_t index) const {
  if (group.leaving_members.empty() || group.is_member_receiving(index)) return true;
  // A reader with the previous map must find enough members that have kept their chunks.
  return get_member_status(group, index).is_lost() ||
         (group.is_encoded() && group.leaving_members.size() < group.get_code().parity_count);
}

bool GroupPlanner::must_leave(const ChunkGroupInfo& group, size_t index) const {
  const TargetStatus& status = get_member_status(group, index);
  if (status.state == NodeState::kActive && status.stores_class(group.storage_class)) return false;
  if (!status.is_lost())
    return status.is_alive && !group.is_member_receiving(index) && is_movable(group);
  // The map does not show which successors are complete, so one holder that answers is enough. The
  // lost member stays a leaving one if its chunks cannot be rebuilt.
  const auto is_alive = [&](StorageTarget target) { return targets_.get_status(target).is_alive; };
  return status.state == NodeState::kRemoved ||
         (group.members.size() > 1 &&
          std::ranges::any_of(chunk::list_holder_targets(map_, group.id), is_alive));
}

RepairPriority GroupPlanner::get_move_priority(const ChunkGroupInfo& group,
                                               StorageTarget source) const {
  const TargetStatus& status = targets_.get_status(source);
  if (status.is_lost())
    return std::min(compute_repair_priority(map_, group), RepairPriority::kLeastUrgentRepair);
  const bool is_optional = status.state == NodeState::kActive && !status.is_full() &&
                           status.stores_class(group.storage_class);
  return is_optional ? RepairPriority::kRebalance : RepairPriority::kDrain;
}

bool GroupPlanner::try_move(ChunkGroupInfo& group, size_t index, const TargetFilter& is_allowed) {
  const StorageTarget source = group.get_member_target(index);
  const auto priority = static_cast<size_t>(get_move_priority(group, source));
  const auto count_move_units = [&](StorageTarget target) {
    return get_budget(target).incoming_move_units[priority];
  };
  GroupPlacement& placement = get_placement(group);
  const std::optional<StorageTarget> destination =
      placement.choose_target(group, index, [&](StorageTarget target) -> std::optional<uint32_t> {
        if (!is_allowed(target)) return std::nullopt;
        // A disk that would become nearly full is the last resort, however idle it is.
        return can_hold(target, group, get_nearly_full_limit(target))
                   ? count_move_units(target)
                   : std::numeric_limits<uint32_t>::max() / 2 + count_move_units(target);
      });
  if (!destination || count_move_units(*destination) >= maximum_moves_per_disk_ * kUnitsPerMove)
    return false;
  record_coverage("controller.start_handover");
  start_move(group, index, *destination);
  return true;
}

void GroupPlanner::start_move(ChunkGroupInfo& group, size_t index, StorageTarget destination) {
  const StorageTarget source = group.get_member_target(index);
  get_placement(group).move_member(group, index, destination, member_sizes_[group.id.value]);
  count_move(group, group.get_successor_index(group.leaving_members.size() - 1), source,
             /*is_new=*/true);
}

void GroupPlanner::count_unreported_bytes(const ChunkGroupInfo& group) {
  std::vector<uint64_t> sizes(group.members.size());
  for (const size_t index : list_member_indexes(group))
    sizes[index] =
        get_member_status(group, index).get_group_size(chunk::get_stored_group(group, index));
  const uint64_t expected_size = std::ranges::max(sizes);
  for (const size_t index : list_member_indexes(group)) {
    if (group.is_member_receiving(index)) continue;
    get_budget(group.get_member_target(index)).remaining_bytes -=
        static_cast<int64_t>(expected_size - sizes[index]);
  }
}

void GroupPlanner::count_unfinished_moves(const ChunkGroupInfo& group) {
  for (const Handover& handover : group.list_handovers())
    count_move(group, handover.member_index, handover.predecessors.front(), /*is_new=*/false);
}

void GroupPlanner::count_move(const ChunkGroupInfo& group, size_t index, StorageTarget source,
                              bool is_new) {
  const RepairPriority priority = get_move_priority(group, source);
  const TargetStatus& destination = get_member_status(group, index);
  MoveBudget& budget = get_budget(destination.target);
  const ChunkGroupId stored_group = chunk::get_stored_group(group, index);
  // The reported space already reflects the part that has been copied.
  const uint64_t missing_bytes =
      member_sizes_[group.id.value] - destination.get_group_size(stored_group);
  // A repair can wait for a disk to return without a time limit, and must not stop the others.
  const bool is_waiting = priority <= RepairPriority::kLeastUrgentRepair &&
                          (!is_movable(group) || (!is_new && missing_bytes == 0));
  for (uint32_t& count :
       std::span(budget.incoming_move_units).subspan(static_cast<size_t>(priority))) {
    if (!is_waiting)
      count += std::min<uint64_t>(1 + missing_bytes / kBytesPerMoveUnit, kUnitsPerMove);
  }
  budget.remaining_bytes -= static_cast<int64_t>(missing_bytes);
  get_budget(source).remaining_bytes +=
      static_cast<int64_t>(targets_.get_status(source).get_group_size(stored_group));
  if (priority > RepairPriority::kLeastUrgentRepair) return;
  for (const size_t member_index : list_member_indexes(group))
    get_budget(group.get_member_target(member_index)).serves_repair = true;
}

bool can_finish_evacuation(const ClusterMap& map, const TargetTable& targets) {
  return does_evacuation_fit(map, targets, targets);
}

Status check_drain_space(ClusterMap map, std::span<const NodeStatus* const> statuses,
                         StorageTarget target) {
  const TargetTable current(map, statuses);
  const TargetStatus& status = current.get_status(target);
  if (status.state != NodeState::kActive || status.has_failed()) return {};
  NodeInfo& node = map.nodes[target.node.value];
  (target.disk == kMetadataDisk ? node.state : node.data_disks[target.disk.value - 1].state) =
      NodeState::kDraining;
  if (does_evacuation_fit(map, {map, statuses}, current)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the drain would leave less than 10% of the capacity available; add disks or "
                    "delete files first");
}

}  // namespace reelfs::controller
