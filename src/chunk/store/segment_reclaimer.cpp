#include "chunk/store/segment_reclaimer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "chunk/store/recovery.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

// When less than an eighth of the disk is available, copying more to gain less is worthwhile.
constexpr uint64_t kLowSpaceDivisor = 8;

}  // namespace

bool SegmentReclaimer::is_low_on_space() const {
  return space_.get_available_bytes() < space_.get_total_bytes() / kLowSpaceDivisor;
}

bool SegmentReclaimer::is_sparse(const SegmentSummary& summary) const {
  const uint32_t live_percent =
      is_low_on_space() ? kLowSpaceLivePercent : options_.compaction_live_percent;
  return summary.live_bytes * 100 <= summary.size * live_percent;
}

Result<std::vector<ChunkReference>> SegmentReclaimer::delete_chunks(
    std::span<const ChunkReference> chunks) {
  std::vector<ChunkLocation> holes;
  for (const ChunkReference& chunk : chunks) {
    if (!is_fragment(chunk)) continue;
    ASSIGN_OR_RETURN(const std::optional<ChunkLocation> location, index_.find_location(chunk));
    if (location) holes.push_back({location->segment, location->offset, location->size});
  }
  ASSIGN_OR_RETURN(std::vector<ChunkReference> deleted_chunks, index_.erase_chunks(chunks));
  std::ranges::move(holes, std::back_inserter(unflushed_holes_));
  unflushed_deletions_.insert(deleted_chunks.begin(), deleted_chunks.end());
  return deleted_chunks;
}

Result<UndeletedChunks> SegmentReclaimer::find_undeleted_chunks(
    std::span<const ChunkReference> chunks) {
  UndeletedChunks result;
  for (const ChunkReference& chunk : chunks) {
    if (unflushed_deletions_.contains(chunk)) {
      result.unflushed_chunks.push_back(chunk);
      continue;
    }
    ASSIGN_OR_RETURN(const std::optional<ChunkLocation> location, index_.find_location(chunk));
    if (location) result.stored_chunks.push_back(chunk);
  }
  return result;
}

Result<std::set<SegmentId>> SegmentReclaimer::retry_unread_ranges() {
  // Each failed read makes the disk count as failing for a while, so the interval doubles.
  const bool is_retry_due = std::has_single_bit(++pass_count_);
  ASSIGN_OR_RETURN(const std::vector<UnreadRange> ranges, index_.list_unread_ranges());
  std::set<SegmentId> segments;
  for (const UnreadRange& range : ranges) {
    if (is_retry_due) {
      const Status status = replay_unread_range(range, files_, index_, scrub_log_);
      if (status) continue;
      spdlog::warn("chunk segment {} is kept until it is readable: {}", range.segment,
                   describe_error(status.error()));
    }
    segments.insert(range.segment);
  }
  return segments;
}

Result<std::vector<SegmentId>> SegmentReclaimer::prepare_empty_segments() {
  ASSIGN_OR_RETURN(const std::set<SegmentId> unread_segments, retry_unread_ranges());
  writer_.seal_idle_segments([this](const SegmentSummary& summary) { return is_sparse(summary); });
  std::vector<SegmentId> empty_segments;
  const auto is_empty = [&](SegmentId segment, const SegmentSummary& summary) {
    return summary.is_sealed && summary.chunk_count == 0 && !unread_segments.contains(segment);
  };
  for (const auto& [segment, summary] : index_.find_segments(is_empty))
    empty_segments.push_back(segment);
  if (empty_segments.empty() && unflushed_deletions_.empty() &&
      index_.get_unflushed_chunk_count() < options_.checkpoint_chunk_count) {
    return {};
  }

  // The flush keeps recovery from finding locations in removed files. On a full disk they are
  // removed regardless: recovery then forgets those locations and replays the relocated copies.
  const Status status = index_.flush_to_disk();
  if (!status && !has_error(status, ErrorCode::kNoSpace)) return make_error(status.error());
  if (status) {
    unflushed_deletions_.clear();
    std::ranges::move(std::exchange(unflushed_holes_, {}), std::back_inserter(pending_holes_));
  }
  if (status && !is_low_on_space()) return empty_segments;
  RETURN_IF_ERROR(remove_segments(empty_segments));
  return {};
}

bool SegmentReclaimer::punch_next_hole() {
  while (!pending_holes_.empty()) {
    const ChunkLocation hole = std::move(pending_holes_.back());
    pending_holes_.pop_back();
    // An empty segment is removed instead.
    if (index_.get_segment(hole.segment).chunk_count == 0) continue;
    record_coverage("chunk.hole_punched");
    // After a failure, the space returns when the segment is compacted.
    if (const auto file = files_.open_segment(hole.segment)) {
      static_cast<void>((*file)->punch_hole(hole.offset, hole.size));
    }
    return true;
  }
  return false;
}

Result<bool> SegmentReclaimer::shrink_segment(SegmentId segment) {
  index_.assert_segment_empty(segment);
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, files_.open_segment(segment));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  const uint64_t step_bytes = options_.removal_step_bytes;
  if (size <= step_bytes) return false;
  RETURN_IF_ERROR(file->set_size((size - 1) / step_bytes * step_bytes));
  reach_crash_point("chunk.segment_truncated");
  return true;
}

