#pragma once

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
  // A suspect segment may have a chunk that is not intact.
  void set_segment_suspect(SegmentId segment, bool is_suspect);
  [[nodiscard]] bool is_segment_suspect(SegmentId segment) const;
  // Makes the changes durable. Blocks, and is called by one thread at a time.
  Status store_changes();

 private:
  Disk& disk_;
  mutable std::mutex mutex_;
  ScrubProgress progress_;
  std::set<SegmentId> suspect_segments_;
};

}  // namespace reelfs::chunk
