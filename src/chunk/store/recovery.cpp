#include "chunk/store/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

Status rewrite_range(File& file, uint64_t offset, const Bytes& content) {
  const std::string_view buffer = content.get_view();
  return file.write_at(offset, {&buffer, 1});
}

// Removes the torn chunks from `batch`, which starts at `offset`, and makes the others durable.
// After a failed write-back the page cache holds them in pages that it considers clean, so another
// fdatasync alone would not write them.
Status recover_last_batch(File& file, uint64_t offset, StoredBatch& batch, ScrubLog& scrub_log) {
  const uint64_t header_end =
      batch.chunks.empty() ? batch.end_offset : batch.chunks.front().location.offset;
  ASSIGN_OR_RETURN(const Bytes header, file.read_at(offset, header_end - offset));
  RETURN_IF_ERROR(rewrite_range(file, offset, header));
  for (LocatedChunk& entry : std::exchange(batch.chunks, {})) {
    const Result<Bytes> data = read_verified_range(file, entry.location, 0, entry.location.size);
    if (has_error(data, ErrorCode::kUnavailable)) return make_error(data.error());
    // The chunk may be acknowledged and intact, so only the scrub may replace it.
    if (has_error(data, ErrorCode::kIoError)) {
      scrub_log.record_unverified_segment(entry.location.segment);
      batch.chunks.push_back(std::move(entry));
      continue;
    }
    if (!data) {
      record_coverage("chunk.torn_batch");
      continue;
    }
    if (!is_bug_planted("chunk.trust_clean_pages"))
      RETURN_IF_ERROR(rewrite_range(file, entry.location.offset, *data));
    batch.chunks.push_back(std::move(entry));
  }
  return file.sync_data();
}

// A file system may store valid zeros as a hole too, so the checksums decide. The first block is
// skipped if there are others, because only it and the last need a seek in a punched chunk.
bool is_punched_chunk(File& file, const LocatedChunk& entry) {
  const ChunkLocation& location = entry.location;
  const bool has_several_blocks = location.size > kBlockSize;
  if (has_several_blocks ? !file.may_contain_hole(location.offset, location.size)
                         : !is_fragment(entry.chunk)) {
    return false;
  }
  for (uint32_t offset = has_several_blocks ? kBlockSize : 0; offset < location.size;
       offset += kBlockSize) {
    const Result<Bytes> block =
        file.read_at(location.offset + offset, std::min(kBlockSize, location.size - offset));
    if (!block || block->get_view().find_first_not_of('\0') != std::string_view::npos) return false;
    if (compute_crc32c(block->get_view()) != location.checksums[offset / kBlockSize]) return true;
  }
  return false;
}

// True if the index has an intact copy of the chunk, and the copy `entry` is damaged or punched.
bool would_replace_intact_copy(SegmentFiles& files, const LocatedChunk& entry, ChunkIndex& index) {
  const auto is_intact = [&](const ChunkLocation& location) {
    const Result<std::shared_ptr<File>> file = files.open_segment(location.segment);
    return file && read_verified_range(**file, location, 0, location.size);
  };
  const auto current = index.find_location(entry.chunk).value_or(std::nullopt);
  return current && !is_intact(entry.location) && is_intact(*current);
}

// The header of a batch still lists the chunks that have been punched. The disk would otherwise
// count as holding them if it rejoins their group.
Status replay_batch(SegmentFiles& files, File& file, SegmentId segment, StoredBatch batch,
                    ChunkIndex& index) {
  std::erase_if(batch.chunks, [&](const LocatedChunk& entry) {
    return would_replace_intact_copy(files, entry, index);
  });
  RETURN_IF_ERROR(index.add_batch(segment, batch));
  std::vector<ChunkReference> deleted_chunks;
  for (const LocatedChunk& entry : batch.chunks) {
    if (is_punched_chunk(file, entry)) deleted_chunks.push_back(entry.chunk);
  }
  if (!deleted_chunks.empty()) RETURN_IF_ERROR(index.erase_chunks(deleted_chunks));
  return {};
}

