#pragma once

#include <memory>

#include "base/ids.h"
#include "runtime/disk.h"

namespace reelfs::raft {

// The time at which one lane last ran, in a file that a reboot clears. The monotonic clock is that
// of the machine, so the next process can compare it with its own.
class DowntimeMarker {
 public:
  // With a null `volatile_disk`, no downtime is long.
  DowntimeMarker(Disk* volatile_disk, DiskId disk_id, LaneIndex lane);

  // True unless the marker was at most kMaximumShortDowntime old when it was opened.
  [[nodiscard]] bool was_downtime_long() const { return was_downtime_long_; }
  // A failure only makes the next downtime appear longer.
  void store_current_time();

 private:
  std::shared_ptr<File> file_;
  bool was_downtime_long_;
};

}  // namespace reelfs::raft
