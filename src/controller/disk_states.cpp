#include "controller/disk_states.h"

#include <algorithm>
#include <limits>

#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

constexpr size_t kMaximumDataDiskIndex = std::numeric_limits<uint16_t>::max() - 1;

// The index of a loading disk can take hours to rebuild, which is still less than a repair.
bool has_disk_failed(const DataDiskStatus& disk) {
  return disk.phase == DataDiskPhase::kUnavailable ||
         (disk.phase == DataDiskPhase::kServing &&
          disk.report.condition >= DiskCondition::kStalled);
}

}  // namespace

void record_disk_failures(const NodeStatus& status, TimePoint now,
                          std::map<DiskId, TimePoint>& failure_times) {
  for (const DataDiskStatus& disk : status.data_disks) {
    if (has_disk_failed(disk)) {
      failure_times.try_emplace(disk.id, now);
    } else {
      failure_times.erase(disk.id);
    }
  }
}

void update_disk_states(ClusterMap& map, const Observation& observation,
                        Duration dead_disk_timeout) {
  if (map.feature_version < kFeatureVersion2) return;
  for (NodeInfo& node : map.nodes) {
    const NodeObservation& observed = observation.nodes[node.id.value];
    if (observed.status == nullptr || node.state == NodeState::kRemoved) continue;
    for (const DataDiskStatus& status : observed.status->data_disks) {
      const bool is_working = status.phase == DataDiskPhase::kServing && !has_disk_failed(status);
      const auto disk = std::ranges::find(node.data_disks, status.id, &DataDiskInfo::id);
      const auto failure = observed.disk_failure_durations.find(status.id);
      if (disk == node.data_disks.end()) {
        if (is_working && node.data_disks.size() < kMaximumDataDiskIndex)
          node.data_disks.push_back({status.id});
      } else if (disk->state == NodeState::kDead && is_working) {
        disk->state = NodeState::kActive;
      } else if (disk->state == NodeState::kActive &&
                 failure != observed.disk_failure_durations.end() &&
                 failure->second >= dead_disk_timeout) {
        record_coverage("controller.disk_dead");
        disk->state = NodeState::kDead;
      }
    }
  }
}

}  // namespace reelfs::controller
