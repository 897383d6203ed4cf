#include "metadata/maintenance/content_maintenance.h"

#include "metadata/content/range_reader.h"
#include "metadata/content/write_epochs.h"
#include "metadata/leader_context.h"
#include "metadata/space_admission.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kConcurrentErasureCount = 64;
constexpr size_t kMaximumQueuedCompactionCount = 1024;
constexpr size_t kMaximumTailMoveCount = 1024;
constexpr Duration kCompactionRetryDelay = 200ms;
constexpr Duration kTrimRetryDelay = 10s;

struct CompactionPlan {
  RangeLayout source;
  WriteEpoch epoch;
};

}  // namespace

void ContentMaintenance::handle_outcome(const EditOutcome& outcome) {
  if (!outcome.is_blocked && !outcome.released_chunks.empty()) {
    chunk_client_.send_garbage_hints(outcome.released_chunks);
    auditor_.schedule_audit();
  }
  if (!outcome.replaced_chunks.empty()) releaser_.add_chunks(outcome.replaced_chunks);
  if (outcome.has_started_erasure) {
    has_erasures_ = true;
    erasure_waiter_.notify_all();
  }
  if (outcome.due_tail && moving_tails_.size() < kMaximumTailMoveCount &&
      moving_tails_.insert(*outcome.due_tail).second) {
    leader_.spawn_task(run_tail_move(*outcome.due_tail));
  }
  for (const BlockId& block : outcome.fragmented_blocks) {
    if (compacting_blocks_.size() < kMaximumQueuedCompactionCount &&
        compacting_blocks_.insert(block).second) {
      leader_.spawn_task(run_compaction(block));
    }
  }
}

Status ContentMaintenance::check_can_progress(const EditOutcome& outcome) const {
  if (!outcome.is_blocked || outcome.fragmented_blocks.empty()) return {};
  const BlockId& block = outcome.fragmented_blocks.back();
  if (!unreadable_blocks_.contains(block)) return {};
  return make_error(
      ErrorCode::kIoError,
      "block {} of inode {} has lost data and too many extents; truncate it or punch a hole",
      block.index, block.inode);
}

Task<Status> ContentMaintenance::run_erasures() {
  const Key table(Table::kPendingErasure);
  const auto list_erasures = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(table, table.get_prefix_end(), kConcurrentErasureCount);
  };
  has_erasures_ = true;
  while (true) {
    while (!has_erasures_) co_await erasure_waiter_.wait();
    has_erasures_ = false;
    CO_ASSIGN_OR_RETURN(const auto rows,
                        co_await leader_.get_leadership().evaluate_step(list_erasures));
    for (const storage::Row& row : rows) {
      CO_RETURN_IF_ERROR(co_await continue_erasure(InodeId(Key::parse_integer(row.key, 0))));
      has_erasures_ = true;
    }
  }
}

Task<Status> ContentMaintenance::continue_erasure(InodeId inode) {
  EditOutcome outcome;
  const auto erase_blocks = [&](storage::View& view) -> Status {
    outcome = {};
    const auto stored_row = view.get_row<InodeRow>(make_inode_key(inode));
    // The erasure of a reclaimed inode continues without its row.
    InodeRow row = stored_row.value_or(InodeRow{.has_pending_erasure = true});
    ContentEditor(view, inode, row, leader_.get_options().files, outcome).continue_erasure();
    if (stored_row) view.put_row(make_inode_key(inode), row);
    return {};
  };
  co_await leader_.get_space().wait_for_credit();
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(erase_blocks));
  handle_outcome(outcome);
  progress_waiters_.notify_all();
  co_return Status();
}

Task<Status> ContentMaintenance::trim_inline_rows() {
  const Key table(Table::kTruncatedInlineRow);
  std::string cursor(table);
  bool has_remaining_rows = false;
  const auto list_rows = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(cursor, table.get_prefix_end(), kConcurrentErasureCount);
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows,
                        co_await leader_.get_leadership().evaluate_step(list_rows));
    if (rows.empty()) {
      if (!std::exchange(has_remaining_rows, false)) co_return Status();
      co_await sleep_for(kTrimRetryDelay);
      cursor = std::string(table);
      continue;
    }
    cursor = storage::get_successor_key(rows.back().key);
    for (const storage::Row& row : rows) {
      const Result<bool> is_trimmed =
          co_await trim_inline_row(InodeId(Key::parse_integer(row.key, 0)));
      has_remaining_rows |= !is_trimmed.value_or(false);
    }
    // A step on cached rows does not return to the event loop.
    co_await sleep_for(Duration());
  }
}