Status SegmentReclaimer::remove_segments(const std::vector<SegmentId>& segments) {
  if (!segments.empty()) {
    record_coverage("chunk.segment_removed");
    for (const SegmentId segment : segments) index_.assert_segment_empty(segment);
    RETURN_IF_ERROR(files_.remove_segments(segments));
    RETURN_IF_ERROR(index_.erase_segments(segments));
  }
  RETURN_IF_ERROR(space_.refresh_usage());
  return {};
}

std::vector<SegmentId> SegmentReclaimer::list_sparse_segments() const {
  std::multimap<double, SegmentId> segments_by_live_fraction;
  const auto needs_compaction = [this](SegmentId /*segment*/, const SegmentSummary& summary) {
    return summary.is_sealed && summary.chunk_count > 0 && is_sparse(summary);
  };
  for (const auto& [segment, summary] : index_.find_segments(needs_compaction)) {
    segments_by_live_fraction.emplace(
        static_cast<double>(summary.live_bytes) / static_cast<double>(summary.size), segment);
  }
  std::vector<SegmentId> sparse_segments;
  sparse_segments.reserve(segments_by_live_fraction.size());
  for (const auto& entry : segments_by_live_fraction) sparse_segments.push_back(entry.second);
  return sparse_segments;
}

Result<std::vector<ChunkReference>> SegmentReclaimer::list_segment_chunks(SegmentId segment) {
  const uint64_t initial_count = index_.get_segment(segment).chunk_count;
  if (initial_count == 0) return {};
  // Writers add and replace chunks meanwhile.
  const auto is_complete = [&](const Result<std::vector<ChunkReference>>& chunks) {
    return chunks &&
           chunks->size() >= std::min(initial_count, index_.get_segment(segment).chunk_count);
  };
  Result<std::vector<ChunkReference>> chunks = index_.list_chunks_from_batch_rows(segment);
  if (is_complete(chunks)) return chunks;
  chunks = list_chunks_from_headers(segment);
  if (!is_complete(chunks)) {
    record_coverage("chunk.damaged_batch_header");
    chunks = index_.scan_for_chunks({segment});
  }
  if (chunks) static_cast<void>(index_.add_missing_batch_rows(segment, *chunks));
  return chunks;
}

Result<std::vector<ChunkReference>> SegmentReclaimer::list_chunks_from_headers(SegmentId segment) {
  std::vector<ChunkReference> chunks;
  RETURN_IF_ERROR(visit_header_entries(
      segment, [&](const LocatedChunk& entry, bool is_live, uint64_t /*batch_offset*/) {
        if (is_live) chunks.push_back(entry.chunk);
      }));
  return chunks;
}

Status SegmentReclaimer::punch_unused_ranges(SegmentId segment) {
  // The index lacks the chunks of an unread range, which may have become readable.
  ASSIGN_OR_RETURN(const std::vector<UnreadRange> unread_ranges, index_.list_unread_ranges());
  if (std::ranges::count(unread_ranges, segment, &UnreadRange::segment) > 0) return {};
  std::vector<ChunkLocation> holes;
  uint64_t unvisited_count = index_.get_segment(segment).chunk_count;
  std::optional<uint64_t> live_offset;
  const auto visit_chunk = [&](const LocatedChunk& entry, bool is_live, uint64_t batch_offset) {
    // Recovery recognizes a punched copy only if it has several blocks.
    if (!is_live && entry.location.size > kBlockSize) holes.push_back(entry.location);
    if (!is_live) return;
    --unvisited_count;
    if (!live_offset) live_offset = batch_offset;
  };
  RETURN_IF_ERROR(visit_header_entries(segment, visit_chunk));
  RETURN_IF_ERROR(index_.flush_to_disk());
  // The first batches are punched with their headers, so recovery does not find their chunks.
  if (unvisited_count == 0 && live_offset && *live_offset > 0) {
    RETURN_IF_ERROR(files_.remove_header_file(segment));
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file, files_.open_segment(segment));
    RETURN_IF_ERROR(file->punch_hole(0, *live_offset));
  }
  std::ranges::move(holes, std::back_inserter(pending_holes_));
  while (punch_next_hole()) {
  }
  RETURN_IF_ERROR(space_.refresh_usage());
  return {};
}

Status SegmentReclaimer::visit_header_entries(SegmentId segment, const EntryVisitor& visit_chunk) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, files_.open_segment(segment));
  bool has_read_error = false;
  ASSIGN_OR_RETURN(const auto first_offset, find_next_batch(*file, segment, 0, has_read_error));
  for (uint64_t offset = first_offset.value_or(0);;) {
    ASSIGN_OR_RETURN(const std::optional<StoredBatch> batch, read_batch(*file, segment, offset));
    if (!batch) return {};
    for (const LocatedChunk& entry : batch->chunks) {
      ASSIGN_OR_RETURN(const auto current, index_.find_location(entry.chunk));
      visit_chunk(entry, current == entry.location, offset);
    }
    offset = batch->end_offset;
  }
}

}  // namespace reelfs::chunk
