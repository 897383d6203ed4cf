#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/session/session.h"
#include "fuse/locks/fence_reporter.h"
#include "fuse/nodes/node_table.h"

namespace reelfs::fuse {

struct MountState;
class Request;

// Counts the fences of a mount whose last lost lock has been released.
using FenceEpoch = StrongId<struct FenceEpochTag, uint64_t>;

// True if `request`, in the kernel's format, changes a name or an attribute. Writes are
// checked when their handle has chosen its session.
[[nodiscard]] bool is_change_request(const char* request);

// A lock can protect any file, its holder can delegate to any process, and the servers accept every
// change of a mount's next session. So after a session has ended with a lock, the mount refuses all
// changes, write-backs and lock requests until every lost lock is unlocked or closed. It then
// discards the pages that can be dirty. See journal/design/mount-fence.md.
class LostLockFence {
 public:
  explicit LostLockFence(MountState& state) : state_(state), reporter_(state) {}

  // Must be called when `session` ends with a lock whose release is unconfirmed.
  void begin_fence(const client::Session& session);
  [[nodiscard]] bool is_active() const { return !locks_.empty() || !discarding_nodes_.empty(); }
  // Must be called when `request`, in the kernel's format, is dispatched. It can wait for a session
  // until after the fence, so the checks below use the returned epoch.
  [[nodiscard]] FenceEpoch record_request(const char* request);

  // These return kSessionExpired for a request that must be refused. They must follow the choice of
  // the session that would send it.
  Task<Status> check_change(const Request& request);
  [[nodiscard]] Status check_write_back(const Request& request, KernelNodeId node) const;
  // A blocking request fails too, because its caller can be the holder of the lost lock.
  Task<Status> check_lock_request(const Request& request);

  // Ends the lost locks that `unlock` covers, through whichever descriptor they were taken. If no
  // other remains, it returns after the discard, so that later stores are kept.
  Task<> record_unlock(InodeId inode, FileLock unlock);
  // The same for the close of a descriptor of the handle `id`.
  Task<> record_close(HandleId id, LockOwnerId owner);
  // Ends the lost locks of the handle `id`, which the kernel has released.
  void record_release(InodeId inode, HandleId id);

 private:
  struct LostRange {
    HandleId handle;
    FileLock lock;
  };

  [[nodiscard]] bool is_fenced(const Request& request) const;
  [[nodiscard]] std::vector<LostLockDescription> describe_locks() const;
  [[nodiscard]] std::set<KernelNodeId> list_possibly_dirty_nodes() const;
  void replace_ranges(InodeId inode, std::vector<LostRange> ranges);
  void start_discard();
  Task<> discard_pages(std::set<KernelNodeId> nodes);
  Task<> discard_pages_before_release();
  Task<> wait_for_discard();

  MountState& state_;
  FenceReporter reporter_;
  // No value is empty.
  std::map<InodeId, std::vector<LostRange>> locks_;
  FenceEpoch epoch_;
  // The nodes that have had no read or write since the start of a discard. Each future is set when
  // that discard has succeeded. The kernel then has no page of the node.
  std::map<KernelNodeId, Future<bool>> empty_nodes_;
  // The nodes whose discard after the last lost lock is incomplete.
  std::set<KernelNodeId> discarding_nodes_;
  WaitList discard_waiters_;
};

}  // namespace reelfs::fuse
