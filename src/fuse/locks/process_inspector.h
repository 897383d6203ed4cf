#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"

namespace reelfs::fuse {

// What one process has open on a file system.
struct ProcessFiles {
  std::set<InodeId> inodes;
  std::map<InodeId, int> read_write_descriptors;
  // False if the daemon may not inspect the descriptors, or the process has exited.
  bool is_known = false;
};

// Reads the descriptors and the ancestors of processes from /proc, each only once. That can wait
// for this mount, so the event loop must not use it.
class ProcessInspector {
 public:
  // Ignores the files of other file systems than `device`.
  explicit ProcessInspector(dev_t device) : device_(device) {}

  const ProcessFiles& read_files(pid_t process_id);
  // Returns nothing unless `descriptor` of the process is open on `inode` with O_RDWR.
  [[nodiscard]] std::optional<bool> has_lease(pid_t process_id, int descriptor,
                                              InodeId inode) const;
  // Returns the process of the thread and its ancestors, or nothing if /proc does not show it.
  const std::vector<pid_t>& read_ancestry(pid_t thread_id);

 private:
  dev_t device_;
  std::map<pid_t, ProcessFiles> files_;
  std::map<pid_t, std::vector<pid_t>> ancestries_;
};

}  // namespace reelfs::fuse
