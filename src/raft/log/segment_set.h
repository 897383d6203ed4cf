#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "raft/log/entry_directory.h"
#include "runtime/disk.h"

namespace reelfs::raft {

struct Segment {
  std::string path;
  std::shared_ptr<File> file;
  // The total size of the segments that were live before this one.
  uint64_t log_offset = 0;
};

// The segment files of a log. A live segment holds records. A free one does not start with a
// record, and waits to be overwritten. Calls block. They are thread-safe, provided that one thread
// activates segments and one thread releases and prepares them.
class SegmentSet {
 public:
  SegmentSet(Disk& disk, uint64_t segment_bytes) : disk_(disk), segment_bytes_(segment_bytes) {}

  // Opens the existing files, which recovery then passes to one of the next two methods.
  Result<std::vector<Segment>> open_existing_segments();
  // The first record of a segment may exceed the segment size.
  SegmentNumber add_live_segment(Segment segment, uint64_t first_record_bytes = 0);
  // Durably erases the first record header, so that recovery ignores the file.
  Status add_free_segment(Segment segment);

  // Makes a free segment, or else a new empty file, the newest live segment.
  Result<SegmentNumber> activate_segment(uint64_t first_record_bytes);
  // Frees the live segments before `end`, oldest first, so that live ones are always consecutive.
  Status release_segments(SegmentNumber end);
  // Adds a free segment of written zeros. Syncing an overwrite needs no file system journal commit.
  Status prepare_free_segment();

  // Returns nullptr if the segment has been released.
  [[nodiscard]] std::shared_ptr<File> find_file(SegmentNumber segment) const;
  // Returns the first of the newest `count` live segments, or the oldest if there are fewer.
  [[nodiscard]] SegmentNumber get_first_of_newest(size_t count) const;
  // Returns the first of the newest live segments that fit in `byte_count`, or else the newest.
  [[nodiscard]] SegmentNumber find_first_within_bytes(uint64_t byte_count) const;
  [[nodiscard]] size_t get_live_count() const;
  [[nodiscard]] size_t get_free_count() const;

  // Returns the entries at `locations`. Fails with kNotFound if a segment has been released, and
  // with kCorruptData if a payload differs, which it also does if its segment has been reused.
  [[nodiscard]] Result<std::vector<Entry>> read_entries(
      std::span<const EntryLocation> locations) const;

 private:
  Result<Segment> create_segment();
  Status fill_with_zeros(File& file) const;

  Disk& disk_;
  uint64_t segment_bytes_;
  mutable std::mutex mutex_;
  uint64_t next_file_id_ = 0;
  SegmentNumber first_live_number_ = 0;
  uint64_t next_log_offset_ = 0;
  std::deque<Segment> live_segments_;
  std::deque<Segment> free_segments_;
};

// Syncs `file`. Every failure is kIoError, because a failed sync must not be retried.
Status sync_log_file(File& file);

}  // namespace reelfs::raft
