#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>
#include <vector>

namespace reelfs::fuse {

// System calls of the daemon on its own mount, which make the kernel move a directory's dentry.
struct MountWalk {
  // True if the thread waits for a lock of the kernel, or if /proc does not show its state.
  [[nodiscard]] bool is_blocked() const;

  // The components below the mount point.
  std::vector<std::string> path;
  // Unless it is empty, this path is renamed to `path`. Otherwise `path` is looked up.
  std::vector<std::string> source_path;
  // The thread that makes the calls sets these.
  std::atomic<pid_t> thread_id = -1;
  // It differs if /proc belongs to another PID namespace.
  std::atomic<pid_t> proc_thread_id = -1;
  std::atomic<bool> has_opened_parents = false;
};

// Returns 0 or an errno. EXDEV means that a path has left the file system `device`.
int perform_mount_walk(const std::string& mount_point, dev_t device, MountWalk& walk);

}  // namespace reelfs::fuse
