#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/session/session.h"
#include "fuse/locks/lock_holders.h"
#include "fuse/nodes/node_table.h"

namespace reelfs::fuse {

struct MountState;
struct SessionFile;

// True if `request`, in the kernel's format, changes a name or an attribute. Writes are
// checked when their handle has chosen its session.
[[nodiscard]] bool is_change_request(const char* request);

// A lock that has ended with its session stays in force on its mount until its holder unlocks it or
// closes its file. Meanwhile it excludes the mount's other processes, because they share the
// holder's pages. It can protect any file, and the servers accept every change of the next session,
// so the mount also refuses the changes of its holders. See journal/design/lost-locks.md.
class LostLockFence {
 public:
  explicit LostLockFence(MountState& state) : state_(state) {}

  // False if the checks below cannot fail now. Reads no /proc.
  [[nodiscard]] bool has_lost_locks();
  // These return kSessionExpired for a change that must not be made. They must follow the choice
  // of the session that would send it.
  Task<Status> check_caller(pid_t thread_id);
  // A write-back has no caller, so this checks every process that can have mapped the node.
  Task<Status> check_write_back(KernelNodeId node);
  // Precedes a request for `lock` in a later session. Returns kLockConflict if a lost lock excludes
  // it, and kSessionExpired if its own owner has lost some of these bytes.
  [[nodiscard]] Status check_lock_request(InodeId inode, const FileLock& lock);
  // Ends the lost locks that `unlock` covers, through whichever descriptor they were taken. It
  // first discards the holders' stores.
  Task<> release_locks(InodeId inode, FileLock unlock);
  // The same for the close of a descriptor, which also precedes the end of a flock.
  Task<> record_close(HandleId id, LockOwnerId owner, pid_t thread_id);
  // Finds the holders after an expiry, before they can close the locked files.
  Task<> identify_holders();
  // Makes the next check search for lost locks again.
  void invalidate_search() { searched_session_ = SessionId(); }

 private:
  struct LostLock {
    HandleId handle;
    std::weak_ptr<SessionFile> open;
    pid_t opener = 0;
    std::set<pid_t> sharing_processes;
  };

  void add_locks_of_ended_sessions();
  void add_sharing_process(HandleId id, pid_t process_id);
  [[nodiscard]] std::vector<LostLock> list_locks_of_inode(InodeId inode);
  [[nodiscard]] LockOrigin describe_origin(const LostLock& lock) const;
  Task<Status> check_holders(std::vector<pid_t> thread_ids, std::optional<InodeId> mapped_inode);

  MountState& state_;
  // The current session at the last search for lost locks, or SessionId() if there was none.
  SessionId searched_session_;
  std::vector<LostLock> locks_;
};

}  // namespace reelfs::fuse
