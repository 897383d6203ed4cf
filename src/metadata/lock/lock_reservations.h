// Lets the waiters for an inode's locks take them in the order of their requests.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "metadata/lock/lock_list.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// The locks of the waiters that were told of a release, until their SetLockRequest or a timeout. A
// reservation is not a lock: it delays other requests, and never changes their results.
class LockReservations {
 public:
  // Calls `notify_waiters` when a reservation ends without a grant.
  LockReservations(LeaderContext& leader, std::function<void(InodeId)> notify_waiters)
      : leader_(leader), notify_waiters_(std::move(notify_waiters)) {}

  // Fails if `lock` conflicts with a reservation.
  bool try_reserve_lock(InodeId inode, const FileLock& lock);
  // Delays a native request for `lock` by at most one timeout while it conflicts with the
  // reservation of an NFS waiter, which needs two more round trips than a native one.
  Task<> wait_for_nfs_reservations(InodeId inode, FileLock lock);
  // Ends the reservations for `lock`.
  void end_reservations(InodeId inode, const FileLock& lock, bool is_granted);

 private:
  // The second element is unique.
  using ReservationKey = std::pair<InodeId, uint64_t>;

  [[nodiscard]] bool has_conflict(InodeId inode, const FileLock& lock, bool is_nfs_only) const;
  Task<> expire_reservation(ReservationKey key);

  LeaderContext& leader_;
  std::function<void(InodeId)> notify_waiters_;
  std::map<ReservationKey, FileLock> reservations_;
  uint64_t reservation_count_ = 0;
  WaitList delayed_requests_;
};

}  // namespace reelfs::metadata::file
