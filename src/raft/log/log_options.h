#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace reelfs::raft {

struct LogOptions {
  // The identity of the log if it is new. DiskId() chooses a random one.
  DiskId initial_disk_id;
  uint64_t segment_bytes = uint64_t{16} << 20;
  // The log keeps this many segments for lagging followers before it asks groups to compact.
  size_t retained_segment_count = 32;
  // The same while a follower needs older entries, unless it has been silent for
  // `follower_absence_timeout`. Both counts are limited by the available space.
  size_t extended_segment_count = 0;
  Duration follower_absence_timeout = 5min;
  // A group that cannot compact is copied to a new segment if its payloads are smaller than this.
  size_t copy_limit_bytes = size_t{128} << 20;
  // Entries are overdue if they remain while the log grows by this much after their copy was due.
  // At most 1/8 of the disk. See SharedLog::get_overdue_index.
  uint64_t overdue_margin_bytes = uint64_t{512} << 20;
  // Space that the log holds in a file, and releases when the disk is full so that deletions can
  // still be logged and applied. At most 1/8 of the disk.
  uint64_t reserve_bytes = uint64_t{256} << 20;
  // is_low_on_space is true below this much available space. At most 1/8 of the disk.
  uint64_t low_space_bytes = uint64_t{1} << 30;
};

}  // namespace reelfs::raft