// Reads the batches of a part of a segment, and skips those with a damaged or unreadable header.
class BatchScan {
 public:
  using BatchVisitor = std::function<Status(StoredBatch&)>;
  using RangeVisitor = std::function<Status(const UnreadRange&)>;

  BatchScan(File& file, UnreadRange range, ScrubLog& scrub_log, RangeVisitor visit_unread_range)
      : file_(file),
        range_(range),
        scrub_log_(scrub_log),
        visit_unread_range_(std::move(visit_unread_range)) {}

  // A batch is written after its predecessor is durable, so only the last one can be torn.
  Status visit_batches(const BatchVisitor& visit_batch) {
    uint64_t offset = range_.begin;
    ASSIGN_OR_RETURN(std::optional<StoredBatch> batch, read_intact_batch(offset));
    while (batch && offset < range_.end) {
      const uint64_t batch_offset = std::exchange(offset, batch->end_offset);
      ASSIGN_OR_RETURN(std::optional<StoredBatch> next_batch, read_intact_batch(offset));
      if (!next_batch) RETURN_IF_ERROR(recover_last_batch(file_, batch_offset, *batch, scrub_log_));
      RETURN_IF_ERROR(visit_batch(*batch));
      batch = std::move(next_batch);
    }
    return {};
  }

 private:
  // Returns the first batch from `offset` on whose header is intact, and sets `offset` to its
  // start. Anti-entropy restores the chunks of the skipped batches.
  Result<std::optional<StoredBatch>> read_intact_batch(uint64_t& offset) {
    const SegmentId segment = range_.segment;
    Result<std::optional<StoredBatch>> batch = read_batch(file_, segment, offset);
    if (batch ? batch->has_value() : !has_error(batch, ErrorCode::kIoError)) return batch;
    bool has_read_error = !batch;
    ASSIGN_OR_RETURN(const auto next_offset,
                     find_next_batch(file_, segment, offset, has_read_error));
    // The damage may extend into the preceding chunks.
    if (next_offset || !batch) scrub_log_.record_unverified_segment(segment);
    if (has_read_error && next_offset != offset)
      RETURN_IF_ERROR(visit_unread_range_({segment, offset, next_offset.value_or(UINT64_MAX)}));
    if (!next_offset) return std::nullopt;
    spdlog::warn("chunk segment {} has a damaged header at offset {}; recovery continues at {}",
                 segment, offset, *next_offset);
    offset = *next_offset;
    return read_batch(file_, segment, offset);
  }

  File& file_;
  UnreadRange range_;
  ScrubLog& scrub_log_;
  RangeVisitor visit_unread_range_;
};

Status replay_segment(SegmentFiles& files, File& file, SegmentId segment, ChunkIndex& index,
                      ScrubLog& scrub_log) {
  BatchScan scan(file, {segment, index.get_segment(segment).size}, scrub_log,
                 [&](const UnreadRange& range) { return index.set_range_unread(range, true); });
  return scan.visit_batches(
      [&](const StoredBatch& batch) { return replay_batch(files, file, segment, batch, index); });
}

// Returns false if the segment has no header file that fits it. That file is written after the last
// batch is durable, so none is torn.
Result<bool> replay_header_file(SegmentFiles& files, File& file, SegmentId segment,
                                ChunkIndex& index) {
  const auto batches = files.read_header_file(segment).and_then(
      [&](const Bytes& headers) { return parse_batch_headers(headers, segment); });
  if (!batches || batches->empty() || batches->back().end_offset != file.get_size()) return false;
  record_coverage("chunk.header_file_replayed");
  for (const StoredBatch& batch : *batches) {
    if (batch.end_offset > index.get_segment(segment).size)
      RETURN_IF_ERROR(replay_batch(files, file, segment, batch, index));
  }
  return true;
}

