#pragma once

#include <sys/types.h>

#include <atomic>

#include "runtime/future.h"

namespace reelfs::fuse {

// A message to the kernel that a worker thread is sending.
class Notification {
 public:
  // The worker calls these around its system call.
  void record_start();
  void record_end() { proc_thread_id_ = kNotRunning; }

  // True if the worker waits for a lock of the kernel. If /proc does not show that, it is assumed
  // after one second.
  [[nodiscard]] bool is_blocked() const;
  [[nodiscard]] const Future<bool>& get_completion() const { return completion_; }

 private:
  static constexpr pid_t kNotRunning = -1;

  Future<bool> completion_;
  TimePoint creation_time_ = get_loop().get_time();
  // 0 if /proc does not show the worker.
  std::atomic<pid_t> proc_thread_id_ = kNotRunning;
};

}  // namespace reelfs::fuse
