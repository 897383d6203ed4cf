#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>

#include "base/ids.h"

namespace reelfs::fuse {

// What one process has open on a file system.
struct ProcessFiles {
  std::set<InodeId> inodes;
  std::map<InodeId, int> read_write_descriptors;
};

// Reads the descriptors of processes from /proc, each only once. That can wait for this mount, so
// the event loop must not use it.
class ProcessInspector {
 public:
  // Ignores the files of other file systems than `device`.
  explicit ProcessInspector(dev_t device) : device_(device) {}

  const ProcessFiles& read_files(pid_t process_id);
  // Returns nothing unless `descriptor` of the process is open on `inode` with O_RDWR.
  [[nodiscard]] std::optional<bool> has_lease(pid_t process_id, int descriptor,
                                              InodeId inode) const;
  // True if `descriptor` of the thread is known to be closed, or open on another inode.
  [[nodiscard]] bool is_descriptor_closed(pid_t thread_id, int descriptor, InodeId inode) const;
  // Omits the daemon, and the processes that it may not inspect.
  std::set<pid_t> list_processes_with_file(InodeId inode);

 private:
  dev_t device_;
  std::map<pid_t, ProcessFiles> files_;
};

}  // namespace reelfs::fuse
