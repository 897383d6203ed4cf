// Lets the waiters for an inode's locks take them in the order of their requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/lock/lock_waiters.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// The locks of the waiters that were told of a release, until their SetLockRequest or a timeout. A
// reservation is not a lock: it delays other requests, and only a claim changes their results.
class LockReservations {
 public:
  struct Claim {
    LockIndex::Entry reservation;
    // That of the inode when the claim began.
    uint64_t change_counter = 0;
  };

  // Notifies `waiters` when a reservation ends without a grant.
  LockReservations(LeaderContext& leader, LockWaiters& waiters)
      : leader_(leader), waiters_(waiters) {}

  // Fails if `lock` conflicts with a reservation.
  bool try_reserve_lock(InodeId inode, const FileLock& lock);
  // Delays a native request for `lock` by at most one timeout while it conflicts with the
  // reservation of an NFS waiter, which needs two more round trips than a native one.
  Task<> wait_for_nfs_reservations(InodeId inode, FileLock lock);
  // Reserves an exclusive `lock` while its NFS client reads the size again, unless `inode` has a
  // claim. Conflicting locks are denied meanwhile, because each append of their owners would make
  // the client start anew.
  void claim_lock(InodeId inode, const FileLock& lock, uint64_t change_counter);
  // Returns nullptr if `inode` has none.
  [[nodiscard]] const Claim* find_claim(InodeId inode) const;
  // Ends the reservations and the claim for `lock`.
  void end_reservations(InodeId inode, const FileLock& lock, bool is_granted);

 private:
  using Claimant = std::tuple<InodeId, SessionId, LockOwnerId>;
  struct ClaimTimeout {
    Duration timeout{};
    uint64_t reservation_id = 0;
  };

  Task<> forget_claim_timeout(Claimant claimant, uint64_t reservation_id);
  LockIndex::Entry add_reservation(InodeId inode, const FileLock& lock, Duration timeout);
  Task<> expire_reservation(LockIndex::Entry reservation, Duration timeout);

  LeaderContext& leader_;
  LockWaiters& waiters_;
  LockIndex reservations_;
  absl::flat_hash_map<InodeId, Claim> claims_;
  // Of the recent claims that have ended in no grant.
  absl::flat_hash_map<Claimant, ClaimTimeout> claim_timeouts_;
  uint64_t reservation_count_ = 0;
  WaitList delayed_requests_;
};

}  // namespace reelfs::metadata::file
