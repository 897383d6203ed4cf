#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/types.h>

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "fuse/nodes/node_table.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

// The mount that a walk uses.
struct OwnMount {
  std::string mount_point;
  dev_t device = 0;
  uint32_t node_generation = 0;
};

// A directory entry. Its parent is opened by file handle, which needs CAP_DAC_READ_SEARCH but works
// while the parent's path changes, or else by path.
struct WalkEntry {
  std::optional<KernelNodeId> parent;
  // The components below the mount point.
  std::optional<std::vector<std::string>> parent_path;
  std::string name;
};

// System calls of the daemon on its own mount, which make the kernel move a directory's dentry.
struct MountWalk {
  // True if the thread waits for a lock of the kernel, or if /proc does not show its state.
  [[nodiscard]] bool is_blocked() const;

  WalkEntry destination;
  // It is renamed to `destination`. Without it `destination` is looked up.
  std::optional<WalkEntry> source;
  // The thread that makes the calls sets these.
  std::atomic<pid_t> thread_id = -1;
  // It differs if /proc belongs to another PID namespace.
  std::atomic<pid_t> proc_thread_id = -1;
  std::atomic<bool> has_opened_parents = false;
  // The result of the lookup, if the kernel supports file handles.
  std::optional<KernelNodeId> found_node;
};

// Makes `root` the working directory of the calling thread, which can cost a getattr.
bool enter_mount(const FileDescriptor& root);
// Opens the node `id` by file handle, in the mount of the working directory.
FileDescriptor open_node_in_current_mount(KernelNodeId id, uint32_t generation, int flags);
// Calls both.
FileDescriptor open_node(const FileDescriptor& root, KernelNodeId id, uint32_t generation,
                         int flags);
// Opens the node `id` without a lookup. The root always gets O_PATH, and any other node needs
// CAP_DAC_READ_SEARCH. Changes the working directory of the calling thread.
FileDescriptor open_own_node(const OwnMount& mount, KernelNodeId id, int flags = O_PATH);

inline std::string format_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/thread-self/fd/{}", file.get_value());
}

// Returns the path under which a thread of the daemon finds the file `id`; see size_refresh.h. The
// lookups of short_read.h have an `extra_length`, and equal names would wait for each other.
inline std::string format_own_file_path(const std::string& mount_point, KernelNodeId id,
                                        size_t extra_length = 0) {
  return fmt::format("{}/{:0{}}", mount_point, id.value, kMaximumNameLength + 1 + extra_length);
}

// Returns 0 or an errno. EXDEV means that a path has left `mount`.
int perform_mount_walk(const OwnMount& mount, MountWalk& walk);

}  // namespace reelfs::fuse
