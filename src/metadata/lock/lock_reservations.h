// Lets the waiters for an inode's locks take them in the order of their requests.
#pragma once

#include "metadata/lock/lock_waiters.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// The locks of the waiters that were told of a release, until their SetLockRequest or a timeout. A
// reservation is not a lock: it delays other requests, and never changes their results.
class LockReservations {
 public:
  // Notifies `waiters` when a reservation ends without a grant.
  LockReservations(LeaderContext& leader, LockWaiters& waiters)
      : leader_(leader), waiters_(waiters) {}

  // Fails if `lock` conflicts with a reservation.
  bool try_reserve_lock(InodeId inode, const FileLock& lock);
  // Delays a native request for `lock` by at most one timeout while it conflicts with the
  // reservation of an NFS waiter, which needs two more round trips than a native one.
  Task<> wait_for_nfs_reservations(InodeId inode, FileLock lock);
  // Ends the reservations for `lock`.
  void end_reservations(InodeId inode, const FileLock& lock, bool is_granted);

 private:
  Task<> expire_reservation(LockIndex::Entry reservation);

  LeaderContext& leader_;
  LockWaiters& waiters_;
  LockIndex reservations_;
  uint64_t reservation_count_ = 0;
  WaitList delayed_requests_;
};

}  // namespace reelfs::metadata::file
