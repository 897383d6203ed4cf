#include "chunk/client/chunk_rewriter.h"

#include "chunk/validation.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

constexpr Duration kMaximumRewritePause = 1s;

Status check_slices(const std::vector<ChunkSlice>& slices) {
  RETURN_IF_ERROR(check_list_length(slices.size()));
  size_t size = 0;
  for (const ChunkSlice& slice : slices) {
    RETURN_IF_ERROR(check_chunk_range(slice.chunk, slice.offset, slice.length));
    size += slice.length;
  }
  return check_chunk_size(size, kMaximumStripeSize);
}

}  // namespace

Task<Result<std::vector<ChunkReference>>> ChunkRewriter::rewrite_chunks(
    RewriteChunksRequest request) {
  CO_RETURN_IF_ERROR(check_slices(request.slices));
  const TimePoint arrival_time = get_loop().get_time();
  const Semaphore::Permit permit = co_await mutex_.acquire();
  if (const TimePoint now = get_loop().get_time(); now < next_start_time_) {
    co_await sleep_for(next_start_time_ - now);
  }
  const TimePoint start_time = get_loop().get_time();
  if (start_time - arrival_time > kRewriteTimeout / 2) {
    co_return make_error(ErrorCode::kUnavailable, "the rewrite was queued for over {} s",
                         kRewriteTimeout / 2s);
  }
  const std::optional<ChunkWriter::Redundancy> redundancy = writer_.select_redundancy(request);
  if (!redundancy) {
    co_return make_error(ErrorCode::kUnavailable,
                         "every chunk group of storage class {} has a member that is not writable",
                         static_cast<int>(request.storage_class));
  }
  Result<std::vector<ChunkReference>> chunks = co_await copy_slices(request, *redundancy);
  const TimePoint end_time = get_loop().get_time();
  next_start_time_ = end_time + std::min(end_time - start_time, kMaximumRewritePause);
  reach_crash_point("chunk.rewritten_before_reply");
  co_return chunks;
}

Task<Result<std::vector<ChunkReference>>> ChunkRewriter::copy_slices(
    const RewriteChunksRequest& request, ChunkWriter::Redundancy redundancy) {
  std::vector<Task<Result<Bytes>>> reads;
  for (const ChunkSlice& slice : request.slices) {
    for (const ChunkSlice& part : list_stored_slices(slice)) {
      reads.push_back(reader_.read_range(part.chunk, part.offset, part.length));
    }
  }
  CO_ASSIGN_OR_RETURN(Bytes data, co_await concatenate_reads(std::move(reads)));
  record_coverage("chunk.rewrite_started");
  rewritten_bytes_ += data.size();
  if (should_force_path("chunk.delay_rewrite")) co_await sleep_for(kMaximumRewritePause);
  co_return co_await writer_.write_to_class(request, redundancy, std::move(data));
}

}  // namespace reelfs::chunk
