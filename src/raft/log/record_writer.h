#pragma once

#include <optional>
#include <string>
#include <vector>

#include "raft/log/log_options.h"
#include "raft/log/log_recovery.h"

namespace reelfs::raft {

// Appends records to the live segments. Calls block, and are made by one thread at a time.
class RecordWriter {
 public:
  RecordWriter(uint64_t record_tag, const LogOptions& options, SegmentSet& segments,
               EntryDirectory& directory, LogTail tail)
      : record_tag_(record_tag),
        segment_bytes_(options.segment_bytes),
        copy_limit_bytes_(options.copy_limit_bytes),
        segments_(segments),
        directory_(directory),
        tail_(tail) {}

  // Makes `writes` durable as one record, and applies it to the directory. After kNoSpace the next
  // call must pass the same `writes`. Any other failure is final. `retained_segment_count` is the
  // log's current size budget.
  Status append_record(const std::vector<LogWrite>& writes, size_t retained_segment_count);

  [[nodiscard]] const LogTail& get_tail() const { return tail_; }
  // Returns the number of segments after which a group of up to copy_limit_bytes is copied.
  [[nodiscard]] static size_t get_large_copy_age(size_t retained_segment_count);

 private:
  struct PlacedRecord {
    LogRecord record;
    SegmentNumber segment = 0;
    uint64_t offset = 0;
  };

  Result<PlacedRecord> place_record(const std::vector<LogWrite>& writes,
                                    size_t retained_segment_count);
  Result<std::vector<LogWrite>> copy_stalled_groups(size_t retained_segment_count);
  Status write_record(const PlacedRecord& placed);

  uint64_t record_tag_;
  uint64_t segment_bytes_;
  size_t copy_limit_bytes_;
  // Grows with the submitted bytes. A large copy fills a segment, so without this limit the copies
  // of several groups would make each other due.
  size_t copy_credit_bytes_ = 0;
  SegmentSet& segments_;
  EntryDirectory& directory_;
  LogTail tail_;
  // The bytes from the start of the last page to tail_.offset. Empty until the first write.
  std::string partial_page_;
  // A retry writes the same bytes to the same offset, so a sequence never names two records.
  std::optional<PlacedRecord> unfinished_record_;
};

}  // namespace reelfs::raft
