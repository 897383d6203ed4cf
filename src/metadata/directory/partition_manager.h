#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "metadata/directory/split_steps.h"
#include "metadata/messages.h"

namespace reelfs::metadata {

class IncrementalSplit;

// Splits a shard's partitions when they are hot or large, and marks them idle when they have
// cooled.
class PartitionManager {
 public:
  PartitionManager(LeaderContext& leader, Coordinator& coordinator)
      : leader_(leader), coordinator_(coordinator) {}

  // May be called inside a step, after its last read.
  void record_change(const EntryChange& change);
  // Like storage::Leadership::confirm_step. Meanwhile the change counts as a user of the partition.
  Task<Status> confirm_change(InodeId directory, storage::StepReceipt receipt);
  // Waits while a split holds the locks of the partition, for at most kLockTimeout.
  Task<> wait_for_split(InodeId directory);
  // Ends every wait_for_split after a step-down.
  void wake_waiters();
  // Runs until the step-down.
  Task<> monitor_idle_partitions();

 private:
  struct RecentChanges {
    std::vector<NameHash> hashes;
    // Set if concurrency_threshold was reached in the current window.
    bool is_congested = false;
  };

  [[nodiscard]] size_t count_concurrent_changes(InodeId directory) const;
  void start_window(TimePoint now);
  Task<> run_split(InodeId directory, std::vector<NameHash> hot_hashes);
  // `hot_hashes` are the recently changed names, or empty to divide the existing entries evenly.
  Task<Status> split_partition(InodeId directory, const std::vector<NameHash>& hot_hashes);
  Task<Status> split_in_one_transaction(InodeId directory, const InodeSnapshot& inode,
                                        const std::vector<NameHash>& hot_hashes,
                                        const std::vector<ShardId>& shards);
  Task<Status> mark_partition_idle(InodeId directory, const PartitionState& state);
  Task<Result<PartitionState>> read_partition(InodeId directory, size_t bucket_limit);

  LeaderContext& leader_;
  Coordinator& coordinator_;
  TimePoint window_end_;
  absl::flat_hash_map<InodeId, RecentChanges> changes_in_window_;
  absl::flat_hash_map<InodeId, size_t> unconfirmed_change_counts_;
  // The directories whose split is running or has just been attempted.
  absl::flat_hash_set<InodeId> splitting_directories_;
  // The directories that have just found no shard for a split by size.
  absl::flat_hash_set<InodeId> delayed_size_splits_;
  std::map<InodeId, WaitList> running_splits_;
  absl::flat_hash_map<InodeId, IncrementalSplit*> incremental_splits_;
};

}  // namespace reelfs::metadata
