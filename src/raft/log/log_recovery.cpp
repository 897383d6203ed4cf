#include "raft/log/log_recovery.h"

#include <algorithm>
#include <map>

#include "raft/log/log_identity.h"

namespace reelfs::raft {
namespace {

Result<Bytes> read_whole_segment(const Segment& segment) {
  ASSIGN_OR_RETURN(const uint64_t size, segment.file->get_size());
  return segment.file->read_at(0, size);
}

class LogRecovery {
 public:
  LogRecovery(uint64_t record_tag, SegmentSet& segments, EntryDirectory& directory)
      : record_tag_(record_tag), segments_(segments), directory_(directory) {}

  Result<LogTail> recover_segments() {
    ASSIGN_OR_RETURN(std::vector<Segment> files, segments_.open_existing_segments());
    for (Segment& segment : files) RETURN_IF_ERROR(classify_segment(std::move(segment)));
    for (const auto& [sequence, segment] : live_segments_) RETURN_IF_ERROR(replay_segment(segment));
    for (const Segment& segment : free_segments_) {
      ASSIGN_OR_RETURN(const Bytes content, read_whole_segment(segment));
      RETURN_IF_ERROR(check_no_later_record(segment, content));
    }
    if (const Status status = directory_.check_completeness(); !status) {
      return make_lost_disk_error(status.error().message);
    }
    RETURN_IF_ERROR(rewrite_last_record());
    for (Segment& segment : free_segments_) {
      RETURN_IF_ERROR(segments_.add_free_segment(std::move(segment)));
    }
    return tail_;
  }

 private:
  Status classify_segment(Segment segment) {
    ASSIGN_OR_RETURN(const uint64_t file_size, segment.file->get_size());
    ASSIGN_OR_RETURN(const Bytes header, segment.file->read_at(0, kRecordHeaderSize));
    const size_t size = std::min(get_record_size(record_tag_, header.get_view()), file_size);
    ASSIGN_OR_RETURN(const Bytes content, segment.file->read_at(0, size));
    if (const std::optional<LogRecord> record = parse_record(record_tag_, content)) {
      live_segments_.emplace(record->id.sequence, std::move(segment));
    } else {
      free_segments_.push_back(std::move(segment));
    }
    return {};
  }

  Status replay_segment(const Segment& segment) {
    ASSIGN_OR_RETURN(const Bytes content, read_whole_segment(segment));
    const SegmentNumber number = segments_.add_live_segment(segment);
    uint64_t offset = 0;
    while (std::optional<LogRecord> record = parse_record(record_tag_, content.get_slice(offset))) {
      // The records of a file's earlier use follow the current ones.
      if (tail_.segment && record->previous_id != tail_.last_id) break;
      if (const Status status = directory_.apply_record(*record, number, offset); !status) {
        return make_lost_disk_error(status.error().message);
      }
      offset += record->content.size();
      tail_ = {record->id, record->previous_id, number, offset};
      last_record_ = std::move(record->content);
    }
    if (offset == 0) return make_damage_error(segment);
    return check_no_later_record(segment, content.get_slice(offset));
  }

  [[nodiscard]] Status check_no_later_record(const Segment& segment, const Bytes& content) const {
    if (!contains_later_record(record_tag_, content, tail_.last_id.sequence)) return {};
    return make_damage_error(segment);
  }

  [[nodiscard]] Status make_damage_error(const Segment& segment) const {
    return make_lost_disk_error(
        fmt::format("record {} of the Raft log is damaged or missing, and {} does not continue it",
                    tail_.last_id.sequence + 1, segment.path));
  }

  // After a failed fdatasync the page cache holds the record in pages that it considers clean, so
  // another fdatasync alone would not write them.
  Status rewrite_last_record() {
    if (!tail_.segment) return {};
    const std::shared_ptr<File> file = segments_.find_file(*tail_.segment);
    const std::string_view buffer = last_record_.get_view();
    RETURN_IF_ERROR(file->write_at(tail_.offset - buffer.size(), {&buffer, 1}));
    return sync_log_file(*file);
  }

  uint64_t record_tag_;
  SegmentSet& segments_;
  EntryDirectory& directory_;
  // By the sequence of the first record.
  std::multimap<uint64_t, Segment> live_segments_;
  std::vector<Segment> free_segments_;
  LogTail tail_;
  Bytes last_record_;
};

}  // namespace

Result<LogTail> recover_log(uint64_t record_tag, SegmentSet& segments, EntryDirectory& directory) {
  return LogRecovery(record_tag, segments, directory).recover_segments();
}

}  // namespace reelfs::raft
