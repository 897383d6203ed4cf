#pragma once

#include <map>

#include "chunk/maintenance/context.h"
#include "chunk/maintenance/throttle.h"

namespace reelfs::chunk {

// Deletes the local chunks that their shards declare unreferenced for ever. Hinted chunks are
// checked at once and new chunks after a delay. Both lists are only in memory: the shards
// repeat lost hints, and a start takes the newest chunks for new. A slow sweep over the index finds
// what remains.
class GarbageCollector {
 public:
  explicit GarbageCollector(const MaintenanceContext& context)
      : context_(context), sweep_throttle_(context.options.sweep_chunks_per_second) {}

  void add_candidates(ChunkList chunks, Duration delay);
  Task<> check_candidates_forever();
  Task<> add_newest_chunks();
  Task<> sweep_forever();

 private:
  ChunkList take_due_candidates();
  Task<Status> sweep_page(ChunkList chunks);
  // Deletes the unreferenced chunks, and makes the undecided ones candidates.
  Task<> collect_chunks(std::span<const ChunkReference> chunks, bool fences_writers,
                        Duration retry_delay);

  const MaintenanceContext& context_;
  Throttle sweep_throttle_;
  std::multimap<TimePoint, ChunkList> candidates_by_due_time_;
  size_t candidate_count_ = 0;
};

}  // namespace reelfs::chunk
