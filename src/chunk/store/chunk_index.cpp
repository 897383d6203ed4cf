#include "chunk/store/chunk_index.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

using storage::ReadMode;

constexpr size_t kIndexScanRowCount = 4096;
// Keeps a row of add_missing_batch_rows out of the blob files.
constexpr size_t kBatchRowChunkCount = 100;

std::string make_bucket_start_key(ChunkGroupId group, size_t bucket) {
  if (bucket == kBucketCount)
    return make_index_key(IndexTable::kChunk, {uint64_t{group.value} + 1});
  return make_index_key(IndexTable::kChunk, {group.value, uint64_t{bucket} << kBucketShift});
}

}  // namespace

Status ChunkIndex::load_summaries() {
  RETURN_IF_ERROR(check_format_version());
  RETURN_IF_ERROR(refresh_unread_range_flag());
  RETURN_IF_ERROR(visit_table(IndexTable::kSegment, [this](const storage::Row& row) -> Status {
    ASSIGN_OR_RETURN(const SegmentSummary summary, decode_value<SegmentSummary>(row.value));
    set_segment(SegmentId(parse_index_key(row.key, 0)), summary);
    return {};
  }));
  RETURN_IF_ERROR(visit_table(IndexTable::kUncheckedSegment, [this](const storage::Row& row) {
    unchecked_segments_.emplace(parse_index_key(row.key, 0));
    return Status();
  }));
  RETURN_IF_ERROR(visit_table(IndexTable::kRecheck, [this](const storage::Row& row) -> Status {
    ASSIGN_OR_RETURN(recheck_progress_, decode_value<RecheckProgress>(row.value));
    enable_batch_rows();
    return {};
  }));
  return visit_table(IndexTable::kBucket, [this](const storage::Row& row) -> Status {
    ASSIGN_OR_RETURN(const BucketSummary summary, decode_value<BucketSummary>(row.value));
    set_bucket(ChunkGroupId(parse_index_key(row.key, 0)), parse_index_key(row.key, 1), summary);
    return {};
  });
}

Status ChunkIndex::check_format_version() {
  const std::string key = make_index_key(IndexTable::kVersion);
  ASSIGN_OR_RETURN(const std::optional<Bytes> value, store_.get_value(key, ReadMode::kBlocking));
  if (!value) {
    const std::unique_ptr<storage::KeyValueBatch> batch = store_.create_batch();
    batch->put_value(key, encode_value(kStoreFormatVersion));
    return batch->commit_writes();
  }
  ASSIGN_OR_RETURN(const uint32_t version, decode_value<uint32_t>(*value));
  if (version > kStoreFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "the chunk index has format version {}; the newest supported is {}", version,
                      kStoreFormatVersion);
  }
  return {};
}

Status ChunkIndex::visit_table(IndexTable table, const RowVisitor& visit_row) {
  return visit_rows({make_index_key(table), make_table_end_key(table)}, visit_row);
}

Status ChunkIndex::visit_batch_rows(SegmentId segment, const RowVisitor& visit_row) {
  return visit_rows({make_index_key(IndexTable::kBatch, {segment.value}),
                     make_index_key(IndexTable::kBatch, {segment.value + 1})},
                    visit_row);
}

Status ChunkIndex::visit_rows(storage::ScanRequest request, const RowVisitor& visit_row) {
  request.row_limit = kIndexScanRowCount;
  while (true) {
    ASSIGN_OR_RETURN(const storage::ScanPage page, store_.scan_rows(request, ReadMode::kBlocking));
    for (const storage::Row& row : page.rows) RETURN_IF_ERROR(visit_row(row));
    if (page.is_last) return {};
    request.begin = storage::get_successor_key(page.rows.back().key);
  }
}

Result<std::optional<ChunkLocation>> ChunkIndex::find_location(const ChunkReference& chunk) {
  ASSIGN_OR_RETURN(const std::optional<Bytes> value,
                   store_.get_value(make_chunk_key(chunk.group, chunk.id), ReadMode::kBlocking));
  if (!value) return std::nullopt;
  return decode_value<ChunkLocation>(*value);
}

