#pragma once

#include <map>
#include <set>

#include "chunk/maintenance/context.h"
#include "chunk/maintenance/throttle.h"

namespace reelfs::chunk {

// Deletes the local chunks that their shards declare unreferenced for ever. Hinted chunks are
// checked at once and new chunks after a delay. Both lists are only in memory: the shards repeat
// lost hints, and the store remembers the segments whose chunks are not all checked. A restored
// disk is hinted by the other members of its groups. Nothing is checked periodically.
class GarbageCollector {
 public:
  explicit GarbageCollector(const MaintenanceContext& context)
      : context_(context),
        recheck_throttle_(context.options.recheck_chunks_per_second),
        unlisted_segments_(context.store.list_unchecked_segments()) {}

  void add_hints(const ChunkList& chunks) { add_candidates(chunks, kNoSegment, Duration::zero()); }
  Task<> track_segments_forever();
  Task<> check_candidates_forever();
  // Checks every chunk once in a store of release 0.2.0, and once after each forced
  // recovery. Both leave garbage that is in no deletion queue. Never returns.
  Task<> recheck_when_due();

 private:
  static constexpr SegmentId kNoSegment{};

  struct Candidate {
    ChunkReference chunk;
    // The segment that stays unchecked until `chunk` has a verdict, or kNoSegment.
    SegmentId segment;

    friend auto operator<=>(const Candidate&, const Candidate&) = default;
  };
  using CandidateList = std::vector<Candidate>;

  void add_candidates(const ChunkList& chunks, SegmentId segment, Duration delay);
  void schedule_candidates(CandidateList candidates, Duration delay);
  CandidateList take_due_candidates();
  Task<> list_segment(SegmentId segment);
  Task<> check_page(std::span<const Candidate> page);
  // Returns false if no segment remains.
  Task<Result<bool>> recheck_next_segment(RecheckProgress progress);
  // Deletes the unreferenced chunks. Returns, for each of `chunks`, whether it needs another check.
  Task<std::vector<bool>> collect_chunks(const ChunkList& chunks, bool fences_writers);

  const MaintenanceContext& context_;
  Throttle recheck_throttle_;
  std::multimap<TimePoint, CandidateList> candidates_by_due_time_;
  // Both include the candidates that are being checked.
  size_t candidate_count_ = 0;
  std::map<SegmentId, size_t> candidate_counts_by_segment_;
  // Unchecked segments with chunks that are no candidates: they were written before the start, or
  // while the list was full.
  std::set<SegmentId> unlisted_segments_;
};

}  // namespace reelfs::chunk
