#pragma once

#include <optional>

#include "raft/log/entry_directory.h"
#include "raft/log/segment_set.h"

namespace reelfs::raft {

// The end of a log.
struct LogTail {
  // Both are RecordId() in an empty log.
  RecordId last_id;
  RecordId previous_id;
  // The segment of the last record, and the offset after that record.
  std::optional<SegmentNumber> segment;
  uint64_t offset = 0;
};

// Loads the segment files into the empty `segments` and `directory`, and makes them durable.
//
// A record is written only after its predecessor is durable, so a crash can damage only the last
// one. An intact record after a damaged or missing one therefore proves that acknowledged data is
// lost; that gives a lost-disk error and changes no file.
Result<LogTail> recover_log(uint64_t record_tag, SegmentSet& segments, EntryDirectory& directory);

}  // namespace reelfs::raft
