#include "chunk/maintenance/garbage_collector.h"

#include "runtime/test_hooks.h"

namespace reelfs::chunk {

void GarbageCollector::add_candidates(const ChunkList& chunks, SegmentId segment, Duration delay) {
  if (chunks.empty()) return;
  if (candidate_count_ >= context_.options.candidate_limit) {
    if (segment != kNoSegment) unlisted_segments_.insert(segment);
    return;
  }
  CandidateList candidates;
  candidates.reserve(chunks.size());
  for (const ChunkReference& chunk : chunks) candidates.push_back({chunk, segment});
  candidate_count_ += chunks.size();
  candidate_counts_by_segment_[segment] += chunks.size();
  schedule_candidates(std::move(candidates), delay);
}

void GarbageCollector::schedule_candidates(CandidateList candidates, Duration delay) {
  if (candidates.empty()) return;
  candidates_by_due_time_.emplace(get_loop().get_time() + delay, std::move(candidates));
}

GarbageCollector::CandidateList GarbageCollector::take_due_candidates() {
  CandidateList candidates;
  const auto end = candidates_by_due_time_.upper_bound(get_loop().get_time());
  for (auto position = candidates_by_due_time_.begin(); position != end; ++position) {
    candidates.insert(candidates.end(), position->second.begin(), position->second.end());
  }
  candidates_by_due_time_.erase(candidates_by_due_time_.begin(), end);
  // In inode order, a page concerns few shards.
  std::ranges::sort(candidates);
  return candidates;
}

Task<> GarbageCollector::track_segments_forever() {
  while (true) {
    // In this order, because a segment's last chunks are reported as new before it is sealed.
    const std::set<SegmentId> unchecked_segments = context_.store.list_unchecked_segments();
    for (const auto& [segment, chunks] : context_.store.take_new_chunks()) {
      add_candidates(chunks, segment, context_.options.abandoned_write_delay);
    }
    std::vector<SegmentId> checked_segments;
    for (const SegmentId segment : unchecked_segments) {
      if (unlisted_segments_.contains(segment)) {
        co_await list_segment(segment);
      } else if (!candidate_counts_by_segment_.contains(segment)) {
        checked_segments.push_back(segment);
      }
    }
    if (!checked_segments.empty()) {
      static_cast<void>(co_await context_.store.mark_segments_checked(std::move(checked_segments)));
    }
    co_await sleep_for(context_.options.poll_period);
  }
}

// The chunks are due at once, so that a node which restarts often still checks them. The shard's
// grace period protects a write that is still in progress.
Task<> GarbageCollector::list_segment(SegmentId segment) {
  // After the loss of an index every segment is unchecked, and hints still need room in the list.
  if (candidate_count_ > context_.options.candidate_limit / 2) co_return;
  const Result<ChunkList> chunks = co_await context_.store.list_segment_chunks(segment);
  if (!chunks) co_return;
  record_coverage("chunk.unchecked_segment_listed");
  unlisted_segments_.erase(segment);
  if (is_bug_planted("chunk.restart_forgets_new_chunks")) co_return;
  add_candidates(*chunks, segment, Duration::zero());
}

Task<> GarbageCollector::check_candidates_forever() {
  const MaintenanceOptions& options = context_.options;
  while (true) {
    co_await sleep_for(options.poll_period);
    const CandidateList candidates = take_due_candidates();
    for (std::span remaining(candidates); !remaining.empty();) {
      const auto page = remaining.first(std::min(remaining.size(), options.page_chunk_count));
      co_await check_page(page);
      remaining = remaining.subspan(page.size());
    }
  }
}

Task<> GarbageCollector::check_page(std::span<const Candidate> page) {
  ChunkList chunks;
  chunks.reserve(page.size());
  for (const Candidate& candidate : page) chunks.push_back(candidate.chunk);
  const std::vector<bool> needs_check = co_await collect_chunks(chunks, /*fences_writers=*/true);
  CandidateList retried_candidates;
  for (size_t index = 0; index < page.size(); ++index) {
    const Candidate& candidate = page[index];
    const bool is_duplicate = index > 0 && page[index - 1] == candidate;
    if (needs_check[index] && !is_duplicate) {
      retried_candidates.push_back(candidate);
      continue;
    }
    --candidate_count_;
    if (--candidate_counts_by_segment_[candidate.segment] == 0) {
      candidate_counts_by_segment_.erase(candidate.segment);
    }
  }
  schedule_candidates(std::move(retried_candidates), context_.options.garbage_retry_delay);
}

Task<> GarbageCollector::recheck_when_due() {
  bool is_forced = should_force_path("chunk.recheck_at_start");
  while (true) {
    const ClusterMap& map = context_.peers.get_map();
    std::optional<RecheckProgress> progress = context_.store.get_recheck_progress();
    if (!progress || progress->recovery_nonce != map.recovery_nonce ||
        std::exchange(is_forced, false)) {
      progress = {map.recovery_nonce, context_.store.get_segment_range()};
      static_cast<void>(co_await context_.store.store_recheck_progress(*progress, 0));
    } else if (progress && (co_await recheck_next_segment(*progress)).value_or(false)) {
      continue;
    }
    co_await sleep_for(context_.options.poll_period);
  }
}

Task<Result<bool>> GarbageCollector::recheck_next_segment(RecheckProgress progress) {
  ChunkStore& store = context_.store;
  const std::optional<SegmentId> segment = store.find_first_segment(progress.remaining_segments);
  if (!segment) co_return false;
  record_coverage("chunk.segment_rechecked");
  CO_ASSIGN_OR_RETURN(ChunkList chunks, co_await store.list_segment_chunks(*segment));
  std::ranges::sort(chunks);
  for (std::span remaining(chunks); !remaining.empty();) {
    const auto page =
        remaining.first(std::min(remaining.size(), context_.options.page_chunk_count));
    co_await recheck_throttle_.consume_units(page.size());
    // Undecided chunks may be writes in progress, which get the usual time to commit.
    for (bool fences_writers = false;; fences_writers = true) {
      const std::vector<bool> needs_check =
          co_await collect_chunks(ChunkList(page.begin(), page.end()), fences_writers);
      if (std::ranges::count(needs_check, true) == 0) break;
      co_await sleep_for(fences_writers ? context_.options.garbage_retry_delay
                                        : context_.options.abandoned_write_delay);
    }
    remaining = remaining.subspan(page.size());
  }
  progress.remaining_segments.begin = segment->get_next();
  CO_RETURN_IF_ERROR(co_await store.store_recheck_progress(progress, chunks.size()));
  co_return true;
}

Task<std::vector<bool>> GarbageCollector::collect_chunks(const ChunkList& chunks,
                                                         bool fences_writers) {
  const auto verdicts = co_await context_.query_verdicts(chunks, fences_writers);
  ChunkList garbage;
  std::vector<bool> needs_check(chunks.size());
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (verdicts[index] == ChunkVerdict::kUnreferenced ||
        (!verdicts[index] && !fences_writers &&
         is_bug_planted("chunk.recheck_deletes_without_verdict"))) {
      garbage.push_back(chunks[index]);
    } else {
      needs_check[index] = verdicts[index] != ChunkVerdict::kReferenced;
    }
  }
  if (garbage.empty()) co_return needs_check;
  record_coverage("chunk.garbage_deleted");
  const Result<ChunkList> deleted_chunks =
      co_await context_.store.delete_chunks(std::move(garbage));
  if (!deleted_chunks) co_return std::vector<bool>(chunks.size(), true);
  context_.counters.collected_chunk_count += deleted_chunks->size();
  for (const ChunkReference& chunk : *deleted_chunks)
    context_.counters.collected_bytes += chunk.size;
  co_return needs_check;
}

}  // namespace reelfs::chunk
