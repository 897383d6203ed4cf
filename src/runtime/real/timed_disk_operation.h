#pragma once

#include "runtime/disk_monitor.h"
#include "runtime/real/boot_clock.h"

namespace reelfs {

// Reports its own lifetime to `monitor` as one operation.
class TimedDiskOperation {
 public:
  TimedDiskOperation(DiskMonitor& monitor, DiskOperationKind kind)
      : monitor_(monitor), kind_(kind), start_tick_(monitor.begin_operation()) {}
  TimedDiskOperation(const TimedDiskOperation&) = delete;
  TimedDiskOperation& operator=(const TimedDiskOperation&) = delete;
  ~TimedDiskOperation() {
    monitor_.finish_operation(start_tick_, kind_, read_boot_clock() - start_time_);
  }

 private:
  DiskMonitor& monitor_;
  DiskOperationKind kind_;
  DiskMonitor::Tick start_tick_;
  TimePoint start_time_ = read_boot_clock();
};

}  // namespace reelfs
