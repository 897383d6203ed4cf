// The state and the space of every disk of the cluster.
#pragma once

#include <span>
#include <vector>

#include "controller/health/node_status.h"

namespace reelfs::controller {

// Less than this does not hold a batch of chunks.
inline constexpr uint64_t kMinimumWritableBytes = uint64_t{4} << 20;

// Both return the bytes of file data that a disk accepts. 0 means that it is full.
[[nodiscard]] uint64_t get_writable_bytes(const chunk::ChunkUsage& usage);
[[nodiscard]] uint64_t get_writable_bytes(const NodeStatus& status);

struct TargetStatus {
  StorageTarget target;
  // See get_target_state.
  NodeState state = NodeState::kActive;
  // True for a data disk, and for the metadata disk of a node that has none.
  bool stores_bulk_data = false;
  // True if it answers. The following fields are otherwise zero.
  bool is_alive = false;
  // For a data disk, the worse of its own and that of the metadata disk, which has its index.
  DiskCondition condition = DiskCondition::kHealthy;
  uint64_t total_bytes = 0;
  // See get_writable_bytes.
  uint64_t writable_bytes = 0;
  // The bytes of deleted chunks that segments still contain, and the part of them that compaction
  // is certain to free on a full disk.
  uint64_t garbage_bytes = 0;
  uint64_t reclaimable_bytes = 0;
  std::span<const ChunkGroupSize> chunk_groups;
  uint64_t file_system_id = 0;
  // For a metadata disk that is low on space, the replicas that must leave it.
  std::span<const ReplicaStatus> evacuated_replicas;

  // Returns the bytes that it stores for one member of a group. See chunk::get_stored_group.
  [[nodiscard]] uint64_t get_group_size(ChunkGroupId stored_group) const;
  [[nodiscard]] bool is_full() const { return is_alive && writable_bytes == 0; }
  // True if it is silent, or answers without making progress.
  [[nodiscard]] bool has_failed() const {
    return !is_alive || condition >= DiskCondition::kStalled;
  }
  // True if its chunks must be rebuilt from other members.
  [[nodiscard]] bool is_lost() const {
    return state >= NodeState::kDead || (state == NodeState::kDraining && has_failed());
  }
  [[nodiscard]] bool stores_class(StorageClass storage_class) const {
    return storage_class == StorageClass::kFlashReplicated ? target.disk == kMetadataDisk
                                                           : stores_bulk_data;
  }
  // True if it can become a member of a group of `storage_class`.
  [[nodiscard]] bool is_candidate(StorageClass storage_class) const {
    return state == NodeState::kActive && writable_bytes > 0 && !is_disk_faulty(condition) &&
           stores_class(storage_class);
  }
};

class TargetTable {
 public:
  // `statuses` is indexed by NodeId, and has nullptr for a silent node. The statuses must outlive
  // this object.
  TargetTable(const ClusterMap& map, std::span<const NodeStatus* const> statuses);

  // Ordered by target.
  [[nodiscard]] const std::vector<TargetStatus>& list_targets() const { return targets_; }
  // Returns the index in list_targets.
  [[nodiscard]] size_t get_index(StorageTarget target) const {
    return first_indexes_[target.node.value] + target.disk.value;
  }
  [[nodiscard]] const TargetStatus& get_status(StorageTarget target) const {
    return targets_[get_index(target)];
  }
  // Replaces the reported value with a forecast.
  void set_available_bytes(StorageTarget target, uint64_t available_bytes) {
    targets_[get_index(target)].writable_bytes =
        get_writable_bytes(chunk::ChunkUsage{.available_bytes = available_bytes});
  }
  // The same for a disk that may be absent now.
  void assume_writable_bytes(StorageTarget target, uint64_t writable_bytes) {
    TargetStatus& status = targets_[get_index(target)];
    status.is_alive = true;
    status.writable_bytes = writable_bytes;
  }

 private:
  std::vector<TargetStatus> targets_;
  // Indexed by NodeId.
  std::vector<size_t> first_indexes_;
};

// Returns the bytes on the largest member of each of the first `group_count` groups.
[[nodiscard]] std::vector<uint64_t> list_member_sizes(const TargetTable& targets,
                                                      size_t group_count);

}  // namespace reelfs::controller
