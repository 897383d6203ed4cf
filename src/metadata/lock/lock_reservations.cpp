#include "metadata/lock/lock_reservations.h"

#include <tuple>

#include "metadata/leader_context.h"

namespace reelfs::metadata::file {
namespace {

constexpr Duration kLockReservationTimeout = 100ms;

// Omits process_id, which the native front end changes only in a SetLockRequest.
auto get_reserved_fields(const FileLock& lock) {
  return std::tuple(lock.session, lock.owner, lock.family, lock.type, lock.first_byte,
                    lock.last_byte);
}

}  // namespace

bool LockReservations::has_conflict(InodeId inode, const FileLock& lock, bool is_nfs_only) const {
  for (auto position = reservations_.lower_bound({inode, 0});
       position != reservations_.end() && position->first.first == inode; ++position) {
    const FileLock& reserved = position->second;
    if ((!is_nfs_only || is_nfs_lock(reserved)) && do_locks_conflict(reserved, lock)) return true;
  }
  return false;
}

bool LockReservations::try_reserve_lock(InodeId inode, const FileLock& lock) {
  if (has_conflict(inode, lock, /*is_nfs_only=*/false)) return false;
  const ReservationKey key{inode, ++reservation_count_};
  reservations_.emplace(key, lock);
  leader_.spawn_task(expire_reservation(key));
  return true;
}

Task<> LockReservations::expire_reservation(ReservationKey key) {
  co_await sleep_for(kLockReservationTimeout);
  if (reservations_.erase(key) == 0) co_return;
  delayed_requests_.notify_all();
  notify_waiters_(key.first);
}

Task<> LockReservations::wait_for_nfs_reservations(InodeId inode, FileLock lock) {
  // The caller of an NFS request may be killed while it waits.
  if (is_nfs_lock(lock)) co_return;
  const TimePoint deadline = get_loop().get_time() + kLockReservationTimeout;
  while (has_conflict(inode, lock, /*is_nfs_only=*/true) && get_loop().get_time() < deadline)
    co_await delayed_requests_.wait_for(deadline - get_loop().get_time());
}

void LockReservations::end_reservations(InodeId inode, const FileLock& lock, bool is_granted) {
  const size_t old_count = reservations_.size();
  for (auto position = reservations_.lower_bound({inode, 0});
       position != reservations_.end() && position->first.first == inode;) {
    const bool is_equal = get_reserved_fields(position->second) == get_reserved_fields(lock);
    position = is_equal ? reservations_.erase(position) : std::next(position);
  }
  if (reservations_.size() == old_count) return;
  delayed_requests_.notify_all();
  if (!is_granted) notify_waiters_(inode);
}

}  // namespace reelfs::metadata::file