Result<std::optional<ChunkLabel>> ChunkIndex::find_label(const ChunkReference& chunk) {
  ASSIGN_OR_RETURN(const std::optional<ChunkLocation> location, find_location(chunk));
  if (!location) return make_error(ErrorCode::kNotFound);
  if (location->label_size == 0) return std::nullopt;
  ASSIGN_OR_RETURN(const std::optional<Bytes> value,
                   store_.get_value(make_label_key(chunk, *location), ReadMode::kBlocking));
  if (!value) return make_error(ErrorCode::kNotFound);
  ASSIGN_OR_RETURN(LabelledChunk row, decode_value<LabelledChunk>(*value));
  return std::move(row.label);
}

Result<std::vector<LabelledChunk>> ChunkIndex::find_labelled_chunks(
    std::span<const FileWindow> windows) {
  std::vector<LabelledChunk> chunks;
  const auto add_chunk = [&](const storage::Row& row) -> Status {
    ASSIGN_OR_RETURN(chunks.emplace_back(), decode_value<LabelledChunk>(row.value));
    return {};
  };
  for (const auto& [inode, index] : windows) {
    RETURN_IF_ERROR(
        visit_rows({.begin = make_index_key(IndexTable::kLabel, {inode.value, index}),
                    .end = make_index_key(IndexTable::kLabel, {inode.value, index + 1})},
                   add_chunk));
  }
  return chunks;
}

Result<std::vector<ChunkReference>> ChunkIndex::list_chunks(const ChunkRange& range, size_t limit) {
  const storage::ScanRequest request{
      .begin = range.cursor ? storage::get_successor_key(make_chunk_key(range.group, *range.cursor))
                            : make_bucket_start_key(range.group, range.first_bucket),
      .end = make_bucket_start_key(range.group, size_t{range.last_bucket} + 1),
      .row_limit = limit};
  std::vector<ChunkReference> chunks;
  if (request.begin >= request.end || limit == 0) return chunks;
  ASSIGN_OR_RETURN(const storage::ScanPage page, store_.scan_rows(request, ReadMode::kBlocking));
  for (const storage::Row& row : page.rows) {
    ASSIGN_OR_RETURN(const ChunkLocation location, decode_value<ChunkLocation>(row.value));
    chunks.push_back(parse_chunk_key(row.key, location.size));
  }
  return chunks;
}

Result<std::vector<ChunkReference>> ChunkIndex::list_chunks_from_batch_rows(SegmentId segment) {
  std::map<std::pair<uint64_t, ChunkId>, ChunkReference> chunks_by_offset;
  RETURN_IF_ERROR(visit_batch_rows(segment, [&](const storage::Row& row) -> Status {
    ASSIGN_OR_RETURN(const auto chunks, decode_value<std::vector<ChunkReference>>(row.value));
    for (const ChunkReference& chunk : chunks) {
      ASSIGN_OR_RETURN(const std::optional<ChunkLocation> location, find_location(chunk));
      if (location && location->segment == segment)
        chunks_by_offset[{location->offset, chunk.id}] = chunk;
    }
    return {};
  }));
  std::vector<ChunkReference> chunks;
  chunks.reserve(chunks_by_offset.size());
  for (const auto& [offset, chunk] : chunks_by_offset) chunks.push_back(chunk);
  return chunks;
}

Status ChunkIndex::add_missing_batch_rows(SegmentId segment,
                                          std::span<const ChunkReference> chunks) {
  if (!has_batch_rows_) return {};
  const std::unique_ptr<storage::KeyValueBatch> batch = store_.create_batch();
  for (uint64_t page_index = 0; !chunks.empty(); ++page_index) {
    const auto page = chunks.first(std::min(chunks.size(), kBatchRowChunkCount));
    batch->put_value(make_index_key(IndexTable::kBatch, {segment.value, 0, page_index}),
                     encode_value(std::vector(page.begin(), page.end())));
    chunks = chunks.subspan(page.size());
  }
  return batch->commit_writes();
}

