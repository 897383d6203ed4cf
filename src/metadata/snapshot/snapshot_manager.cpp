#include "metadata/snapshot/snapshot_manager.h"

#include "metadata/content/content_rows.h"
#include "metadata/maintenance/rewrite_rows.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::snapshot {
namespace {

constexpr Duration kIntentPollInterval = 1ms;
constexpr Duration kRemovalPollInterval = 1s;
// A page can have this many inline contents. The pause limits a shard to 25,000 rows per second.
constexpr size_t kPurgedRowsPerStep = 128;
constexpr Duration kPurgePause = 5ms;

void release_block_chunks(storage::View& view, const HistoryRow& row, file::EditOutcome& outcome) {
  if (!row.value || !row.key.starts_with(std::string_view(Key(Table::kBlock)))) return;
  for (const auto& chunk : file::list_chunks(storage::decode_row<file::ExtentList>(*row.value))) {
    view.put_row(
        file::make_chunk_use_key(chunk.id, Key::parse_integer(row.key, 1), Table::kReleasedChunk),
        chunk);
    outcome.released_chunks.push_back(chunk);
  }
}

}  // namespace

Task<Status> SnapshotManager::recover_state() {
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step([this](storage::View& view) {
    leader_.set_snapshot_state(
        view.get_row<SnapshotState>(Key(Table::kSnapshotState)).value_or(SnapshotState()));
    return Status();
  }));
  leader_.spawn_restarting_task("removal of snapshots", [this] { return run_removals(); });
  co_return Status();
}

Task<Result<rpc::Empty>> SnapshotManager::enter_barrier(EnterBarrierRequest request) {
  const auto make_failure = [&](std::string_view cause) {
    return make_error(ErrorCode::kConflict, "shard {} {}", leader_.get_shard_id(), cause);
  };
  if (request.epoch <= std::max(requested_epoch_, leader_.get_snapshot_state().last_epoch))
    co_return make_failure("received the request late or twice");
  constexpr std::string_view kIntentTimeoutCause = "has a transaction that did not end in time";
  if (request.drain_timeout) {
    start_suspension(Suspension::kIntents, *request.drain_timeout + kMaximumSuspension);
    if (!co_await wait_for_intents()) co_return make_failure(kIntentTimeoutCause);
    co_return rpc::Empty();
  }
  requested_epoch_ = request.epoch;
  start_suspension(Suspension::kChanges, kMaximumSuspension);
  const auto is_suspended = [&] {
    return requested_epoch_ == request.epoch && leader_.are_changes_suspended();
  };
  if (!co_await wait_for_intents()) co_return make_failure(kIntentTimeoutCause);
  // The entry's position in the log defines the snapshot, so changes need not await its commit.
  storage::StepReceipt receipt;
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step(
      [&](storage::View& view) -> Status {
        if (!is_suspended()) return make_failure("left the barrier early");
        // The snapshot would keep the extents that are about to be rebound.
        const auto recovery = view.get_row<file::ChunkRecoveryRow>(Key(Table::kChunkRecovery));
        if (recovery && recovery->next_block)
          return make_failure("is checking its file data after a forced recovery");
        const Key incomplete_blocks(Table::kIncompleteBlock);
        if (recovery &&
            !view.scan_rows(incomplete_blocks, incomplete_blocks.get_prefix_end(), 1).empty()) {
          return make_failure(
              "awaits file data on absent disks after a forced recovery; start or remove them");
        }
        SnapshotState state = leader_.get_snapshot_state();
        state.snapshots.push_back(
            {request.epoch, request.tag, allocator_.skip_reserved_numbers(view)});
        state.last_epoch = request.epoch;
        store_state(view, std::move(state));
        return {};
      },
      &receipt));
  snapshot_index_ = std::max(snapshot_index_, receipt.index);
  co_return rpc::Empty();
}

Task<Result<rpc::Empty>> SnapshotManager::leave_barrier(LeaveBarrierRequest request) {
  if (request.epoch >= requested_epoch_) {
    if (leader_.are_changes_suspended() && leader_.get_snapshot_state().last_epoch == request.epoch)
      completed_epoch_ = request.epoch;
    requested_epoch_ = request.epoch;
    leader_.set_suspension(Suspension::kNone);
  }
  if (completed_epoch_ != request.epoch) {
    co_return make_error(ErrorCode::kConflict, "shard {} left the barrier early",
                         leader_.get_shard_id());
  }
  // A successor would not have suspended its changes.
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step({.index = snapshot_index_}));
  co_return rpc::Empty();
}

