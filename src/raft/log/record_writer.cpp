#include "raft/log/record_writer.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "runtime/test_hooks.h"

namespace reelfs::raft {
namespace {

constexpr uint64_t kLogPageSize = 4096;
constexpr std::array<char, kLogPageSize> kZeroPage{};
// Groups get this many segments beyond the budget in which to compact.
constexpr size_t kCompactionSlackSegments = 2;
// The limit on the payloads that one record copies, until the log has twice its budget.
constexpr size_t kSmallCopyBytes = size_t{1} << 20;

}  // namespace

Status RecordWriter::append_record(const std::vector<LogWrite>& writes,
                                   size_t retained_segment_count) {
  if (!unfinished_record_) {
    ASSIGN_OR_RETURN(unfinished_record_, place_record(writes, retained_segment_count));
    copy_credit_bytes_ =
        std::min(copy_credit_bytes_ + estimate_encoded_size(writes), copy_limit_bytes_);
  }
  RETURN_IF_ERROR(write_record(*unfinished_record_));
  const auto [record, segment, offset] = *std::exchange(unfinished_record_, std::nullopt);
  tail_ = {record.id, record.previous_id, segment, offset + record.content.size()};
  return directory_.apply_record(record, segment, offset);
}

Result<RecordWriter::PlacedRecord> RecordWriter::place_record(const std::vector<LogWrite>& writes,
                                                              size_t retained_segment_count) {
  if (tail_.segment && !should_force_path("raft.log.early_segment_switch")) {
    LogRecord record = encode_record(record_tag_, tail_.last_id, {{}, writes});
    if (tail_.offset + record.content.size() <= segment_bytes_) {
      return PlacedRecord{std::move(record), *tail_.segment, tail_.offset};
    }
  }
  // The first record of a segment may exceed the segment size.
  RecordBody body{directory_.get_checkpoints()};
  ASSIGN_OR_RETURN(body.writes, copy_stalled_groups(retained_segment_count));
  body.writes.insert(body.writes.end(), writes.begin(), writes.end());
  LogRecord record = encode_record(record_tag_, tail_.last_id, body);
  ASSIGN_OR_RETURN(const SegmentNumber segment, segments_.activate_segment(record.content.size()));
  return PlacedRecord{std::move(record), segment, 0};
}

size_t RecordWriter::get_large_copy_age(size_t retained_segment_count) {
  return 2 * (retained_segment_count + kCompactionSlackSegments);
}

// A group without a quorum cannot compact its uncommitted entries. Writing them again keeps it from
// pinning the oldest segment, and with it all later ones.
Result<std::vector<LogWrite>> RecordWriter::copy_stalled_groups(size_t retained_segment_count) {
  const bool is_far_over_budget =
      directory_.get_oldest_needed_segment() <
      segments_.get_first_of_newest(get_large_copy_age(retained_segment_count));
  size_t remaining_bytes = std::max<size_t>(std::min<size_t>(kSmallCopyBytes, segment_bytes_ / 4),
                                            is_far_over_budget ? copy_credit_bytes_ : 0);
  std::vector<LogWrite> copies;
  for (const GroupCheckpoint& group : directory_.list_groups_before(
           segments_.get_first_of_newest(retained_segment_count + kCompactionSlackSegments))) {
    const std::vector<EntryLocation> locations = directory_.locate_entries(
        group.shard, group.base.position.index.get_next(), group.last_index, remaining_bytes);
    size_t byte_count = 0;
    for (const EntryLocation& location : locations) byte_count += location.payload_size;
    // Segments are released in order, so the copy of a later group would release none.
    if (byte_count >= remaining_bytes) break;
    remaining_bytes -= byte_count;
    if (is_far_over_budget) copy_credit_bytes_ -= std::min(copy_credit_bytes_, byte_count);
    LogWrite& copy = copies.emplace_back(LogWrite{group.shard});
    ASSIGN_OR_RETURN(copy.entries, segments_.read_entries(locations));
    record_coverage("raft.log.stalled_group_copied");
  }
  return copies;
}

// Whole pages bypass the page cache, whose allocation and write-back would delay the sync. So the
// write repeats the start of its first page, and pads its last page with zeros that the next record
// overwrites.
Status RecordWriter::write_record(const PlacedRecord& placed) {
  const std::shared_ptr<File> file = segments_.find_file(placed.segment);
  const uint64_t page_offset = placed.offset % kLogPageSize;
  const uint64_t start = placed.offset - page_offset;
  if (page_offset == 0) {
    partial_page_.clear();
  } else if (partial_page_.empty()) {
    ASSIGN_OR_RETURN(const Bytes recovered, file->read_at(start, page_offset));
    partial_page_ = recovered.get_view();
  }
  REELFS_CHECK(partial_page_.size() == page_offset, "the log's last page has {} bytes, expected {}",
               partial_page_.size(), page_offset);
  const std::string_view content = placed.record.content.get_view();
  const uint64_t end = placed.offset + content.size();
  const uint64_t page_end = (end + kLogPageSize - 1) / kLogPageSize * kLogPageSize;
  const uint64_t padded_end = std::max(end, std::min(page_end, segment_bytes_));
  const std::array<std::string_view, 3> buffers{
      partial_page_, content, {kZeroPage.data(), padded_end - end}};
  RETURN_IF_ERROR(file->write_uncached_at(start, buffers));
  reach_crash_point("raft.log.before_sync");
  RETURN_IF_ERROR(sync_log_file(*file));
  if (const uint64_t end_offset = end % kLogPageSize; end_offset <= content.size()) {
    partial_page_ = content.substr(content.size() - end_offset);
  } else {
    partial_page_ += content;
  }
  return {};
}

}  // namespace reelfs::raft