Result<std::vector<ChunkReference>> ChunkIndex::scan_for_chunks(
    const std::set<SegmentId>& segments) {
  record_coverage("chunk.index_scanned");
  std::vector<ChunkReference> chunks;
  RETURN_IF_ERROR(visit_table(IndexTable::kChunk, [&](const storage::Row& row) -> Status {
    ASSIGN_OR_RETURN(const ChunkLocation location, decode_value<ChunkLocation>(row.value));
    if (segments.contains(location.segment)) {
      chunks.push_back(parse_chunk_key(row.key, location.size));
    }
    return {};
  }));
  return chunks;
}

Status ChunkIndex::mark_segments_checked(const std::vector<SegmentId>& segments) {
  const std::unique_ptr<storage::KeyValueBatch> batch = store_.create_batch();
  for (const SegmentId segment : segments) batch->erase_row(make_unchecked_segment_key(segment));
  RETURN_IF_ERROR(batch->commit_writes());
  const std::lock_guard lock(summary_mutex_);
  for (const SegmentId segment : segments) unchecked_segments_.erase(segment);
  return {};
}

Status ChunkIndex::set_range_unread(const UnreadRange& range, bool is_unread) {
  const std::string key =
      make_index_key(IndexTable::kUnreadRange, {range.segment.value, range.begin, range.end});
  const std::unique_ptr<storage::KeyValueBatch> batch = store_.create_batch();
  if (is_unread) {
    batch->put_value(key, {});
  } else {
    batch->erase_row(key);
  }
  RETURN_IF_ERROR(batch->commit_writes());
  return refresh_unread_range_flag();
}

Status ChunkIndex::refresh_unread_range_flag() {
  ASSIGN_OR_RETURN(const std::vector<UnreadRange> ranges, list_unread_ranges());
  has_unread_range_ = !ranges.empty();
  return {};
}

Result<std::vector<UnreadRange>> ChunkIndex::list_unread_ranges() {
  std::vector<UnreadRange> ranges;
  RETURN_IF_ERROR(visit_table(IndexTable::kUnreadRange, [&](const storage::Row& row) {
    ranges.push_back({SegmentId(parse_index_key(row.key, 0)), parse_index_key(row.key, 1),
                      parse_index_key(row.key, 2)});
    return Status();
  }));
  return ranges;
}

Status ChunkIndex::store_recheck_progress(const RecheckProgress& progress,
                                          size_t checked_chunk_count) {
  const std::unique_ptr<storage::KeyValueBatch> batch = store_.create_batch();
  batch->put_value(make_index_key(IndexTable::kRecheck), encode_value(progress));
  RETURN_IF_ERROR(batch->commit_writes());
  enable_batch_rows();
  const std::lock_guard lock(summary_mutex_);
  recheck_progress_ = progress;
  unflushed_chunk_count_ += checked_chunk_count;
  return {};
}

std::optional<RecheckProgress> ChunkIndex::get_recheck_progress() {
  const std::lock_guard lock(summary_mutex_);
  return recheck_progress_;
}

void ChunkIndex::assert_segment_empty(SegmentId segment) {
  const SegmentSummary summary = get_segment(segment);
  REELFS_CHECK(summary.chunk_count == 0 && summary.live_bytes == 0,
               "cannot discard segment={} with chunk_count={} live_bytes={}", segment,
               summary.chunk_count, summary.live_bytes);
}

Status ChunkIndex::erase_segments(const std::vector<SegmentId>& segments) {
  for (const SegmentId segment : segments) assert_segment_empty(segment);
  const std::unique_ptr<storage::KeyValueBatch> batch = store_.create_batch();
  for (const SegmentId segment : segments) {
    batch->erase_row(make_segment_key(segment));
    RETURN_IF_ERROR(visit_batch_rows(segment, [&](const storage::Row& row) {
      batch->erase_row(row.key);
      return Status();
    }));
  }
  RETURN_IF_ERROR(batch->commit_writes());
  const std::lock_guard lock(summary_mutex_);
  for (const SegmentId segment : segments) {
    set_segment(segment, {});
    segments_.erase(segment);
  }
  return {};
}

