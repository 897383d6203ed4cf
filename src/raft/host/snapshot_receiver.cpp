#include "raft/host/snapshot_receiver.h"

#include <algorithm>

#include "raft/log/catch_up_limiter.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr TickCount kAbandonedTransferTicks = 600;
// Snapshots leave this much of the CatchUpLimiter's rate to entries, which a quorum may need.
constexpr Duration kEntryPriority = CatchUpLimiter::kBurst / 2;

}  // namespace

Result<Future<Status>> SnapshotReceiver::receive_chunk(SnapshotChunk chunk) {
  if (chunk.term != core_.get_term()) {
    return make_error(ErrorCode::kConflict, "snapshot of term={} reached a replica in term={}",
                      chunk.term, core_.get_term());
  }
  const bool is_same_transfer = last_step_ && last_step_->transfer == chunk.transfer;
  if (is_same_transfer && last_step_->sequence == chunk.sequence) return last_step_->result;
  // State without a group in the log would be invisible after a crash.
  if (!scope_.is_empty() || !core_.has_completed_write()) {
    return make_error(ErrorCode::kUnavailable, "the replica is busy");
  }
  const bool is_expected = is_same_transfer ? writer_ && chunk.sequence == last_step_->sequence + 1
                                            : chunk.sequence == 0;
  if (!is_expected) {
    return make_error(ErrorCode::kConflict, "unexpected snapshot chunk: sequence={}",
                      chunk.sequence);
  }
  idle_ticks_ = 0;
  last_step_ = Step{chunk.transfer, chunk.sequence};
  scope_.spawn_task(run_step(std::move(chunk), last_step_->result));
  return last_step_->result;
}

void SnapshotReceiver::advance_tick() {
  if (writer_ && scope_.is_empty() && ++idle_ticks_ > kAbandonedTransferTicks) writer_.reset();
}

Task<> SnapshotReceiver::run_step(SnapshotChunk chunk, Future<Status> result) {
  const bool is_last = !chunk.content;
  Status status = co_await store_chunk(std::move(chunk));
  if (is_last || !status) writer_.reset();
  // The failure is final, so the sender must not repeat the chunk.
  if (!status) status = make_error(ErrorCode::kConflict, "{}", describe_error(status.error()));
  result.set_value(std::move(status));
}

Task<Status> SnapshotReceiver::store_chunk(SnapshotChunk chunk) {
  if (chunk.sequence == 0) {
    writer_.reset();
    const bool is_voter = std::ranges::count(chunk.metadata.configuration.voters,
                                             chunk.recipient_disk, &Member::disk) > 0;
    CO_ASSIGN_OR_RETURN(writer_, co_await state_machine_.begin_snapshot(is_voter));
  }
  if (!chunk.content) co_return co_await commit_snapshot(std::move(chunk.metadata));
  const auto get_start_time = [&] { return log_.get_catch_up_resume_time() + kEntryPriority; };
  while (get_loop().get_time() < get_start_time())
    co_await sleep_for(get_start_time() - get_loop().get_time());
  log_.record_catch_up_bytes(chunk.content->size());
  co_return co_await writer_->write_chunk(std::move(*chunk.content));
}

Task<Status> SnapshotReceiver::commit_snapshot(SnapshotMetadata metadata) {
  if (metadata.position.index <= applied_index_ || core_.get_role() == Role::kLeader) {
    co_return Status();
  }
  is_committing_ = true;
  const Status status = co_await writer_->commit_snapshot(metadata);
  is_committing_ = false;
  if (status) {
    record_coverage("raft.install_snapshot");
    reach_crash_point("raft.snapshot_committed");
    applied_index_ = metadata.position.index;
    core_.restore_snapshot(std::move(metadata));
  }
  on_commit_end_();
  co_return status;
}

}  // namespace reelfs::raft