Task<Result<SnapshotEpoch>> SnapshotManager::find_epoch(SnapshotTag tag) {
  return leader_.get_leadership().execute_step([tag](storage::View& view) -> Result<SnapshotEpoch> {
    // Unlike the leader's copy of the state, the row makes the step wait for its commit.
    const auto state =
        view.get_row<SnapshotState>(Key(Table::kSnapshotState)).value_or(SnapshotState());
    const ShardSnapshot* const snapshot = state.find_snapshot(tag);
    return snapshot == nullptr ? SnapshotEpoch() : snapshot->epoch;
  });
}

void SnapshotManager::start_suspension(Suspension suspension, Duration timeout) {
  leader_.spawn_task(limit_suspension(++suspension_number_, timeout));
  leader_.set_suspension(suspension);
}

Task<> SnapshotManager::limit_suspension(uint64_t suspension_number, Duration timeout) {
  co_await sleep_for(timeout);
  if (suspension_number == suspension_number_) leader_.set_suspension(Suspension::kNone);
}

Task<bool> SnapshotManager::wait_for_intents() {
  const uint64_t suspension_number = suspension_number_;
  const auto is_suspended = [&] {
    return suspension_number == suspension_number_ && leader_.are_intents_suspended();
  };
  while (is_suspended() && participant_.has_intents() &&
         !is_bug_planted("snapshot.ignore_intents")) {
    record_coverage("snapshot.intent_awaited");
    co_await sleep_for(kIntentPollInterval);
  }
  co_return is_suspended();
}

void SnapshotManager::store_state(storage::View& view, SnapshotState state) {
  view.end_reads();
  view.put_row(Key(Table::kSnapshotState), state);
  leader_.set_snapshot_state(std::move(state));
}

Task<Status> SnapshotManager::run_removals() {
  const auto has_ended = [this](const ShardSnapshot& snapshot) {
    return leader_.get_router().get_map().snapshot_catalog.has_epoch_ended(snapshot.epoch);
  };
  const auto remove_snapshots = [&](storage::View& view) {
    SnapshotState state = leader_.get_snapshot_state();
    state.needs_purge = std::erase_if(state.snapshots, has_ended) > 0;
    store_state(view, std::move(state));
    return Status();
  };
  while (true) {
    co_await sleep_for(kRemovalPollInterval);
    const SnapshotState& state = leader_.get_snapshot_state();
    if (state.needs_purge) CO_RETURN_IF_ERROR(co_await purge_history());
    if (state.needs_purge || std::ranges::any_of(state.snapshots, has_ended)) {
      CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(remove_snapshots));
    }
  }
}

Task<Status> SnapshotManager::purge_history() {
  struct Progress {
    // Empty at the end of the table.
    std::string next_key;
    HistoryRow last_row;
    file::EditOutcome outcome;
  };
  const Key table(Table::kHistory);
  Progress progress{std::string(table)};
  const auto purge_page = [&](storage::View& view) -> Result<Progress> {
    Progress next{.last_row = progress.last_row};
    const auto rows = view.scan_rows(progress.next_key, table.get_prefix_end(), kPurgedRowsPerStep);
    for (const storage::Row& row : rows) {
      const HistoryRow previous = std::exchange(next.last_row, HistoryRow::parse_row(row));
      if (leader_.get_history().is_row_needed(
              next.last_row, previous.key == next.last_row.key ? previous.epoch : SnapshotEpoch()))
        continue;
      view.erase_row(row.key);
      release_block_chunks(view, next.last_row, next.outcome);
    }
    if (rows.size() == kPurgedRowsPerStep)
      next.next_key = storage::get_successor_key(rows.back().key);
    return next;
  };
  while (!progress.next_key.empty()) {
    CO_ASSIGN_OR_RETURN(progress, co_await leader_.get_leadership().execute_step(purge_page));
    maintenance_.handle_outcome(progress.outcome);
    co_await sleep_for(kPurgePause);
    co_await leader_.get_space().wait_for_credit();
  }
  co_return Status();
}

}  // namespace reelfs::metadata::snapshot
