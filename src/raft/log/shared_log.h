#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "raft/log/space_reserve.h"
#include "raft/types.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace reelfs::raft {

// A change to the log of one group. Its parts take effect in the order of the fields, and
// atomically with respect to a crash. The first write of a shard creates its group. A group is
// never deleted: removal stores a tombstone (`discards_entries`, a base and HardState::is_removed).
struct LogWrite {
  ShardId shard;
  // Drops every entry.
  bool discards_entries = false;
  // Drops the entries up to base->position.index. Without `discards_entries`, that entry exists.
  std::optional<SnapshotMetadata> base;
  // Consecutive entries. They replace every entry at or after entries.front().index, which is
  // above the base and at most one above the last index.
  std::vector<Entry> entries;
  std::optional<HardState> hard_state;
};

struct RecoveredGroup {
  ShardId shard;
  HardState hard_state;
  SnapshotMetadata base;
  // Every entry after `base`. The payloads of kData entries may be left empty; Raft ignores them.
  std::vector<Entry> entries;
};

// The Raft log of all groups on one disk. It is thread-safe; each group is used by one lane.
//
// Opening the log makes all recovered content durable. Unless the rollback marker proves that the
// disk holds every acknowledged write, opening also clears HardState::is_verified of every group,
// durably and before the marker is created again.
class SharedLog {
 public:
  virtual ~SharedLog() = default;

  // Never DiskId().
  [[nodiscard]] virtual DiskId get_disk_id() const = 0;
  // Returns the shards that existed when the log was opened, in ascending order.
  [[nodiscard]] virtual std::vector<ShardId> list_recovered_shards() const = 0;
  // Called once for each recovered shard, before its first write.
  virtual RecoveredGroup take_recovered_group(ShardId shard) = 0;

  // Runs `on_durable` on the calling event loop after `writes` are synced and the rollback marker
  // covers them. Writes become durable, and their callbacks run, in the order of submission. A
  // write that cannot succeed is retried or ends the process; its callback does not run early.
  virtual void submit_writes(std::vector<LogWrite> writes, Callback on_durable) = 0;

  // Returns consecutive entries from `first` to at most `last`: at least one, and no more after
  // their payloads reach `byte_limit`. Requires that their writes have completed. If a concurrent
  // write drops or replaces them, the result is kNotFound or either version.
  virtual Task<Result<std::vector<Entry>>> read_entries(ShardId shard, LogIndex first,
                                                        LogIndex last, size_t byte_limit) = 0;

  // Returns the index up to which `shard` must drop entries so that the log can release the
  // segments that exceed its size budget, or LogIndex() if none. Raft polls it several times per
  // second and compacts no further, so lagging followers can use all retained entries.
  [[nodiscard]] virtual LogIndex get_compaction_target(ShardId shard) const = 0;
  // Returns the last entry of `shard` that the log has neither dropped nor copied in time, or
  // LogIndex(). The log grows without a bound until the group drops it.
  [[nodiscard]] virtual LogIndex get_overdue_index(ShardId shard) const = 0;
  // A group has a backlog while its state machine has not made an overdue, committed entry durable.
  // No group adds entries meanwhile. This cannot deadlock: a flush needs no other node, and there
  // is no backlog while is_low_on_space.
  virtual void set_backlog(ShardId shard, bool has_backlog) = 0;
  [[nodiscard]] virtual bool has_backlog() const = 0;
  // Reports a follower that lacks the entries of `shard` after `match_index`, and has not answered
  // for `silence_duration`. The size budget is larger while such reports concern old entries.
  virtual void report_follower(ShardId shard, LogIndex match_index, Duration silence_duration) = 0;
  // True while the disk is so full that operations which add data must be refused.
  [[nodiscard]] virtual bool is_low_on_space() const = 0;
  [[nodiscard]] virtual SpaceMeasurement get_space() const = 0;
  // See CatchUpLimiter.
  [[nodiscard]] virtual TimePoint get_catch_up_resume_time() const = 0;
  virtual void record_catch_up_bytes(uint64_t byte_count) = 0;
};

}  // namespace reelfs::raft
