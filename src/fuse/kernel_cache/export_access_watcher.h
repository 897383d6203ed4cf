// The kernel answers access(2) from cached attributes. So directories get no attribute timeouts
// while the export is read-only and the kernel's file system is not. None outlasts the
// kWriteAccessLifetime of the last check.
#pragma once

#include "base/time.h"
#include "runtime/task_scope.h"

namespace reelfs::fuse {

struct MountState;

class ExportAccessWatcher {
 public:
  explicit ExportAccessWatcher(MountState& state) : state_(state) {}

  // Requires a session. The result covers timeouts that end within its lease.
  [[nodiscard]] bool permits_attribute_timeouts() const;
  // Asks the servers in the background, unless the last time was recent.
  void start_check_if_due();
  // The servers have refused a request of the kernel with kReadOnly.
  void record_refusal();
  void stop_checks() { tasks_.cancel_tasks(); }

 private:
  Task<> check_write_access();

  MountState& state_;
  TimePoint agreement_expiry_ = TimePoint::min();
  uint64_t refusal_count_ = 0;
  // The maximum during a check.
  TimePoint next_check_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace reelfs::fuse
