#include "chunk/maintenance/garbage_collector.h"

#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

constexpr size_t kMaximumCandidateCount = 1U << 20;

}  // namespace

void GarbageCollector::add_candidates(ChunkList chunks, Duration delay) {
  chunks.resize(std::min(chunks.size(), kMaximumCandidateCount - candidate_count_));
  if (chunks.empty()) return;
  candidate_count_ += chunks.size();
  candidates_by_due_time_.emplace(get_loop().get_time() + delay, std::move(chunks));
}

ChunkList GarbageCollector::take_due_candidates() {
  ChunkList chunks;
  const auto end = candidates_by_due_time_.upper_bound(get_loop().get_time());
  for (auto position = candidates_by_due_time_.begin(); position != end; ++position) {
    chunks.insert(chunks.end(), position->second.begin(), position->second.end());
  }
  candidates_by_due_time_.erase(candidates_by_due_time_.begin(), end);
  candidate_count_ -= chunks.size();
  // In inode order, a page concerns few shards.
  std::ranges::sort(chunks);
  chunks.erase(std::ranges::unique(chunks).begin(), chunks.end());
  return chunks;
}

Task<> GarbageCollector::check_candidates_forever() {
  const MaintenanceOptions& options = context_.options;
  while (true) {
    co_await sleep_for(options.poll_period);
    add_candidates(context_.store.take_new_chunks(), options.abandoned_write_delay);
    const ChunkList due_chunks = take_due_candidates();
    for (std::span remaining(due_chunks); !remaining.empty();) {
      const auto page = remaining.first(std::min(remaining.size(), options.page_chunk_count));
      co_await collect_chunks(page, /*fences_writers=*/true, options.garbage_retry_delay);
      remaining = remaining.subspan(page.size());
    }
  }
}

Task<> GarbageCollector::add_newest_chunks() {
  const MaintenanceOptions& options = context_.options;
  for (const SegmentId segment :
       context_.store.list_newest_segments(options.restart_check_chunk_count)) {
    Result<ChunkList> chunks = co_await context_.store.list_segment_chunks(segment);
    if (chunks) add_candidates(std::move(*chunks), options.abandoned_write_delay);
  }
}

Task<> GarbageCollector::sweep_forever() {
  co_await sleep_for(context_.options.abandoned_write_delay);
  while (true) {
    co_await context_.visit_local_chunks(std::bind_front(&GarbageCollector::sweep_page, this));
    co_await sleep_for(context_.options.sweep_period);
  }
}

Task<Status> GarbageCollector::sweep_page(ChunkList chunks) {
  co_await sweep_throttle_.consume_units(chunks.size());
  // The page may include writes in progress, which get the usual time to commit.
  co_await collect_chunks(chunks, /*fences_writers=*/false, context_.options.abandoned_write_delay);
  co_return Status();
}

Task<> GarbageCollector::collect_chunks(std::span<const ChunkReference> chunks, bool fences_writers,
                                        Duration retry_delay) {
  const auto verdicts = co_await context_.query_verdicts(chunks, fences_writers);
  ChunkList garbage;
  ChunkList undecided_chunks;
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (verdicts[index] == ChunkVerdict::kUnreferenced) {
      garbage.push_back(chunks[index]);
    } else if (verdicts[index] != ChunkVerdict::kReferenced) {
      undecided_chunks.push_back(chunks[index]);
    }
  }
  add_candidates(std::move(undecided_chunks), retry_delay);
  if (garbage.empty()) co_return;
  record_coverage("chunk.garbage_deleted");
  if (!co_await context_.store.delete_chunks(garbage)) {
    add_candidates(std::move(garbage), retry_delay);
    co_return;
  }
  context_.counters.collected_chunk_count += garbage.size();
  for (const ChunkReference& chunk : garbage) context_.counters.collected_bytes += chunk.size;
}

}  // namespace reelfs::chunk
