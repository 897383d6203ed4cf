// What a FUSE request does not say about its caller.
//
// A read of /proc/<id>/status takes a reference to the thread's address space. If the thread exits
// meanwhile, the reader unmaps its files, and waits for this mount to write them back. The event
// loop may therefore read that file only for a thread that waits for a reply.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "runtime/task.h"
#include "runtime/worker_pool.h"

namespace reelfs::fuse {

// False for a thread outside the daemon's PID namespace, whose id is 0, and for every thread if
// /proc belongs to another namespace.
[[nodiscard]] bool is_thread_visible(pid_t thread_id);
// True if every thread of the machine is visible, and its system call and stack are readable.
[[nodiscard]] bool can_inspect_all_threads();
// True if /proc denies the daemon access to a visible thread, as with the option hidepid.
[[nodiscard]] bool is_thread_hidden(pid_t thread_id);
// True if the thread is known to wait for a page of the page cache.
[[nodiscard]] bool is_waiting_for_page(pid_t thread_id);
// True if the thread is known to have CAP_DAC_OVERRIDE or CAP_DAC_READ_SEARCH.
[[nodiscard]] bool has_search_capability(pid_t thread_id);
// True if the thread is known to have neither.
[[nodiscard]] bool lacks_search_capability(pid_t thread_id);
// False if the thread is known to have neither in its permitted set. A worker of io_uring shows its
// own effective set, but runs each request with that of the submitter.
[[nodiscard]] bool may_gain_search_capability(pid_t thread_id);

// Returns the text of /proc/<thread_id>/syscall once the thread is blocked. Returns an empty string
// if the thread cannot be inspected.
Task<std::string> read_system_call(pid_t thread_id);

// Like read_system_call, but returns an empty string instead of a wait. Its result can be that of a
// 32-bit call for which may_be_32_bit_call is true.
std::string poll_system_call(pid_t thread_id);

// Returns the text of /proc/<thread_id>/stack, which only root may read, or an empty string. It is
// incomplete unless read_system_call has succeeded during the thread's current request.
std::string read_kernel_stack(pid_t thread_id);
// Like read_kernel_stack, but first waits until the thread sleeps.
Task<std::string> read_sleeping_stack(pid_t thread_id);

// False if any mount of the file system `device` in the thread's mount namespace has the option
// nosymfollow. A request does not identify the bind mount that its caller uses.
Task<bool> may_follow_symlinks(WorkerPool& pool, pid_t thread_id, dev_t device);

// True if the thread belongs to the daemon.
[[nodiscard]] bool is_own_thread(pid_t thread_id);

struct KilledThread {
  pid_t id = 0;
  // The signal may be for another thread of the process, until whose return this one keeps running.
  bool may_return_first = false;
  // Its requests are then read-aheads, which the kernel never interrupts.
  bool waits_for_page = false;
};

// Returns the threads whose process a signal is terminating.
Task<std::vector<KilledThread>> select_killed_threads(WorkerPool& pool,
                                                      std::vector<pid_t> thread_ids);

// Waits until each thread has been seen blocked or in user mode, or has used some CPU time. It has
// then left any short section of the kernel in which it was preempted.
Task<> wait_for_thread_progress(WorkerPool& pool, std::vector<pid_t> thread_ids);

}  // namespace reelfs::fuse
