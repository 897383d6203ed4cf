#include "metadata/lock/lock_reservations.h"

#include "metadata/leader_context.h"

namespace reelfs::metadata::file {
namespace {

constexpr Duration kLockReservationTimeout = 100ms;

}  // namespace

bool LockReservations::try_reserve_lock(InodeId inode, const FileLock& lock) {
  if (reservations_.find_conflict(inode, lock)) return false;
  const LockIndex::Entry reservation{inode, lock, ++reservation_count_};
  reservations_.insert_entry(reservation);
  leader_.spawn_task(expire_reservation(reservation));
  return true;
}

Task<> LockReservations::expire_reservation(LockIndex::Entry reservation) {
  co_await sleep_for(kLockReservationTimeout);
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
  // The index ignores process_id, which the native front end changes only in a SetLockRequest.
  if (!reservations_.erase_lock(inode, lock)) return;
  delayed_requests_.notify_all();
  if (!is_granted) waiters_.notify_release(inode, lock);
}

}  // namespace reelfs::metadata::file
