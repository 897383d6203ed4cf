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

// A lock can protect any file, and the servers accept every change of a mount's next session. So
// the mount refuses the changes of the processes that have lost an exclusive lock in an expiry, and
// of their descendants, until they unlock or close its descriptor. See
// journal/design/lock-covers-other-files.md.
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
  // Must precede an unlock or a close of `open`, so that its fence sees the holder's stores.
  Task<> collect_fenced_stores(const SessionFile& open);
  // Makes the next check search for lost locks again.
  void invalidate_search() { searched_session_ = SessionId(); }
  // Finds the holders after an expiry, before other processes open the locked files.
  Task<> identify_holders();

 private:
  struct LostLock {
    std::weak_ptr<SessionFile> open;
    LockHolders holders;
  };

  void add_locks_of_ended_sessions();
  // True while the process holds the same ranges again in the current session.
  [[nodiscard]] bool is_reacquired(const LostLock& lock) const;
  Task<Status> check_holders(std::vector<pid_t> thread_ids, std::optional<InodeId> mapped_inode);

  MountState& state_;
  // The current session at the last search for lost locks, or SessionId() if there was none.
  SessionId searched_session_;
  std::vector<std::shared_ptr<LostLock>> locks_;
};

}  // namespace reelfs::fuse