Task<Result<bool>> ContentMaintenance::trim_inline_row(InodeId inode) {
  const auto trim_row = [&](storage::View& view) -> Result<bool> {
    Result<InodeRow> row = load_inode(view, inode);
    if (!row || !row->has_truncated_inline_row) return true;
    if (!leader_.get_space().admit_change(SpaceUse::kLargeRewrite, inode, row->inline_size))
      return false;
    EditOutcome outcome;
    ContentEditor(view, inode, *row, leader_.get_options().files, outcome).trim_inline_row();
    view.put_row(make_inode_key(inode), *row);
    return true;
  };
  co_await leader_.get_space().wait_for_credit();
  co_return co_await leader_.get_leadership().execute_step(trim_row);
}

Task<> ContentMaintenance::run_compaction(BlockId block) {
  const Semaphore::Permit permit = co_await compaction_slots_.acquire();
  const SourceSelector select_source = [this](const ExtentList& extents) {
    if (extents.size() <= leader_.get_options().files.compaction_extent_count) return ExtentList();
    ExtentList source = select_compaction_source(extents);
    if (source.size() < 2) source.clear();
    return source;
  };
  Result<bool> has_compacted = true;
  while (has_compacted && *has_compacted) {
    has_compacted = co_await compact_window(block, select_source);
    if (has_error(has_compacted, ErrorCode::kCorruptData)) {
      unreadable_blocks_.insert(block);
      progress_waiters_.notify_all();
    }
    if (!has_compacted) co_await sleep_for(kCompactionRetryDelay);
    unreadable_blocks_.erase(block);
    progress_waiters_.notify_all();
  }
  compacting_blocks_.erase(block);
}

Task<Result<bool>> ContentMaintenance::replace_chunk(BlockId block, chunk::ChunkReference chunk) {
  const SourceSelector select_source = [&](const ExtentList& extents) {
    const auto extent = std::ranges::find(extents, chunk, &Extent::chunk);
    if (extent == extents.end()) return ExtentList();
    const uint64_t begin = extent->offset / chunk::kMaximumChunkSize * chunk::kMaximumChunkSize;
    return clip_extents(extents, {begin, begin + chunk::kMaximumChunkSize});
  };
  const Semaphore::Permit permit = co_await compaction_slots_.acquire();
  for (bool was_used = false;; was_used = true) {
    CO_ASSIGN_OR_RETURN(const bool has_compacted, co_await compact_window(block, select_source));
    if (!has_compacted) co_return was_used;
  }
}

Task<Result<bool>> ContentMaintenance::compact_window(BlockId block,
                                                      const SourceSelector& select_source) {
  LoggedRewrite rewrite(leader_, block.inode);
  Result<bool> has_compacted = co_await rewrite_window(block, select_source, rewrite);
  co_await rewrite.erase_row();
  co_return has_compacted;
}

