#pragma once

#include <set>

#include "fuse/locks/process_inspector.h"

namespace reelfs::fuse {

// What the kernel's requests have said about the locks of one open file. The id of a caller outside
// the daemon's PID namespace is 0.
struct LockOrigin {
  InodeId inode;
  std::set<pid_t> requesting_processes;
  // A process, or one of its threads.
  pid_t opener = 0;
  // Those of the inode's other open files.
  std::set<pid_t> other_openers;
  // They have had the file open since the expiry. /proc omits a descriptor during its close.
  std::set<pid_t> sharing_processes;
  bool has_flock = false;
};

// The processes that hold the locks of one open file now: all that have that file open. A POSIX
// lock is not inherited, so a byte-range lock belongs to its requester while that has it open.
class LockHolders {
 public:
  // Both must outlive this object.
  LockHolders(ProcessInspector& inspector, const LockOrigin& origin);

  // True if the thread belongs to a holder or to a descendant of one. If a holder cannot be
  // identified, it is also true for every thread that cannot.
  [[nodiscard]] bool includes_thread(pid_t thread_id) const;
  // True if the requester or the opener is a holder, and has `inode` open with O_RDWR.
  [[nodiscard]] bool may_map_inode(InodeId inode) const;
  [[nodiscard]] const std::set<pid_t>& get_processes() const { return processes_; }

 private:
  [[nodiscard]] bool has_file_open(pid_t process_id) const;
  void add_if_file_is_open(pid_t thread_id);
  [[nodiscard]] bool has_inherited_file(pid_t process_id) const;

  ProcessInspector& inspector_;
  const LockOrigin& origin_;
  std::set<pid_t> processes_;
  bool has_unknown_process_ = false;
  bool is_inherited_ = false;
};

}  // namespace reelfs::fuse
