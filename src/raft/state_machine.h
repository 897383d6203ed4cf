// The replicated state above a Raft group. Every method is called on the group's lane.
#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "raft/group.h"
#include "raft/types.h"
#include "runtime/task.h"

namespace reelfs::raft {

// A consistent image of the state, unaffected by later entries. Destroyed before its state machine.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;

  // The last entry that the image includes.
  [[nodiscard]] virtual LogIndex get_index() const = 0;
  // Returns the next chunk, of about 1 MiB and at most kMaximumPayloadSize, or nullopt at the end.
  virtual Task<Result<std::optional<Bytes>>> read_chunk() = 0;
};

// Builds a new state beside the current one, which continues to apply entries. Destroying the
// writer before commit_snapshot discards the chunks. A state machine has at most one writer at a
// time, which is destroyed before it.
class SnapshotWriter {
 public:
  virtual ~SnapshotWriter() = default;

  // Receives each chunk of a SnapshotReader once, in order.
  virtual Task<Status> write_chunk(Bytes chunk) = 0;
  // Durably replaces the state, the applied index and the installed snapshot's metadata, atomically
  // with respect to a crash. No entry is applied and no leadership is held during the call. It is
  // cancelled only if the state machine is destroyed next. An error leaves the state unchanged.
  virtual Task<Status> commit_snapshot(SnapshotMetadata metadata) = 0;
};

// The callbacks may call Group methods. They never run inside a Group method.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Receives every committed entry once, in order, starting after the get_durable_index() that the
  // state machine had when it was opened or had installed a snapshot. `payload` is empty for
  // Raft's own entries. The entry is already durable in the local log.
  virtual void apply_entry(LogIndex index, const Bytes& payload) = 0;
  // Backpressure: Raft pauses apply_entry while this is false, and polls it.
  [[nodiscard]] virtual bool can_apply() const = 0;
  // A replica whose state is known to differ from the others leads only if no other voter can.
  [[nodiscard]] virtual bool is_divergent() const { return false; }

  // The last entry whose effect survives a power loss. Raft compacts the log only up to it.
  [[nodiscard]] virtual LogIndex get_durable_index() const = 0;
  // Asks that get_durable_index() soon reach the last applied index. May be called repeatedly.
  virtual void request_flush() = 0;

  // The replica leads `term`, and has applied every entry that precedes its future proposals.
  // Called at most once per term.
  virtual void on_leadership_gained(Term term) = 0;
  // The proposals up to `index` are committed. Called only while leading, possibly before
  // apply_entry, because a majority of other replicas can be faster than the local disk.
  virtual void on_commit(LogIndex index) = 0;
  // Later proposals may or may not commit. Called before any entry of a later term is applied, and
  // before a removed replica is destroyed, but not when the Host is destroyed.
  virtual void on_leadership_lost() = 0;

  // The image's index is at least get_durable_index() at the call, and at most the last applied.
  virtual Task<Result<std::unique_ptr<SnapshotReader>>> open_snapshot() = 0;
  // `is_voter` is true if a quorum may need this replica.
  virtual Task<Result<std::unique_ptr<SnapshotWriter>>> begin_snapshot(bool is_voter) = 0;
  // Returns the argument of the last commit_snapshot, also after a restart. Raft reads it on
  // opening, to finish an installation that a crash interrupted before the log was reset.
  [[nodiscard]] virtual std::optional<SnapshotMetadata> get_installed_snapshot() const = 0;
};

class StateMachineFactory {
 public:
  virtual ~StateMachineFactory() = default;

  // Opens the stored state of group.get_shard_id(), or an empty one. `group` outlives the result.
  // Its other methods may be called after this returns.
  virtual std::unique_ptr<StateMachine> open_state_machine(Group& group) = 0;
  // Durably deletes the stored state of `shard`, whose state machine is closed. Also called at
  // startup for each removed replica, so it must be cheap if there is no state.
  virtual Task<Status> destroy_state(ShardId shard) = 0;
};

}  // namespace reelfs::raft
