#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "raft/types.h"

namespace reelfs::raft {

// Counts the segments that the log has used since it was opened. It is not stored.
using SegmentNumber = uint32_t;

struct EntryLocation {
  LogIndex index;
  Term term;
  SegmentNumber segment = 0;
  uint32_t payload_offset = 0;
  uint32_t payload_size = 0;
  uint32_t payload_checksum = 0;
  EntryType type = EntryType::kData;

  friend bool operator==(const EntryLocation&, const EntryLocation&) = default;
};

// The locations of one group's consecutive entries, in 12 bytes each. A log holds millions.
class EntryLocationList {
 public:
  // Replaces the entries at and after location.index, and all others too if a gap would remain.
  // location.segment must not be lower than in earlier calls.
  void append_location(const EntryLocation& location);
  void erase_through(LogIndex last);

  [[nodiscard]] size_t get_entry_count() const { return payloads_.size(); }
  // Requires an entry.
  [[nodiscard]] SegmentNumber get_first_segment() const { return runs_.front().segment; }
  // Returns the entries in [first, last], and no more after their payloads reach `byte_limit`.
  [[nodiscard]] std::vector<EntryLocation> copy_range(LogIndex first, LogIndex last,
                                                      size_t byte_limit) const;
  // Returns the last entry in a segment before `segment`, or LogIndex().
  [[nodiscard]] LogIndex find_last_index_before(SegmentNumber segment) const;

 private:
  // The common fields of the entries after the previous run, up to `last_index`.
  struct Run {
    LogIndex last_index;
    Term term;
    SegmentNumber segment = 0;
    EntryType type = EntryType::kData;
  };
  struct Payload {
    uint32_t offset = 0;
    uint32_t size = 0;
    uint32_t checksum = 0;
  };

  void erase_from(LogIndex first);

  // The index of payloads_.front().
  LogIndex first_index_;
  std::deque<Run> runs_;
  std::deque<Payload> payloads_;
};

}  // namespace reelfs::raft
