#pragma once

#include <array>
#include <vector>

#include "controller/capacity/capacity.h"
#include "controller/placement/group_placement.h"
#include "topology/repair_priority.h"

namespace reelfs::controller {

// One call of GroupPlanner::rebalance_groups examines this many groups.
inline constexpr size_t kGroupsPerRebalancingRound = 256;

// After a drain, stripes must survive as many failures as the metadata does.
inline constexpr size_t kDrainMachineFailureCount = 2;

// Adds chunk groups to a map and replaces their members, for one round of planning.
class GroupPlanner {
 public:
  // `map` and the statuses must outlive this object. See TargetTable.
  GroupPlanner(ClusterMap& map, std::span<const NodeStatus* const> statuses,
               uint32_t maximum_moves_per_disk)
      : GroupPlanner(map, TargetTable(map, statuses), maximum_moves_per_disk) {}
  GroupPlanner(const GroupPlanner&) = delete;
  GroupPlanner& operator=(const GroupPlanner&) = delete;

  struct Forecast {
    // With the space that would remain.
    TargetTable targets;
    // The groups with data of which a member would find no destination.
    size_t unmoved_group_count = 0;
  };
  // Returns the result of all rebuilds and drains of `map` if they could fill the disks, and went
  // to the best failure domains.
  static Forecast forecast_evacuation(ClusterMap map, TargetTable targets);

  // Adds the groups that new disks need, or else groups for the disks that have space, but only
  // groups with a full member.
  void add_groups();
  // Gives a member that has returned its index back, unless its successor has more of the data.
  void cancel_repairs();
  // Lets the disks that still store chunks of groups that they have left rejoin those, if that
  // widens the spread, as after the return of a rack.
  void readmit_former_members();
  // Moves members off the disks that are not active or no longer store their class, in the order of
  // RepairPriority. Each destination keeps a margin, unless all moves together leave space for
  // writes.
  void evacuate_disks();
  void move_members_off_full_disks();
  // Moves members to other failure domains or less loaded disks. Each `round` examines a bounded
  // part of the groups. Without `balances_load`, only the failure domains count.
  void rebalance_groups(uint64_t round, bool balances_load);
  // Updates ChunkGroupInfo::is_closed.
  void update_closed_groups();

 private:
  using TargetFilter = std::function<bool(StorageTarget)>;
  static constexpr size_t kPriorityCount = static_cast<size_t>(RepairPriority::kRebalance) + 1;

  // The effect of the unfinished moves on one disk.
  struct MoveBudget {
    int64_t remaining_bytes = 0;
    // Indexed by priority. A count includes the more urgent moves, for which alone a move waits.
    std::array<uint32_t, kPriorityCount> incoming_move_units{};
    // True for the members of a group that is being repaired.
    bool serves_repair = false;
  };

  GroupPlanner(ClusterMap& map, TargetTable targets, uint32_t maximum_moves_per_disk);

  GroupPlacement& get_placement(const ChunkGroupInfo& group) {
    return placements_[static_cast<size_t>(group.storage_class)];
  }
  MoveBudget& get_budget(StorageTarget target) { return budgets_[targets_.get_index(target)]; }
  [[nodiscard]] const TargetStatus& get_member_status(const ChunkGroupInfo& group,
                                                      size_t index) const {
    return targets_.get_status(group.get_member_target(index));
  }
  [[nodiscard]] size_t count_members(const ChunkGroupInfo& group,
                                     const std::function<bool(const TargetStatus&)>& matches) const;
  [[nodiscard]] int64_t get_nearly_full_limit(StorageTarget target) const;
  // True if `target` keeps more than `margin_bytes` after receiving a member of `group`.
  bool can_hold(StorageTarget target, const ChunkGroupInfo& group, int64_t margin_bytes);
  // False while the chunks of `group` could not be copied.
  [[nodiscard]] bool is_movable(const ChunkGroupInfo& group) const;
  // False if the handover of member `index` must wait for other handovers of `group`.
  [[nodiscard]] bool can_start_handover(const ChunkGroupInfo& group, size_t index) const;
  [[nodiscard]] bool must_leave(const ChunkGroupInfo& group, size_t index) const;
  [[nodiscard]] RepairPriority get_move_priority(const ChunkGroupInfo& group,
                                                 StorageTarget source) const;
  void add_writable_groups(GroupPlacement& placement);
  void move_member_off_full_disk(ChunkGroupInfo& group);
  // `stored_group` is `group`, or the fragment group of which `former` has chunks.
  void readmit_former_member(ChunkGroupInfo& group, const TargetStatus& former,
                             ChunkGroupId stored_group);
  // Returns the groups with a member that must leave, the most urgent first.
  [[nodiscard]] std::vector<ChunkGroupId> list_groups_to_evacuate() const;
  void evacuate_group(ChunkGroupInfo& group, const std::function<bool()>& may_use_margin);
  // Moves member `index` to a target with fewer conflicts that `has_space` accepts.
  bool try_widen_spread(ChunkGroupInfo& group, size_t index, const TargetFilter& has_space);
  // True if moving member `index` to `target` leaves the chunks of `group` less protected than they
  // are and than a drain may leave them.
  bool breaks_spread(const ChunkGroupInfo& group, size_t index, StorageTarget target);
  void rebalance_group(ChunkGroupInfo& group, bool balances_load);
  // Moves member `index` to the best target that `is_allowed` accepts. Returns false if there is
  // none, or if it has no capacity for another move.
  bool try_move(ChunkGroupInfo& group, size_t index, const TargetFilter& is_allowed);
  void start_move(ChunkGroupInfo& group, size_t index, StorageTarget destination);
  // Charges each member that is not receiving for the bytes that it reports less than the others.
  // Its report can be older than the end of its handover.
  void count_unreported_bytes(const ChunkGroupInfo& group);
  void count_unfinished_moves(const ChunkGroupInfo& group);
  void count_move(const ChunkGroupInfo& group, size_t index, StorageTarget source, bool is_new);

  ClusterMap& map_;
  uint32_t maximum_moves_per_disk_;
  TargetTable targets_;
  ErasurePolicy policy_;
  // Indexed by ChunkGroupId.
  std::vector<uint64_t> member_sizes_;
  // Indexed by StorageClass.
  std::vector<GroupPlacement> placements_;
  // Indexed like TargetTable::list_targets.
  std::vector<MoveBudget> budgets_;
};

// False if the unfinished rebuilds and drains of `map` wait for space.
[[nodiscard]] bool can_finish_evacuation(const ClusterMap& map, const TargetTable& targets);
// Fails if a drain of `target` would leave too little space for writes, unless `target` has failed.
// A metadata disk stands for its whole node.
Status check_drain_space(ClusterMap map, std::span<const NodeStatus* const> statuses,
                         StorageTarget target);

}  // namespace reelfs::controller