// Anti-entropy restores the chunks of a lost file once the index no longer lists them.
Status forget_lost_segments(const std::vector<SegmentId>& existing_segments, ChunkIndex& index) {
  std::vector<SegmentId> missing_segments;
  std::set<SegmentId> lost_segments;
  const auto is_missing = [&](SegmentId segment, const SegmentSummary& /*summary*/) {
    return !std::ranges::binary_search(existing_segments, segment);
  };
  for (const auto& [segment, summary] : index.find_segments(is_missing)) {
    missing_segments.push_back(segment);
    if (summary.chunk_count == 0) continue;
    record_coverage("chunk.lost_segment");
    ASSIGN_OR_RETURN(const auto chunks, index.list_chunks_from_batch_rows(segment));
    RETURN_IF_ERROR(index.erase_chunks(chunks));
    if (chunks.size() < summary.chunk_count) lost_segments.insert(segment);
  }
  if (!lost_segments.empty()) {
    ASSIGN_OR_RETURN(const auto chunks, index.scan_for_chunks(lost_segments));
    RETURN_IF_ERROR(index.erase_chunks(chunks));
  }
  return index.erase_segments(missing_segments);
}

// An older copy of a data disk has only a prefix of the segments that were open at the time.
// Those have no header file, so the others cost no seek.
Result<std::vector<SegmentId>> omit_truncated_segments(const SegmentFiles::Listing& listing,
                                                       SegmentFiles& files, ChunkIndex& index) {
  std::vector<SegmentId> segments = listing.segments;
  std::set<SegmentId> truncated_segments;
  for (const SegmentId segment : segments) {
    const SegmentSummary summary = index.get_segment(segment);
    if (summary.chunk_count == 0 || std::ranges::binary_search(listing.header_files, segment))
      continue;
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file, files.open_segment(segment));
    ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    if (size < summary.size) truncated_segments.insert(segment);
  }
  std::erase_if(segments, [&](SegmentId segment) { return truncated_segments.contains(segment); });
  return segments;
}

}  // namespace

Status replay_unread_range(const UnreadRange& range, SegmentFiles& files, ChunkIndex& index,
                           ScrubLog& scrub_log) {
  const Result<std::shared_ptr<File>> file = files.open_segment(range.segment);
  if (has_error(file, ErrorCode::kNotFound)) return index.set_range_unread(range, false);
  RETURN_IF_ERROR(file);
  Status read_status;
  BatchScan scan(**file, range, scrub_log, [&](const UnreadRange& part) {
    if (part.begin < range.end) {
      read_status = make_error(ErrorCode::kIoError, "offset {} is unreadable", part.begin);
    }
    return Status();
  });
  RETURN_IF_ERROR(scan.visit_batches([&](StoredBatch& batch) {
    std::erase_if(batch.chunks,
                  [&](const LocatedChunk& entry) { return is_punched_chunk(**file, entry); });
    return index.add_unread_batch(range.segment, batch);
  }));
  RETURN_IF_ERROR(read_status);
  return index.set_range_unread(range, false);
}

Result<SegmentId> recover_segments(SegmentFiles& files, ChunkIndex& index, ScrubLog& scrub_log) {
  RETURN_IF_ERROR(index.load_summaries());
  ASSIGN_OR_RETURN(const SegmentFiles::Listing listing, files.open_directory());
  const std::vector<SegmentId>& segments = listing.segments;
  // The ids of forgotten segments are not reused, because a crash can bring their rows back.
  std::set<SegmentId> used_ids = index.list_unchecked_segments();
  if (const SegmentId end = index.get_segment_range().end; end != SegmentId())
    used_ids.emplace(end.value - 1);
  if (!segments.empty()) used_ids.insert(segments.back());

  ASSIGN_OR_RETURN(const auto whole_segments, omit_truncated_segments(listing, files, index));
  RETURN_IF_ERROR(forget_lost_segments(whole_segments, index));
  for (const SegmentId segment : segments) {
    if (index.get_segment(segment).is_sealed) continue;
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file, files.open_segment(segment));
    ASSIGN_OR_RETURN(const bool is_replayed, replay_header_file(files, *file, segment, index));
    if (!is_replayed) RETURN_IF_ERROR(replay_segment(files, *file, segment, index, scrub_log));
    RETURN_IF_ERROR(index.seal_segment(segment));
  }
  return used_ids.empty() ? SegmentId(1) : used_ids.rbegin()->get_next();
}

}  // namespace reelfs::chunk
