#include "controller/capacity/target_table.h"

#include <algorithm>

#include "chunk/chunk_reference.h"
#include "topology/repair_priority.h"

namespace reelfs::controller {
namespace {

void copy_garbage_bytes(const chunk::ChunkUsage& usage, TargetStatus& target) {
  target.garbage_bytes = usage.segment_bytes - std::min(usage.segment_bytes, usage.live_bytes);
  target.reclaimable_bytes = usage.count_reclaimable_bytes();
}

// `targets` are the disks of `node`.
void copy_reported_values(const NodeInfo& node, const NodeStatus& status,
                          std::span<TargetStatus> targets) {
  TargetStatus& metadata_disk = targets.front();
  metadata_disk.is_alive = true;
  metadata_disk.condition = status.get_disk_condition();
  metadata_disk.total_bytes = status.disk_usage.total_bytes;
  metadata_disk.writable_bytes = get_writable_bytes(status);
  copy_garbage_bytes(status.disk_usage, metadata_disk);
  metadata_disk.chunk_groups = status.chunk_groups;
  metadata_disk.file_system_id = status.file_system_id;
  if (status.is_low_on_space) metadata_disk.evacuated_replicas = status.replicas;
  for (TargetStatus& target : targets.subspan(1)) {
    const DataDiskStatus* disk =
        status.find_data_disk(node.data_disks[target.target.disk.value - 1].id);
    if (disk == nullptr || disk->phase != DataDiskPhase::kServing) continue;
    target.is_alive = true;
    target.condition = std::max(disk->report.condition, metadata_disk.condition);
    target.total_bytes = disk->usage.total_bytes;
    target.writable_bytes = get_writable_bytes(disk->usage);
    copy_garbage_bytes(disk->usage, target);
    target.chunk_groups = disk->chunk_groups;
    target.file_system_id = disk->file_system_id;
  }
}

}  // namespace

uint64_t get_writable_bytes(const chunk::ChunkUsage& usage) {
  return usage.available_bytes < kMinimumWritableBytes ? 0 : usage.available_bytes;
}

uint64_t get_writable_bytes(const NodeStatus& status) {
  return status.is_low_on_space ? 0 : get_writable_bytes(status.disk_usage);
}

uint64_t TargetStatus::get_group_size(ChunkGroupId stored_group) const {
  const auto entry = std::ranges::find(chunk_groups, stored_group, &ChunkGroupSize::group);
  return entry == chunk_groups.end() ? 0 : entry->byte_count;
}

TargetTable::TargetTable(const ClusterMap& map, std::span<const NodeStatus* const> statuses) {
  for (const NodeInfo& node : map.nodes) {
    first_indexes_.push_back(targets_.size());
    // A dead disk counts, so that its chunks do not take the space of the metadata.
    const bool has_data_disk = std::ranges::any_of(node.data_disks, [](const DataDiskInfo& disk) {
      return disk.state == NodeState::kActive || disk.state == NodeState::kDead;
    });
    for (DiskIndex disk; disk.value <= node.data_disks.size(); disk = disk.get_next()) {
      const StorageTarget target{node.id, disk};
      targets_.push_back(
          {target, get_target_state(map, target), disk != kMetadataDisk || !has_data_disk});
    }
    if (const NodeStatus* status = statuses[node.id.value])
      copy_reported_values(node, *status, std::span(targets_).subspan(first_indexes_.back()));
  }
}

std::vector<uint64_t> list_member_sizes(const TargetTable& targets, size_t group_count) {
  std::vector<uint64_t> sizes(group_count);
  for (const TargetStatus& target : targets.list_targets()) {
    for (const auto& [group, byte_count] : target.chunk_groups) {
      const size_t index = chunk::get_map_group(group).value;
      if (index < group_count) sizes[index] = std::max(sizes[index], byte_count);
    }
  }
  return sizes;
}

}  // namespace reelfs::controller
