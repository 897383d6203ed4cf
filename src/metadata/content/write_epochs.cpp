#include "metadata/content/write_epochs.h"

#include <span>

#include "chunk/epoch_source.h"
#include "metadata/content/content_rows.h"
#include "metadata/leader_context.h"
#include "metadata/maintenance/rewrite_rows.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

using chunk::ChunkVerdict;

// A step restarts after each row that is not cached, so steps that read many rows are kept short.
constexpr size_t kChunksPerStep = 8;

bool has_chunk_use(storage::View& view, const chunk::ChunkId& chunk,
                   Table table = Table::kChunkUse) {
  return view.get_value(make_chunk_use_key(chunk, 0, table)) ||
         view.get_value(make_chunk_use_key(chunk, 1, table));
}

// True if ChunkRecovery may still bind an extent to `chunk`.
bool may_be_rebound(storage::View& view, const chunk::ChunkId& chunk) {
  const auto recovery = view.get_row<ChunkRecoveryRow>(Key(Table::kChunkRecovery));
  if (!recovery || chunk.epoch >= recovery->survivors.back().next_write_epoch) return false;
  if (recovery->next_block && chunk.inode >= recovery->next_block->inode) return true;
  const Key prefix(Table::kIncompleteBlock, chunk.inode.value);
  return !view.scan_rows(prefix, prefix.get_prefix_end(), 1).empty();
}

ChunkVerdict classify_chunk(storage::View& view, const chunk::ChunkId& chunk) {
  // Such a chunk is of a forced recovery that has declared this leader lost.
  const WriteEpochs epochs = load_write_epochs(view);
  if (chunk.epoch > epochs.current && !has_chunk_use(view, chunk)) return ChunkVerdict::kUndecided;
  // Inode numbers are never reused, so no commit to a reclaimed inode can succeed.
  if (!view.get_value(make_inode_key(chunk.inode))) return ChunkVerdict::kUnreferenced;
  if (has_chunk_use(view, chunk) || has_chunk_use(view, chunk, Table::kReplacedChunk))
    return ChunkVerdict::kReferenced;
  return chunk.epoch < epochs.minimum && !may_be_rebound(view, chunk) ? ChunkVerdict::kUnreferenced
                                                                      : ChunkVerdict::kUndecided;
}

bool is_chunk_in_snapshot(storage::View& view, const snapshot::History& history,
                          const chunk::ChunkId& chunk) {
  // The rows of a reclaimed inode enter the history only when its pending erasure reaches them.
  return (history.has_retained_value(view, make_chunk_use_key(chunk, 0)) ||
          history.has_retained_value(view, make_chunk_use_key(chunk, 1)) ||
          (history.has_retained_value(view, make_inode_key(chunk.inode)) &&
           has_chunk_use(view, chunk))) &&
         !is_bug_planted("snapshot.collect_retained_chunk");
}

}  // namespace

WriteEpochs load_write_epochs(storage::View& view) {
  return view.get_row<WriteEpochs>(Key(Table::kWriteEpochs)).value_or(WriteEpochs());
}

bool is_chunk_committable(const WriteEpochs& epochs, const chunk::ChunkId& chunk) {
  return chunk.epoch >= epochs.minimum || is_bug_planted("file.accept_stale_epoch");
}

Task<Status> ChunkClassifier::advance_epochs(bool is_needed) {
  co_return co_await leader_.get_leadership().evaluate_step([&](storage::View& view) -> Status {
    WriteEpochs epochs = load_write_epochs(view);
    const TimePoint now = get_loop().get_time();
    if (epochs.minimum == epochs.current) {
      if (!is_needed) return {};
      epochs.current = epochs.current.get_next();
      supersession_time_ = now;
    } else if (now - supersession_time_ >= leader_.get_options().files.epoch_grace_period ||
               should_force_path("file.raise_minimum_epoch_early")) {
      record_coverage("file.minimum_epoch_raised");
      epochs.minimum = epochs.current;
    } else {
      return {};
    }
    view.put_row(Key(Table::kWriteEpochs), epochs);
    return {};
  });
}

Task<Result<chunk::UploadFence>> ChunkClassifier::fence_uploads(
    chunk::FenceUploadsRequest request) {
  CO_RETURN_IF_ERROR(co_await advance_epochs(/*is_needed=*/false));
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<chunk::UploadFence> {
        WriteEpochs epochs = load_write_epochs(view);
        if (request.epoch)
          return chunk::UploadFence{*request.epoch, epochs.minimum >= *request.epoch};
        epochs.current.value += chunk::kMaximumEpochLead + 1;
        supersession_time_ = get_loop().get_time();
        // The grace period only spares active writers a second upload.
        if (supersession_time_ - writer_time_ >= leader_.get_options().files.epoch_grace_period)
          epochs.minimum = epochs.current;
        view.put_row(Key(Table::kWriteEpochs), epochs);
        return chunk::UploadFence{epochs.current, epochs.minimum == epochs.current};
      });
}

Task<Result<std::vector<ChunkVerdict>>> ChunkClassifier::classify_chunks(
    chunk::FindUnreferencedChunksRequest request) {
  for (const chunk::ChunkId& chunk : request.chunks) {
    if (get_home_shard(chunk.inode) == leader_.get_shard_id()) continue;
    co_return make_error(ErrorCode::kInvalidArgument, "inode {} is not on shard {}", chunk.inode,
                         leader_.get_shard_id());
  }
  if (request.fences_writers) CO_RETURN_IF_ERROR(co_await advance_epochs(/*is_needed=*/false));

  storage::Leadership& leadership = leader_.get_leadership();
  std::vector<ChunkVerdict> verdicts(request.chunks.size());
  LogIndex newest_read_index;
  for (size_t begin = 0; begin < verdicts.size(); begin += kChunksPerStep) {
    const size_t end = std::min(begin + kChunksPerStep, verdicts.size());
    const auto classify_batch = [&](storage::View& view) -> Status {
      for (size_t index = begin; index < end; ++index) {
        verdicts[index] = classify_chunk(view, request.chunks[index]);
        if (verdicts[index] != ChunkVerdict::kReferenced &&
            is_chunk_in_snapshot(view, leader_.get_history(), request.chunks[index]))
          verdicts[index] = ChunkVerdict::kReferenced;
      }
      return {};
    };
    storage::StepReceipt receipt;
    CO_RETURN_IF_ERROR(co_await leadership.evaluate_step(classify_batch, &receipt));
    newest_read_index = std::max(newest_read_index, receipt.index);
  }
  if (request.fences_writers && std::ranges::count(verdicts, ChunkVerdict::kUndecided) > 0) {
    CO_RETURN_IF_ERROR(co_await advance_epochs(/*is_needed=*/true));
  }
  // Waits for the entries that the verdicts depend on, a raised minimum among them.
  CO_RETURN_IF_ERROR(co_await leadership.confirm_step({.index = newest_read_index}));
  co_return verdicts;
}

}  // namespace reelfs::metadata::file
