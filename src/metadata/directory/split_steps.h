// The reads and steps of a transaction that moves the top of a partition's range to other shards.
#pragma once

#include <optional>
#include <vector>

#include "metadata/options.h"
#include "metadata/transaction/coordinator.h"

namespace reelfs::metadata {

// An overloaded shard is slow to reach the others, and only the split can relieve it.
inline constexpr Duration kSplitPrepareTimeout = 4 * kPrepareTimeout;
inline constexpr Duration kSplitConflictDelay = 5ms;

struct PartitionState {
  [[nodiscard]] uint64_t count_scanned_entries() const;

  PartitionRow row;
  PartitionCounters counters;
  std::vector<HashedBucket> buckets;
};

// The most entries that one transaction scans under the partition's lock.
inline uint64_t get_scan_limit(const SplitOptions& options) {
  return uint64_t{4} * options.entry_threshold;
}

// Reads up to `bucket_limit` buckets of the partition's range, by default from its start.
Result<PartitionState> load_partition_state(storage::View& view, InodeId directory,
                                            size_t bucket_limit,
                                            std::optional<NameHash> start = {});
[[nodiscard]] CheckPartitionUnchanged make_unchanged_check(InodeId directory,
                                                           const PartitionState& state);
// Returns the locks that the steps of add_split_steps need on `own_shard`.
[[nodiscard]] LockClaims list_split_claims(ShardId own_shard, InodeId directory);
// Adds the steps that move the range from points[i] to points[i + 1] to shards[i]. Returns a row
// for each range that has entries.
std::vector<MovedEntriesRow> add_split_steps(Plan& plan, ShardId own_shard, InodeId directory,
                                             PartitionState state,
                                             const std::vector<NameHash>& points,
                                             const std::vector<ShardId>& shards);

}  // namespace reelfs::metadata
