// What a FUSE request does not say about its caller.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "runtime/task.h"

namespace reelfs::fuse {

// Returns the text of /proc/<thread_id>/syscall once the thread is blocked. Returns an empty string
// if the thread cannot be inspected.
Task<std::string> read_system_call(pid_t thread_id);

// True if the thread belongs to the daemon.
[[nodiscard]] bool is_own_thread(pid_t thread_id);

// True if a signal is terminating the thread's process.
[[nodiscard]] bool is_thread_killed(pid_t thread_id);

// Waits until each thread has been seen blocked, or has used some CPU time. It has then left any
// short section of the kernel in which it was preempted.
Task<> wait_for_thread_progress(std::vector<pid_t> thread_ids);

}  // namespace reelfs::fuse
