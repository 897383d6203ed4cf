#pragma once

#include <set>
#include <utility>

#include "fuse/locks/process_inspector.h"

namespace reelfs::fuse {

// The threads that have opened a locked file, and the other open files of its inode.
struct FileOpeners {
  pid_t locked_file_thread = 0;
  std::set<pid_t> other_threads;
};

// The processes that rely on the locks of one open file. That is the process that requested them,
// while it has the file open. A descriptor outlasts it after a fork, as in `flock 9`, and then they
// are all processes that have the inode open, except those known to have another open file.
class LockHolders {
 public:
  // `requesting_processes` has 0 for a process outside the daemon's PID namespace.
  LockHolders(InodeId locked_inode, std::set<pid_t> requesting_processes, FileOpeners openers)
      : locked_inode_(locked_inode),
        processes_(std::move(requesting_processes)),
        openers_(std::move(openers)) {}

  // Removes the processes that have exited or closed the file, and replaces the last one. After the
  // first call, only an exit causes that.
  void update_processes(ProcessInspector& inspector);
  // True if the thread belongs to a holder or to a descendant of one. If a holder cannot be
  // identified, it is also true for every thread that cannot.
  [[nodiscard]] bool includes_thread(ProcessInspector& inspector, pid_t thread_id) const;
  // True if a holder has `inode` open with O_RDWR.
  [[nodiscard]] bool may_map_inode(ProcessInspector& inspector, InodeId inode) const;

 private:
  [[nodiscard]] std::set<pid_t> find_sharing_processes(ProcessInspector& inspector) const;

  InodeId locked_inode_;
  std::set<pid_t> processes_;
  FileOpeners openers_;
  bool has_read_descriptors_ = false;
  bool has_unknown_process_ = false;
};

}  // namespace reelfs::fuse
