#include "metadata/lock/lock_reservations.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::file {
namespace {

constexpr Duration kLockReservationTimeout = 100ms;
// The client first waits for all its outstanding requests. A killed caller delays others this long.
constexpr Duration kLockClaimTimeout = 2s;
// The timeout doubles with each claim that was too short for its client.
constexpr Duration kMaximumLockClaimTimeout = 32s;

}  // namespace

bool LockReservations::try_reserve_lock(InodeId inode, const FileLock& lock) {
  if (reservations_.find_conflict(inode, lock)) return false;
  add_reservation(inode, lock, kLockReservationTimeout);
  return true;
}

void LockReservations::claim_lock(InodeId inode, const FileLock& lock, uint64_t change_counter) {
  if (claims_.contains(inode)) return;
  const Claimant claimant{inode, lock.session, lock.owner};
  const Duration timeout = std::clamp(2 * claim_timeouts_[claimant].timeout, kLockClaimTimeout,
                                      kMaximumLockClaimTimeout);
  const LockIndex::Entry reservation = add_reservation(inode, lock, timeout);
  claims_[inode] = {reservation, change_counter};
  claim_timeouts_[claimant] = {timeout, reservation.id};
  leader_.spawn_task(forget_claim_timeout(claimant, reservation.id));
}

Task<> LockReservations::forget_claim_timeout(Claimant claimant, uint64_t reservation_id) {
  co_await sleep_for(2 * kMaximumLockClaimTimeout);
  const auto entry = claim_timeouts_.find(claimant);
  if (entry != claim_timeouts_.end() && entry->second.reservation_id == reservation_id)
    claim_timeouts_.erase(entry);
}

const LockReservations::Claim* LockReservations::find_claim(InodeId inode) const {
  const auto claim = claims_.find(inode);
  return claim == claims_.end() ? nullptr : &claim->second;
}

LockIndex::Entry LockReservations::add_reservation(InodeId inode, const FileLock& lock,
                                                   Duration timeout) {
  const LockIndex::Entry reservation{inode, lock, ++reservation_count_};
  reservations_.insert_entry(reservation);
  leader_.spawn_task(expire_reservation(reservation, timeout));
  return reservation;
}

Task<> LockReservations::expire_reservation(LockIndex::Entry reservation, Duration timeout) {
  co_await sleep_for(timeout);
  if (const Claim* const claim = find_claim(reservation.inode);
      claim != nullptr && claim->reservation.id == reservation.id) {
    claims_.erase(reservation.inode);
  }
  if (!reservations_.erase_entry(reservation)) co_return;
  delayed_requests_.notify_all();
  waiters_.notify_release(reservation.inode, reservation.lock);
}

Task<> LockReservations::wait_for_nfs_reservations(InodeId inode, FileLock lock) {
  // The caller of an NFS request may be killed while it waits.
  if (is_nfs_lock(lock)) co_return;
  const auto is_nfs_conflict = [&lock](const LockIndex::Entry& reservation) {
    return is_nfs_lock(reservation.lock) && do_locks_conflict(reservation.lock, lock);
  };
  const TimePoint deadline = get_loop().get_time() + kLockReservationTimeout;
  while (reservations_.find_overlap(inode, lock, is_nfs_conflict) != nullptr &&
         get_loop().get_time() < deadline)
    co_await delayed_requests_.wait_for(deadline - get_loop().get_time());
}

void LockReservations::end_reservations(InodeId inode, const FileLock& lock, bool is_granted) {
  if (is_granted) claim_timeouts_.erase(Claimant{inode, lock.session, lock.owner});
  if (const Claim* const claim = find_claim(inode);
      claim != nullptr && claim->reservation.lock == lock) {
    claims_.erase(inode);
  }
  // The index ignores process_id, which the native front end changes only in a SetLockRequest.
  if (!reservations_.erase_lock(inode, lock)) return;
  delayed_requests_.notify_all();
  if (!is_granted) waiters_.notify_release(inode, lock);
}

}  // namespace reelfs::metadata::file
