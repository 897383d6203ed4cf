// A child process that shares the mount's device, and acts when the daemon cannot.
//
// The kernel starts the attribute timeout of a fill when the fill thread runs, which can be after
// the lease, and fstat and `..` depend on that timeout alone. So the supervisor invalidates the
// attributes of a late fill, which makes the kernel ignore the reply. That has no effect on an
// inode that the kernel lacks, so it is repeated until the fill has ended.
//
// The kernel fails a mount's calls when the last descriptor of its device is closed. But a thread
// that invalidates pages keeps the device open while it waits, uninterruptibly, for the daemon's
// reply to a read or a write-back. So the supervisor aborts the connection when the daemon dies,
// after it has fenced the unanswered changes; see fence_process.h.
//
// See journal/design/mount-supervisor.md.
#pragma once

#include <sys/types.h>

#include "base/result.h"
#include "fuse/kernel/fence_process.h"
#include "fuse/kernel/suspend_guard.h"
#include "fuse/nodes/node_table.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

struct SupervisorMemory;

class Supervisor {
 public:
  Supervisor(const MountOptions& options, client::Client& client)
      : options_(options), client_(client) {}
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  // Ends the process without an abort.
  ~Supervisor();

  // `device` is the mount's st_dev. Logs a warning if it fails, as it does for a user other than
  // root if /sys/fs/fuse/connections is not mounted.
  void start_process(int device_descriptor, dev_t device);
  // It is disabled at first, because another daemon can be serving the connection.
  void set_abort_enabled(bool is_enabled);

  // True if the process would store a loss mark, or send a fence, if the daemon exited now.
  [[nodiscard]] bool has_marks() const {
    return process_id_ != 0 && !fence_process_.get_table().get_marks().is_empty();
  }
  [[nodiscard]] bool has_marks_or_fences() const {
    return process_id_ != 0 && !fence_process_.get_table().is_empty();
  }

  // False unless the process has run recently and no suspend can begin within one lease.
  [[nodiscard]] bool permits_attribute_timeouts();
  // Precedes a reply with an attribute timeout. Requires permits_attribute_timeouts.
  void begin_fill(KernelNodeId node);
  // Requires that the fill has returned, and has been invalidated if it was late.
  void end_fill();

 private:
  Status fork_process(int device_descriptor, dev_t device);

  const MountOptions& options_;
  client::Client& client_;
  FenceProcess fence_process_;
  pid_t process_id_ = 0;
  // Shared with the process.
  SupervisorMemory* memory_ = nullptr;
  // Its close wakes the process.
  FileDescriptor exit_pipe_;
  // Wakes the process for the deadline of a fill.
  FileDescriptor fill_timer_;
  KernelTime fill_timer_expiry_ = KernelTime::min();
  SuspendGuard suspend_guard_;
};

}  // namespace reelfs::fuse
