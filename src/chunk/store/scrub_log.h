#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "chunk/scrub_status.h"
#include "chunk/store/segment_format.h"

namespace reelfs::chunk {

struct ScrubProgress {
  // The segments that the current pass has yet to read. Unset between two passes.
  std::optional<SegmentRange> remaining_segments;
  // Of the current or the last pass.
  std::optional<WallTime> start_time;
  // Both of the last complete pass.
  std::optional<WallTime> completed_start_time;
  WallTime completion_time;
};

// The progress and the findings of one disk's scrubber. They are in a file on that disk, so an
// older copy of the disk has its own age, and storing them flushes no key-value store. Thread-safe.
class ScrubLog {
 public:
  // Blocks. A missing or damaged file means that nothing has been scrubbed.
  explicit ScrubLog(Disk& disk);

  [[nodiscard]] ScrubProgress get_progress() const;
  void set_progress(const ScrubProgress& progress);
  [[nodiscard]] ScrubStatus get_status(WallTime now) const;
  // Makes `segment` suspect: it may have a chunk that is not intact. Blocks to store that.
  void record_damage(SegmentId segment);
  // The same, if the affected chunks are unknown. After a restart, that holds for every suspect
  // segment.
  void record_unverified_segment(SegmentId segment);
  // The same, but only in memory.
  void mark_segment_unverified(SegmentId segment);
  std::optional<SegmentId> take_unverified_segment();
  [[nodiscard]] bool has_unverified_segment() const;
  // Called when the list of damaged chunks has overflowed.
  void mark_suspect_segments_unverified();
  // The number of findings since `segment` became suspect.
  [[nodiscard]] uint64_t get_finding_count(SegmentId segment) const;
  // Ends the suspicion, unless get_finding_count no longer returns `finding_count`.
  void record_intact_segment(SegmentId segment, uint64_t finding_count);
  // Also true for an unverified segment.
  [[nodiscard]] bool is_segment_suspect(SegmentId segment) const;
  // Makes the changes durable. Blocks.
  Status store_changes();
  [[nodiscard]] bool has_last_store_failed() const { return has_last_store_failed_; }

 private:
  Disk& disk_;
  // Serializes store_changes, and is held while it blocks.
  std::mutex store_mutex_;
  std::atomic<bool> has_last_store_failed_ = false;
  mutable std::mutex mutex_;
  ScrubProgress progress_;
  // Has the suspect segments.
  std::map<SegmentId, uint64_t> finding_counts_;
  std::set<SegmentId> unverified_segments_;
};

}  // namespace reelfs::chunk
