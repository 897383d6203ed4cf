// The kernel fails a mount's calls when the last descriptor of its device is closed. But a thread
// that invalidates pages keeps the device open while it waits, uninterruptibly, for the daemon's
// reply to a read or a write-back. A daemon that dies at that moment never finishes its exit, and
// every caller blocks. So a child process aborts the connection when the daemon dies.
#pragma once

#include <sys/types.h>

#include <memory>

#include "base/result.h"

namespace reelfs::fuse {

class ConnectionWatchdog {
 public:
  // `device` is the mount's st_dev. Fails for a user other than root if
  // /sys/fs/fuse/connections is not mounted.
  static Result<std::unique_ptr<ConnectionWatchdog>> start_watchdog(dev_t device);
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ConnectionWatchdog& operator=(const ConnectionWatchdog&) = delete;
  // Ends the child process without an abort.
  ~ConnectionWatchdog();

 private:
  explicit ConnectionWatchdog(pid_t process_id) : process_id_(process_id) {}

  pid_t process_id_;
};

}  // namespace reelfs::fuse
