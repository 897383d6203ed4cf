#pragma once

#include <set>
#include <vector>

#include "chunk/store/batch_writer.h"

namespace reelfs::chunk {

struct UndeletedChunks {
  std::vector<ChunkReference> stored_chunks;
  // Deleted, but a crash would bring them back.
  std::vector<ChunkReference> unflushed_chunks;
};

// Finds sparse segments and removes empty ones. Calls block, and come from one thread at a time.
class SegmentReclaimer {
 public:
  SegmentReclaimer(SegmentFiles& files, ChunkIndex& index, DiskSpace& space, BatchWriter& writer,
                   ScrubLog& scrub_log, const StoreOptions& options)
      : files_(files),
        index_(index),
        space_(space),
        writer_(writer),
        scrub_log_(scrub_log),
        options_(options) {}

  // These implement the methods of ChunkStore that have the same names.
  Result<std::vector<ChunkReference>> delete_chunks(std::span<const ChunkReference> chunks);
  Result<UndeletedChunks> find_undeleted_chunks(std::span<const ChunkReference> chunks);
  Result<std::vector<ChunkReference>> list_segment_chunks(SegmentId segment);
  Status punch_unused_ranges(SegmentId segment);

  // The steps of ChunkStore::reclaim_segments. The first returns empty segments that no recovery
  // will read. If space is short, it removes them instead.
  Result<std::vector<SegmentId>> prepare_empty_segments();
  // Frees the space of one durably deleted fragment, without the copying of a compaction. Returns
  // false if there is none.
  bool punch_next_hole();
  // Truncates the file by removal_step_bytes. Returns false if it is no larger than that.
  Result<bool> shrink_segment(SegmentId segment);
  Status remove_segments(const std::vector<SegmentId>& segments);
  [[nodiscard]] std::vector<SegmentId> list_sparse_segments() const;

 private:
  // Returns the segments that must stay, because they may have chunks that the index lacks.
  Result<std::set<SegmentId>> retry_unread_ranges();
  [[nodiscard]] bool is_low_on_space() const;
  [[nodiscard]] bool is_sparse(const SegmentSummary& summary) const;
  Result<std::vector<ChunkReference>> list_chunks_from_headers(SegmentId segment);
  // `is_live` tells whether the index has the chunk at that location.
  using EntryVisitor =
      std::function<void(const LocatedChunk&, bool is_live, uint64_t batch_offset)>;
  Status visit_header_entries(SegmentId segment, const EntryVisitor& visit_chunk);

  SegmentFiles& files_;
  ChunkIndex& index_;
  DiskSpace& space_;
  BatchWriter& writer_;
  ScrubLog& scrub_log_;
  const StoreOptions options_;
  uint64_t pass_count_ = 0;
  std::set<ChunkReference> unflushed_deletions_;
  // The deleted fragments before and after the flush. What a crash drops is left to compaction.
  std::vector<ChunkLocation> unflushed_holes_;
  std::vector<ChunkLocation> pending_holes_;
};

}  // namespace reelfs::chunk
