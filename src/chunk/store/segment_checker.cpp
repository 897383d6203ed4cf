#include "chunk/store/segment_checker.h"

#include <spdlog/spdlog.h>

namespace reelfs::chunk {

bool SegmentChecker::check_segment(SegmentId segment) {
  const SegmentSummary summary = index_.get_segment(segment);
  const uint64_t size = files_.get_stored_size(segment).value_or(summary.size);
  if (size >= summary.size) return true;
  if (summary.chunk_count == 0) return false;
  {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = reported_sizes_.try_emplace(segment, size);
    if (!is_new && std::exchange(entry->second, size) == size) return false;
  }
  spdlog::warn("the file of chunk segment {} has {} of its {} bytes", segment, size, summary.size);
  files_.close_segment(segment);
  scrub_log_.record_unverified_segment(segment);
  return false;
}

}  // namespace reelfs::chunk
