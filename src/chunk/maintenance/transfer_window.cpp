#include "chunk/maintenance/transfer_window.h"

#include "runtime/task_scope.h"

namespace reelfs::chunk {
namespace {

// The reconstruction of a fragment holds eight others in memory.
constexpr size_t kMaximumWindowSize = 8;
// Well below the delay after which a repair read is hedged.
constexpr Duration kTargetTransferTime = 400ms;

}  // namespace

Task<Status> TransferWindow::process_chunks(
    std::span<const ChunkReference> chunks,
    std::function<Task<Status>(ChunkReference)> process_chunk) {
  if (disk_ == kMetadataDisk)
    co_return co_await throttle_.process_chunks(chunks, std::move(process_chunk));
  Transfers transfers;
  TaskScope tasks;
  for (const ChunkReference& chunk : chunks) {
    while (transfers.outstanding_count >= window_size_) co_await transfers.progress.wait();
    if (!transfers.status) break;
    co_await throttle_.consume_units(chunk.size);
    ++transfers.outstanding_count;
    tasks.spawn_task(run_transfer(process_chunk(chunk), transfers));
  }
  while (transfers.outstanding_count > 0) co_await transfers.progress.wait();
  co_return transfers.status;
}

Task<> TransferWindow::run_transfer(Task<Status> transfer, Transfers& transfers) {
  const TimePoint start_time = get_loop().get_time();
  Status status = co_await transfer;
  const bool is_late = get_loop().get_time() - start_time > kTargetTransferTime;
  window_size_ =
      std::clamp<size_t>(is_late ? window_size_ - 1 : window_size_ + 1, 1, kMaximumWindowSize);
  if (transfers.status) transfers.status = std::move(status);
  --transfers.outstanding_count;
  transfers.progress.notify_all();
}

}  // namespace reelfs::chunk
