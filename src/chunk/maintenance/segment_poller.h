#pragma once

#include "chunk/maintenance/context.h"
#include "runtime/wait_list.h"

namespace reelfs::chunk {

// Runs ChunkStore::check_segment_files periodically, and before the disk reports complete groups.
class SegmentPoller {
 public:
  explicit SegmentPoller(const MaintenanceContext& context) : context_(context) {}

  Task<> check_segments_forever();
  // Waits for a new check, but not for long, and not for a faulty disk. A check that was slow is
  // reused for a multiple of its duration.
  Task<> wait_for_check();

 private:
  const MaintenanceContext& context_;
  // Set while a check is requested and has not started.
  std::optional<Future<bool>> requested_check_;
  WaitList request_arrival_;
  TimePoint reuse_end_time_ = TimePoint::min();
};

}  // namespace reelfs::chunk