Task<Result<bool>> ContentMaintenance::rewrite_window(BlockId block,
                                                      const SourceSelector& select_source,
                                                      LoggedRewrite& rewrite) {
  storage::Leadership& leadership = leader_.get_leadership();
  const Options& options = leader_.get_options().files;
  const auto load_source = [&](storage::View& view) -> Result<ExtentList> {
    ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, block.inode));
    return select_source(ContentReader(view, block.inode, row).load_block(block.index));
  };
  const auto plan_compaction = [&](storage::View& view) -> Result<CompactionPlan> {
    ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, block.inode));
    ASSIGN_OR_RETURN(ExtentList extents, load_source(view));
    const WriteEpoch epoch = load_write_epochs(view).current;
    if (!extents.empty()) rewrite.log_plan(view, row, extents, LoggedRewrite::Layout::kWithGaps);
    return CompactionPlan{{.extents = std::move(extents)}, epoch};
  };
  storage::StepReceipt plan_receipt;
  CO_ASSIGN_OR_RETURN(const CompactionPlan plan,
                      co_await leadership.evaluate_step(plan_compaction, &plan_receipt));
  const ExtentList& source = plan.source.extents;
  if (source.empty()) co_return false;

  const ByteRange range{source.front().offset, source.back().get_end()};
  Result<Bytes> data = co_await read_range(chunk_client_, range, plan.source);
  if (!data) {
    if (is_transient(data.error().code)) co_return make_error(std::move(data.error()));
    // A chunk that was replaced meanwhile may have been collected. Otherwise it is lost.
    CO_ASSIGN_OR_RETURN(const ExtentList new_source,
                        co_await leadership.evaluate_step(load_source));
    if (new_source != source) co_return true;
    co_return make_error(ErrorCode::kCorruptData);
  }
  CO_RETURN_IF_ERROR(co_await leadership.confirm_step(plan_receipt));
  CO_ASSIGN_OR_RETURN(const chunk::ChunkReference chunk,
                      co_await chunk_client_.write_chunk(block.inode, plan.epoch, std::move(*data),
                                                         rewrite.get_label()));

  EditOutcome outcome;
  const auto commit_compaction = [&](storage::View& view) -> Status {
    outcome = {};
    if (!is_chunk_committable(load_write_epochs(view), chunk.id)) return {};
    ASSIGN_OR_RETURN(InodeRow row, load_inode(view, block.inode));
    ContentEditor(view, block.inode, row, options, outcome)
        .commit_compaction(
            source, {range.begin, chunk.size, 0, chunk},
            !rewrite.is_logged() && releaser_.can_retain_chunks(block.inode, row.allocated_bytes));
    view.put_row(make_inode_key(block.inode), row);
    rewrite.log_result(view, {chunk});
    return {};
  };
  CO_RETURN_IF_ERROR(co_await leadership.execute_step(commit_compaction));
  record_coverage("file.block_compacted");
  handle_outcome(outcome);
  co_return true;
}

Task<> ContentMaintenance::run_tail_move(InodeId inode) {
  LoggedRewrite rewrite(leader_, inode);
  const Status status = co_await move_tail(inode, rewrite);
  co_await rewrite.erase_row();
  if (!status) co_await sleep_for(kCompactionRetryDelay);
  moving_tails_.erase(inode);
}

Task<Status> ContentMaintenance::move_tail(InodeId inode, LoggedRewrite& rewrite) {
  storage::Leadership& leadership = leader_.get_leadership();
  WriteEpoch epoch;
  const auto read_tail = [&](storage::View& view) -> Result<FileTail> {
    ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, inode));
    epoch = load_write_epochs(view).current;
    return row.tail;
  };
  CO_ASSIGN_OR_RETURN(const FileTail tail, co_await leadership.evaluate_step(read_tail));
  if (tail.data.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const chunk::ChunkReference chunk,
                      co_await chunk_client_.write_chunk(inode, epoch, tail.data));

  EditOutcome outcome;
  const auto commit_move = [&](storage::View& view) -> Status {
    outcome = {};
    ASSIGN_OR_RETURN(InodeRow row, load_inode(view, inode));
    ContentEditor editor(view, inode, row, leader_.get_options().files, outcome);
    if (!is_chunk_committable(load_write_epochs(view), chunk.id) ||
        clip_tail(row.tail, get_tail_range(tail)).data != tail.data ||
        !editor.can_write_extent(get_tail_range(tail))) {
      return {};
    }
    RETURN_IF_ERROR(editor.write_extents({Extent{tail.offset, chunk.size, 0, chunk}}));
    view.put_row(make_inode_key(inode), row);
    rewrite.log_tail_move(view, tail, chunk);
    record_coverage("file.tail_moved");
    return {};
  };
  Status status = co_await leadership.execute_step(commit_move);
  if (status || outcome.is_blocked) handle_outcome(outcome);
  co_return status;
}

}  // namespace reelfs::metadata::file
