#pragma once

#include <map>
#include <mutex>

#include "chunk/store/chunk_index.h"
#include "chunk/store/scrub_log.h"
#include "chunk/store/segment_files.h"

namespace reelfs::chunk {

// Finds segment files that another program has removed, truncated or replaced by older copies. The
// index keeps their chunks, which are repaired as damaged ones. Thread-safe.
class SegmentChecker {
 public:
  SegmentChecker(SegmentFiles& files, ChunkIndex& index, ScrubLog& scrub_log)
      : files_(files), index_(index), scrub_log_(scrub_log) {}

  // Returns false if the file lacks indexed bytes, and then makes the segment unverified. Blocks.
  bool check_segment(SegmentId segment);

 private:
  SegmentFiles& files_;
  ChunkIndex& index_;
  ScrubLog& scrub_log_;
  std::mutex mutex_;
  // A truncated file stays short after its repair, so each size is reported once.
  std::map<SegmentId, uint64_t> reported_sizes_;
};

}  // namespace reelfs::chunk