Status ChunkIndex::flush_to_disk() {
  const size_t flushed_count = get_unflushed_chunk_count();
  RETURN_IF_ERROR(store_.flush_to_disk());
  const std::lock_guard lock(summary_mutex_);
  unflushed_chunk_count_ -= std::min(flushed_count, unflushed_chunk_count_);
  return {};
}

SegmentSummary ChunkIndex::get_segment(SegmentId segment) {
  const std::lock_guard lock(summary_mutex_);
  const auto position = segments_.find(segment);
  return position != segments_.end() ? position->second : SegmentSummary();
}

std::map<SegmentId, SegmentSummary> ChunkIndex::find_segments(
    const std::function<bool(SegmentId, const SegmentSummary&)>& matches) {
  const std::lock_guard lock(summary_mutex_);
  std::map<SegmentId, SegmentSummary> segments;
  for (const auto& [segment, summary] : segments_) {
    if (matches(segment, summary)) segments.emplace_hint(segments.end(), segment, summary);
  }
  return segments;
}

SegmentRange ChunkIndex::get_segment_range() {
  const std::lock_guard lock(summary_mutex_);
  if (segments_.empty()) return {};
  return {segments_.begin()->first, segments_.rbegin()->first.get_next()};
}

std::optional<SegmentId> ChunkIndex::find_first_segment(SegmentRange range) {
  const std::lock_guard lock(summary_mutex_);
  const auto position = segments_.lower_bound(range.begin);
  if (position == segments_.end() || position->first >= range.end) return std::nullopt;
  return position->first;
}

std::set<SegmentId> ChunkIndex::list_unchecked_segments() {
  const std::lock_guard lock(summary_mutex_);
  std::set<SegmentId> segments = unchecked_segments_;
  std::erase_if(segments, [this](SegmentId segment) {
    const auto position = segments_.find(segment);
    return position != segments_.end() && !position->second.is_sealed;
  });
  return segments;
}

SegmentSummary ChunkIndex::get_totals() {
  const std::lock_guard lock(summary_mutex_);
  return totals_;
}

void ChunkIndex::set_segment(SegmentId segment, const SegmentSummary& summary) {
  const SegmentSummary previous = std::exchange(segments_[segment], summary);
  totals_.size += summary.size - previous.size;
  totals_.hole_bytes += summary.hole_bytes - previous.hole_bytes;
  totals_.live_bytes += summary.live_bytes - previous.live_bytes;
  totals_.chunk_count += summary.chunk_count - previous.chunk_count;
}

void ChunkIndex::set_bucket(ChunkGroupId group, size_t bucket, const BucketSummary& summary) {
  const BucketSummary previous = std::exchange(buckets_[group].at(bucket), summary);
  BucketSummary& totals = group_totals_[group];
  totals.digest ^= summary.digest ^ previous.digest;
  totals.byte_count += summary.byte_count - previous.byte_count;
}

std::vector<ChunkGroupId> ChunkIndex::list_groups() {
  const std::lock_guard lock(summary_mutex_);
  std::vector<ChunkGroupId> groups;
  for (const auto& [group, totals] : group_totals_) {
    if (totals.byte_count > 0) groups.push_back(group);
  }
  return groups;
}

BucketDigests ChunkIndex::get_bucket_digests(ChunkGroupId group) {
  const std::lock_guard lock(summary_mutex_);
  BucketDigests digests{};
  if (const auto position = buckets_.find(group); position != buckets_.end()) {
    std::ranges::transform(position->second, digests.begin(), &BucketSummary::digest);
  }
  return digests;
}

BucketSummary ChunkIndex::get_group_totals(ChunkGroupId group) {
  const std::lock_guard lock(summary_mutex_);
  const auto position = group_totals_.find(group);
  return position != group_totals_.end() ? position->second : BucketSummary();
}

size_t ChunkIndex::get_unflushed_chunk_count() {
  const std::lock_guard lock(summary_mutex_);
  return unflushed_chunk_count_;
}

}  // namespace reelfs::chunk
