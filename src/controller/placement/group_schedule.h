#pragma once

#include <vector>

#include "controller/placement/observation.h"

namespace reelfs::controller {

// Decides in which rounds the chunk groups are planned: after a change of the map or of a disk,
// until every group has been examined once. The other rounds do not depend on the number of groups.
class GroupSchedule {
 public:
  // Must be called once per round.
  bool is_planning_due(const ClusterMap& map, const Observation& observation);

 private:
  // What the plan depends on, with the space in coarse steps.
  struct DiskState {
    bool is_alive = false;
    DiskCondition condition = DiskCondition::kHealthy;
    bool is_full = false;
    uint64_t total_bytes = 0;
    uint64_t writable_percent = 0;

    friend bool operator==(const DiskState&, const DiskState&) = default;
  };

  MapVersion map_version_;
  std::vector<DiskState> disks_;
  size_t unexamined_group_count_ = 0;
};

}  // namespace reelfs::controller
