#include "metadata/lock/lock_operations.h"

#include "metadata/file/leader_state.h"
#include "metadata/lock/lock_rows.h"
#include "metadata/shard_leader.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

using LockReply = Result<std::optional<FileLock>>;

constexpr Duration kMaximumLockWait = 1s;

Status check_lock(const FileLock& lock) {
  if (lock.first_byte <= lock.last_byte && lock.type <= LockType::kExclusive &&
      lock.family <= LockFamily::kFlock) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument, "invalid lock: type={} family={} first_byte={} last_byte={}",
      static_cast<int>(lock.type), static_cast<int>(lock.family), lock.first_byte, lock.last_byte);
}

LockReply change_lock(storage::View& view, const SetLockRequest& request, size_t lock_limit) {
  ASSIGN_OR_RETURN(InodeRow row, load_inode(view, request.inode));
  LockList locks = row.was_ever_locked ? load_locks(view, request.inode) : LockList();
  const std::optional<FileLock> conflict = find_conflicting_lock(locks, request.lock);
  if (conflict && !is_bug_planted("file.ignore_lock_conflict")) return conflict;

  const size_t old_count = locks.size();
  apply_lock(locks, request.lock);
  if (locks.size() > std::max(old_count, lock_limit)) {
    return make_error(ErrorCode::kTooManyLocks, "inode {} has the maximum of {} locks",
                      request.inode, lock_limit);
  }
  store_locks(view, request.lock.session, request.inode, locks);
  if (!std::exchange(row.was_ever_locked, true)) view.put_row(make_inode_key(request.inode), row);
  return std::nullopt;
}

}  // namespace

Task<LockReply> set_lock(ShardLeader& leader, SetLockRequest request) {
  CO_RETURN_IF_ERROR(check_lock(request.lock));
  if (request.lock.session != request.id.session) {
    co_return make_error(ErrorCode::kInvalidArgument, "lock.session={} differs from id.session={}",
                         request.lock.session, request.id.session);
  }
  LockReservations& reservations = leader.get_files().get_lock_reservations();
  co_await reservations.wait_for_nfs_reservations(request.inode, request.lock);
  LockReply reply =
      co_await leader.mutate_inode(request.id, request.inode, [&](storage::View& view) {
        return change_lock(view, request, leader.get_options().files.lock_limit_per_inode);
      });
  const bool is_applied = reply && !*reply;
  reservations.end_reservations(request.inode, request.lock, is_applied);
  if (is_applied && request.lock.type != LockType::kExclusive) {
    leader.get_files().get_lock_signal(request.inode).notify_change();
  }
  co_return reply;
}

Task<LockReply> test_lock(ShardLeader& leader, TestLockRequest request) {
  CO_RETURN_IF_ERROR(check_lock(request.lock));
  const TimePoint deadline =
      get_loop().get_time() + std::clamp(request.wait_timeout, Duration(), kMaximumLockWait);
  LockSignal& signal = leader.get_files().get_lock_signal(request.inode);
  LockReservations& reservations = leader.get_files().get_lock_reservations();
  std::optional<FileLock> conflict;
  while (true) {
    const uint64_t change_count = signal.change_count;
    CO_ASSIGN_OR_RETURN(std::shared_ptr<LockSnapshot> locks,
                        co_await leader.get_files().get_lock_reader().read_locks(request.inode));
    conflict = locks->find_conflict(request.lock, conflict);
    const Duration remaining = deadline - get_loop().get_time();
    // Of waiters that exclude each other, all but one would only log a refusal.
    if (remaining <= Duration() ||
        (!conflict && reservations.try_reserve_lock(request.inode, request.lock)))
      co_return conflict;
    locks.reset();
    if (signal.change_count == change_count && !co_await signal.waiters.wait_for(remaining))
      co_return conflict;
  }
}

}  // namespace reelfs::metadata::file
