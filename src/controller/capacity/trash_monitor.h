#pragma once

#include "controller/capacity/target_table.h"
#include "controller/placement/observation.h"
#include "topology/trash_pressure.h"

namespace reelfs::controller {

// Decides how much of the trash expires early because space is short.
class TrashMonitor {
 public:
  // `pressure` is the last value of the previous controller.
  TrashMonitor(const TrashPressure& pressure, TimePoint now)
      : pressure_(pressure), start_time_(now), update_time_(now) {}

  void update_pressure(const ClusterMap& map, const TargetTable& targets,
                       const Observation& observation, const WriteLimit& write_limit,
                       TimePoint now);
  [[nodiscard]] const TrashPressure& get_pressure() const { return pressure_; }

 private:
  TrashPressure pressure_;
  TimePoint start_time_;
  TimePoint update_time_;
};

}  // namespace reelfs::controller
