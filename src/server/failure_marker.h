#pragma once

#include "runtime/disk.h"

namespace reelfs::server {

// Keeps a data disk failing, and so dead, once it has died of read errors. Its rebuild empties it,
// after which no read would show the fault. The operator accepts the disk by deleting a file.
class FailureMarker {
 public:
  explicit FailureMarker(Disk& disk) : disk_(disk) {}

  // Blocks. Called before the disk serves, and then more often than DiskMonitor::kHoldTime.
  void update_marker(bool is_disk_dead, uint64_t read_error_count);

 private:
  Disk& disk_;
  bool is_marked_ = false;
  bool is_stored_ = false;
  // The errors from before the deletion of the file.
  uint64_t accepted_error_count_ = 0;
};

}  // namespace reelfs::server
