#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "runtime/task.h"
#include "storage/view.h"

namespace reelfs::metadata {

class LeaderContext;

// Reserved inode numbers that are not used yet.
struct InodeRange {
  InodeId next;
  InodeId end;
};

using InodeRanges = absl::flat_hash_map<ShardId, InodeRange>;

// The most identifiers of one kind that the discarded entries of one shard may have issued.
inline constexpr uint64_t kMaximumDiscardedIdentifierCount = uint64_t{1} << 32;

// Returns the first counter that is not reserved.
[[nodiscard]] uint64_t load_inode_counter(storage::View& view);
// Advances the counter past the numbers that the entries lost in a forced recovery may have issued.
// Those entries include the skips of `missed_epoch_count` earlier recoveries.
void skip_discarded_inode_numbers(storage::View& view, uint64_t missed_epoch_count);

// Issues inode numbers from ranges that their shards have logged, so that none is issued twice.
class InodeAllocator {
 public:
  InodeAllocator(LeaderContext& leader, InodeRanges& remote_ranges)
      : leader_(leader), remote_ranges_(remote_ranges) {}

  // Returns an unused number whose home is `shard`, for a transaction that this leader coordinates.
  // Fails with kConflict if another shard does not answer.
  Task<Result<InodeId>> allocate_inode(ShardId shard);
  // Serves ReserveInodesRequest.
  Task<Result<InodeId>> reserve_range();
  // Returns the first number that is not reserved. This leader then issues none below it.
  InodeId skip_reserved_numbers(storage::View& view);

 private:
  // The counter had this value at that index of the log.
  struct CounterSample {
    uint64_t counter = 0;
    LogIndex index;
  };

  Result<InodeId> advance_counter(storage::View& view);
  // Fails if a forced recovery from some replica would issue a number below `end` again.
  Status check_replica_lag(storage::View& view, uint64_t counter, uint64_t end);

  LeaderContext& leader_;
  InodeRanges& remote_ranges_;
  // Its reservation precedes every use in this term's log, and so needs no confirmation.
  InodeRange local_range_;
  CounterSample sample_;
  // The counter of the last sample that every replica has stored.
  uint64_t replicated_counter_ = 0;
};

}  // namespace reelfs::metadata
