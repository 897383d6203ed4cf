#include "fuse/kernel/notification.h"

#include "fuse/caller/own_thread.h"

namespace reelfs::fuse {

void Notification::record_start() {
  thread_local const pid_t kProcThreadId = read_own_proc_thread_id();
  proc_thread_id_ = kProcThreadId;
}

bool Notification::is_blocked() const {
  const pid_t thread_id = proc_thread_id_;
  return thread_id != kNotRunning &&
         is_own_thread_blocked(thread_id).value_or(get_loop().get_time() - creation_time_ >= 1s);
}

}  // namespace reelfs::fuse
