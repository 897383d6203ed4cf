#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "raft/core/core.h"
#include "raft/host/wire.h"
#include "raft/log/shared_log.h"
#include "raft/state_machine.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace reelfs::raft {

// Installs the snapshot that a leader streams to this replica.
class SnapshotReceiver {
 public:
  // `applied_index` is the replica's; an installation advances it. `on_commit_end` is called when
  // is_committing() has become false.
  SnapshotReceiver(Core& core, SharedLog& log, StateMachine& state_machine, LogIndex& applied_index,
                   std::function<void()> on_commit_end)
      : core_(core),
        log_(log),
        state_machine_(state_machine),
        applied_index_(applied_index),
        on_commit_end_(std::move(on_commit_end)) {}

  // A repeated chunk shares the result of the original.
  Result<Future<Status>> receive_chunk(SnapshotChunk chunk);
  // Discards a transfer that its sender has abandoned.
  void advance_tick();
  // While true, the replica must not apply entries or announce a leadership.
  [[nodiscard]] bool is_committing() const { return is_committing_; }

 private:
  struct Step {
    SnapshotTransferId transfer;
    uint64_t sequence = 0;
    Future<Status> result;
  };

  Task<> run_step(SnapshotChunk chunk, Future<Status> result);
  Task<Status> store_chunk(SnapshotChunk chunk);
  Task<Status> commit_snapshot(SnapshotMetadata metadata);

  Core& core_;
  SharedLog& log_;
  StateMachine& state_machine_;
  LogIndex& applied_index_;
  std::function<void()> on_commit_end_;
  std::optional<Step> last_step_;
  std::unique_ptr<SnapshotWriter> writer_;
  TickCount idle_ticks_ = 0;
  bool is_committing_ = false;
  TaskScope scope_;
};

}  // namespace reelfs::raft
