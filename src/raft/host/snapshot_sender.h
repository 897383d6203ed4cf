#pragma once

#include <optional>

#include "raft/core/core.h"
#include "raft/host/replica_context.h"
#include "runtime/task_scope.h"

namespace reelfs::raft {

// Streams a leader's state to the followers that its log cannot serve, one follower at a time.
class SnapshotSender {
 public:
  SnapshotSender(ReplicaContext& context, ShardId shard, Core& core, StateMachine& state_machine)
      : context_(context), shard_(shard), core_(core), state_machine_(state_machine) {}

  // Starts a transfer if one is due, and cancels one that has become pointless.
  void advance_tick();
  // The recipient needs the entries after the running transfer's snapshot, even while it is silent.
  [[nodiscard]] LogIndex get_compaction_limit() const {
    return snapshot_index_.value_or(core_.get_log().get_last_index());
  }

 private:
  [[nodiscard]] bool is_snapshot_needed(Member follower, Term term) const;
  [[nodiscard]] bool can_start_transfer(const Progress& follower) const;
  [[nodiscard]] bool has_waiting_healthy_follower() const;
  Task<> run_transfer();
  Task<Result<LogIndex>> send_snapshot();
  Task<Status> send_chunk(const SnapshotChunk& chunk);

  ReplicaContext& context_;
  ShardId shard_;
  Core& core_;
  StateMachine& state_machine_;
  // The recipient and term of the running or the last transfer.
  Member follower_;
  Term term_;
  // Of the running transfer.
  std::optional<LogIndex> snapshot_index_;
  TaskScope scope_;
};

}  // namespace reelfs::raft
