#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/read_coalescer.h"
#include "topology/shard_router.h"

namespace reelfs::gateway {

// The current write epochs of the shards, as hints. A stale one only causes a rewrite.
class EpochCache {
 public:
  EpochCache(ShardRouter& router, Duration timeout);

  // Returns an epoch that was current within the timeout. While a shard is being written to, its
  // epoch is refreshed in the background, so that writes do not wait.
  Task<Result<WriteEpoch>> get_epoch(ShardId shard);
  void record_epoch(ShardId shard, WriteEpoch epoch);

 private:
  struct Entry {
    WriteEpoch epoch;
    TimePoint fetch_time;
    bool is_refreshing = false;
  };

  Task<Result<WriteEpoch>> fetch_epoch(ShardId shard);

  ShardRouter& router_;
  Duration timeout_;
  absl::flat_hash_map<ShardId, Entry> entries_;
  ReadCoalescer<ShardId, Result<WriteEpoch>> fetches_;
  TaskScope refreshes_;
};

}  // namespace reelfs::gateway
