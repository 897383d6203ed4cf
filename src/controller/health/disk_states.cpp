#include "controller/health/disk_states.h"

#include <algorithm>
#include <limits>

#include "controller/placement/group_planner.h"
#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

constexpr size_t kMaximumDataDiskIndex = std::numeric_limits<uint16_t>::max() - 1;
// Stalls that are further apart are separate failures.
constexpr Duration kMaximumStallInterval = 10s;

// The index of a loading disk can take hours to rebuild, which is still less than a repair.
bool has_disk_failed(const DataDiskStatus& disk) {
  return disk.phase == DataDiskPhase::kUnavailable ||
         (disk.phase == DataDiskPhase::kServing &&
          disk.report.condition >= DiskCondition::kStalled);
}

Status check_disk_removal(const ClusterMap& map, const Observation& observation,
                          StorageTarget target, const DataDiskInfo& disk, bool accepts_data_loss) {
  if (disk.state == NodeState::kActive) {
    return make_error(ErrorCode::kInvalidArgument, "disk {} of node {} is active; drain it first",
                      target.disk, target.node);
  }
  const auto group_count =
      std::ranges::count_if(map.chunk_groups, [&](const ChunkGroupInfo& group) {
        return std::ranges::count(group.list_member_targets(), target) +
                   std::ranges::count(group.list_leaving_targets(), target) >
               0;
      });
  const NodeStatus* node = observation.nodes[target.node.value].status;
  const DataDiskStatus* status = node == nullptr ? nullptr : node->find_data_disk(disk.id);
  // A disk that has failed may never finish handing over the copies that it no longer needs.
  const bool has_failed = status == nullptr || has_disk_failed(*status);
  const uint64_t chunk_count = has_failed ? 0 : status->usage.chunk_count;
  if ((group_count == 0 && chunk_count == 0) || (has_failed && accepts_data_loss)) return {};
  return make_error(ErrorCode::kNotEmpty,
                    "disk {} of node {} still has {} chunk groups and {} chunks", target.disk,
                    target.node, group_count, chunk_count);
}

}  // namespace

void record_disk_failures(const NodeStatus& status, TimePoint now,
                          std::map<DiskId, DiskFailure>& failure_times) {
  // A disk whose operations take many seconds alternates between stalled and slow.
  const auto record_disk = [&](DiskId disk, bool has_failed, DiskCondition condition) {
    if (has_failed) {
      failure_times.try_emplace(disk, DiskFailure{now}).first->second.last_report_time = now;
    } else if (failure_times.contains(disk) &&
               (condition != DiskCondition::kSlow ||
                now - failure_times.at(disk).last_report_time > kMaximumStallInterval)) {
      failure_times.erase(disk);
    }
  };
  record_disk(status.disk, status.disk_report.condition == DiskCondition::kStalled,
              status.disk_report.condition);
  for (const DataDiskStatus& disk : status.data_disks)
    record_disk(disk.id, has_disk_failed(disk), disk.report.condition);
}

void update_disk_states(ClusterMap& map, const Observation& observation,
                        Duration dead_disk_timeout) {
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
      } else if (disk->state == NodeState::kDead && is_working &&
                 !is_disk_faulty(status.report.condition)) {
        disk->state = NodeState::kActive;
      } else if (disk->state == NodeState::kActive && has_disk_failed(status) &&
                 failure != observed.disk_failure_durations.end() &&
                 (status.is_replaced || failure->second >= dead_disk_timeout)) {
        record_coverage("controller.disk_dead");
        disk->state = NodeState::kDead;
      }
    }
  }
}

Status check_data_disk_exists(const ClusterMap& map, StorageTarget target) {
  const NodeInfo* node = map.find_node(target.node);
  if (node == nullptr || node->state == NodeState::kRemoved)
    return make_error(ErrorCode::kNotFound, "node {} does not exist", target.node);
  if (target.disk != kMetadataDisk && target.disk.value <= node->data_disks.size()) return {};
  return make_error(ErrorCode::kNotFound, "node {} has no data disk {}; see 'reelfs disk list'",
                    target.node, target.disk);
}

Status set_disk_state(ClusterMap& map, const Observation& observation, StorageTarget target,
                      NodeState state, bool accepts_data_loss) {
  RETURN_IF_ERROR(check_data_disk_exists(map, target));
  DataDiskInfo& disk = map.nodes[target.node.value].data_disks[target.disk.value - 1];
  if (disk.state == state) return {};
  if (disk.state == NodeState::kRemoved) {
    return make_error(ErrorCode::kInvalidArgument,
                      "disk {} of node {} has been removed; empty and format it to use it again",
                      target.disk, target.node);
  }
  if (state == NodeState::kDraining && map.replica_count == 1)
    return make_error(ErrorCode::kNotSupported,
                      "no disk can be drained, because replica_count is 1");
  if (state == NodeState::kRemoved) {
    RETURN_IF_ERROR(check_disk_removal(map, observation, target, disk, accepts_data_loss));
  } else if (state == NodeState::kDraining) {
    RETURN_IF_ERROR(check_drain_space(map, observation.list_statuses(), target));
  } else if (state != NodeState::kActive) {
    return make_error(ErrorCode::kInvalidArgument, "disk state {} cannot be requested",
                      static_cast<int>(state));
  }
  disk.state = state;
  return {};
}

}  // namespace reelfs::controller
