#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "metadata/directory/split_steps.h"

namespace reelfs::metadata {

// Splits a partition that is too large for one transaction. Each transaction moves one slice from
// the top of its range: the first of a receiver creates that shard's partition, and the others
// extend it downward. The layout is valid after each, so an interrupted split needs no recovery.
// From feature version 5.
class IncrementalSplit {
 public:
  // The directory gets at most `partition_limit` partitions.
  IncrementalSplit(LeaderContext& leader, Coordinator& coordinator, InodeId directory,
                   size_t partition_limit)
      : leader_(leader),
        coordinator_(coordinator),
        directory_(directory),
        partition_limit_(partition_limit) {}

  // `hot_hashes` are the recently changed names, or empty to divide the existing entries evenly.
  Task<Status> split_partition(std::vector<NameHash> hot_hashes, size_t receiver_count);
  // Must be called in each step that changes an entry of the partition meanwhile.
  void record_change(NameHash hash, int entry_increment);

 private:
  // Scans the last slice in pages, which become slices, until it is one page.
  Task<Status> divide_last_slice();
  // Reads up to `bucket_limit` buckets of the last slice. Fails if they are all, and have fewer or
  // more entries than were counted, so that a faulty scan cannot make entries unreachable.
  Result<PartitionState> load_last_slice(storage::View& view, size_t bucket_limit) const;
  // Moves the range from `start` on to a shard that has no partition of the directory yet.
  Task<Status> move_range(NameHash start);
  // Moves the part of the last slice from `range_start` on. Chooses `receiver` if it is unset.
  Task<Status> move_slice(NameHash range_start, std::optional<ShardId>& receiver, Age age);
  // Adds the check that the layout has not changed since the choice.
  Task<Result<ShardId>> choose_receiver(Plan& plan);

  LeaderContext& leader_;
  Coordinator& coordinator_;
  InodeId directory_;
  size_t partition_limit_;
  // The current number of entries of each slice, by its first hash.
  absl::btree_map<NameHash, int64_t> entry_counts_;
  // Of the last slice.
  NameHash end_;
};

}  // namespace reelfs::metadata
