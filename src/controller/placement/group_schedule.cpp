#include "controller/placement/group_schedule.h"

#include "controller/placement/group_planner.h"

namespace reelfs::controller {

bool GroupSchedule::is_planning_due(const ClusterMap& map, const Observation& observation) {
  const TargetTable targets(map, observation.list_statuses());
  std::vector<DiskState> disks;
  for (const TargetStatus& status : targets.list_targets()) {
    disks.push_back({status.is_alive, status.condition, status.is_full(), status.total_bytes,
                     status.writable_bytes * 100 / std::max<uint64_t>(status.total_bytes, 1)});
  }
  if (map.version != map_version_ || disks != disks_ || !observation.finished_handovers.empty())
    unexamined_group_count_ = map.chunk_groups.size();
  map_version_ = map.version;
  disks_ = std::move(disks);
  if (unexamined_group_count_ == 0) return false;
  unexamined_group_count_ -= std::min(unexamined_group_count_, kGroupsPerRebalancingRound);
  return true;
}

}  // namespace reelfs::controller
