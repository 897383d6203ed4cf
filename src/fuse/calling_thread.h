// What a FUSE request does not say about its caller.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string>
#include <vector>

#include "fuse/node_table.h"
#include "runtime/task.h"

namespace reelfs::fuse {

// Returns the text of /proc/<thread_id>/syscall once the thread is blocked. Returns an empty string
// if the thread cannot be inspected.
Task<std::string> read_system_call(pid_t thread_id);

// True if a signal is terminating the thread's process.
[[nodiscard]] bool is_thread_killed(pid_t thread_id);

// Waits until each thread has been seen blocked, or has used some CPU time. It has then left any
// short section of the kernel in which it was preempted.
Task<> wait_for_thread_progress(std::vector<pid_t> thread_ids);

// The kernel looks up the source of a rename and then its destination. If both give one node, it
// returns success and sends no request. That is wrong if another client made the same rename
// between the lookups, because both callers then succeed.
class RenameRaceDetector {
 public:
  // Records a successful lookup. Returns true if its thread is in a rename, and its previous lookup
  // found `inode` under another name. The reply must then carry a node of its own.
  Task<bool> record_lookup(pid_t thread_id, const KernelName& name, InodeId inode);
  void forget_thread(pid_t thread_id);

 private:
  struct Lookup {
    KernelName name;
    InodeId inode;
  };

  [[nodiscard]] bool is_second_name(pid_t thread_id, const KernelName& name, InodeId inode) const;

  // The last lookup of each thread. Two generations bound the memory that exited threads occupy.
  absl::flat_hash_map<pid_t, Lookup> current_lookups_;
  absl::flat_hash_map<pid_t, Lookup> older_lookups_;
};

}  // namespace reelfs::fuse
