#include "metadata/lock/lock_operations.h"

#include "base/hash.h"
#include "metadata/file/leader_state.h"
#include "metadata/shard_leader.h"
#include "protocol/nfs_types.h"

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

// Only writers without a lock can have changed the size during the owner's `claim`, if it has one.
bool is_size_current(const CachedSize& cached, const FileLock& lock, const InodeRow& row,
                     const LockReservations::Claim* claim) {
  if (claim != nullptr && claim->reservation.lock == lock &&
      cached.change_counter >= claim->change_counter) {
    return true;
  }
  // The client may have learned another size in between.
  const bool has_shrunk = cached.change_counter < row.shrunk_change_counter;
  if (cached.size == row.size && !has_shrunk) return true;
  if (lock.covers_whole_file()) return false;
  // An old size does not affect the bytes that have existed all along, or that never have.
  return (!has_shrunk && lock.last_byte < cached.size) ||
         lock.first_byte >= std::max(cached.size, row.size);
}

// Sets released.type to LockStore::Change::released_type.
LockReply change_lock(storage::View& view, LeaderState& files, const SetLockRequest& request,
                      FileLock& released) {
  ASSIGN_OR_RETURN(InodeRow row, load_inode(view, request.inode));
  LockReservations& reservations = files.get_lock_reservations();
  const LockReservations::Claim* const claim = reservations.find_claim(request.inode);
  if (claim != nullptr && do_locks_conflict(claim->reservation.lock, request.lock))
    return claim->reservation.lock;
  ASSIGN_OR_RETURN(
      const LockStore::Change change,
      files.get_lock_store().change_lock(view, request.inode, request.lock, row.was_ever_locked));
  if (change.conflict) return change.conflict;
  if (request.cached_size && !is_size_current(*request.cached_size, request.lock, row, claim)) {
    if (request.postpones_size_refresh) return make_error(NfsStatus::kDelay);
    reservations.claim_lock(request.inode, request.lock, row.change_counter);
    return make_error(NfsStatus::kNotSame);
  }
  if (!std::exchange(row.was_ever_locked, true)) view.put_row(make_inode_key(request.inode), row);
  released.type = change.released_type;
  return std::nullopt;
}

// The waiters with one key have the same conflicts, unless their owners have locks on the inode.
LockKey make_waiter_queue_key(InodeId inode, const FileLock& lock) {
  const FileLock range{.family = lock.family,
                       .first_byte = lock.first_byte,
                       .last_byte = lock.last_byte,
                       .process_id = is_nfs_lock(lock) ? kNfsProcessId : kUnknownProcessId};
  return {LockScope::kPlanning, inode, compute_keyed_hash({}, encode_value(range))};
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
  // The copy of the request that has made the change notifies the waiters.
  FileLock released = request.lock;
  released.type = LockType::kUnlock;
  const auto change = [&](storage::View& view) {
    return change_lock(view, leader.get_files(), request, released);
  };
  LockReply reply = co_await leader.mutate_inode(request.id, request.inode, change,
                                                 /*changes_leased_values=*/false);
  if (reply || find_nfs_status(reply.error()) != NfsStatus::kNotSame)
    reservations.end_reservations(request.inode, request.lock, /*is_granted=*/reply && !*reply);
  leader.get_files().get_lock_waiters().notify_release(request.inode, released);
  co_return reply;
}

Task<LockReply> test_lock(ShardLeader& leader, TestLockRequest request) {
  CO_RETURN_IF_ERROR(check_lock(request.lock));
  const TimePoint deadline =
      get_loop().get_time() + std::clamp(request.wait_timeout, Duration(), kMaximumLockWait);
  LeaderState& files = leader.get_files();
  const InodeId inode = request.inode;
  const FileLock& lock = request.lock;
  const uint64_t sequence = files.get_lock_waiters().issue_sequence();
  LockHolder queue_position(leader.get_locks(), {.tie_breaker = sequence});
  bool is_queued = false;
  while (true) {
    std::optional<LockWaiters::Subscription> releases(std::in_place, files.get_lock_waiters(),
                                                      inode, lock, sequence);
    CO_ASSIGN_OR_RETURN(const LockTestResult test,
                        co_await files.get_lock_reader().test_lock(inode, lock));
    const Duration remaining = deadline - get_loop().get_time();
    // Of waiters that exclude each other, all but one would only log a refusal.
    if (remaining <= Duration() ||
        (!test.conflict && files.get_lock_reservations().try_reserve_lock(inode, lock)))
      co_return test.conflict;
    if (lock.type == LockType::kExclusive && !test.is_holder && !std::exchange(is_queued, true)) {
      // A release wakes only the first of a queue. The others test again at their deadline.
      releases.reset();
      static_cast<void>(co_await queue_position.acquire_locks(
          {{make_waiter_queue_key(inode, lock), LockMode::kExclusive}}, WaitPolicy::kWaitForAny,
          remaining));
    } else if (!co_await releases->wait_for_release(deadline)) {
      co_return test.conflict;
    }
  }
}

}  // namespace reelfs::metadata::file
