#include "metadata/lock/lock_list.h"

#include <algorithm>

namespace reelfs::metadata::file {
namespace {

bool has_same_owner(const FileLock& left, const FileLock& right) {
  return left.session == right.session && left.owner == right.owner;
}

bool can_families_conflict(const FileLock& left, const FileLock& right) {
  // A gateway of release 0.2.0 leaves a native process id of 0, so the sessions are compared too.
  return left.family == right.family ||
         (left.session != right.session && (is_nfs_lock(left) || is_nfs_lock(right)));
}

bool has_overlap(const FileLock& left, const FileLock& right) {
  return left.first_byte <= right.last_byte && right.first_byte <= left.last_byte;
}

bool is_directly_before(const FileLock& left, const FileLock& right) {
  return right.first_byte > 0 && left.last_byte == right.first_byte - 1;
}

}  // namespace

bool is_nfs_lock(const FileLock& lock) {
  return lock.family == LockFamily::kByteRange && lock.process_id == kNfsProcessId;
}

bool do_locks_conflict(const FileLock& held, const FileLock& lock) {
  return lock.type != LockType::kUnlock && can_families_conflict(held, lock) &&
         !has_same_owner(held, lock) && has_overlap(held, lock) &&
         (held.type == LockType::kExclusive || lock.type == LockType::kExclusive);
}

std::optional<FileLock> find_conflicting_lock(const LockList& locks, const FileLock& lock) {
  for (const FileLock& held : locks) {
    if (do_locks_conflict(held, lock)) return held;
  }
  return std::nullopt;
}

LockType apply_lock(LockList& locks, FileLock lock) {
  LockType released_type = LockType::kUnlock;
  const FileLock requested = lock;
  LockList result;
  result.reserve(locks.size() + 2);
  for (const FileLock& held : locks) {
    const bool is_own = held.family == lock.family && has_same_owner(held, lock);
    const bool is_overlapping = has_overlap(held, requested);
    if (is_own && held.type == lock.type &&
        (is_overlapping || is_directly_before(held, requested) ||
         is_directly_before(requested, held))) {
      lock.first_byte = std::min(lock.first_byte, held.first_byte);
      lock.last_byte = std::max(lock.last_byte, held.last_byte);
    } else if (is_own && is_overlapping) {
      if (held.type > lock.type) released_type = std::max(released_type, held.type);
      if (held.first_byte < requested.first_byte) {
        result.emplace_back(held).last_byte = requested.first_byte - 1;
      }
      if (held.last_byte > requested.last_byte) {
        result.emplace_back(held).first_byte = requested.last_byte + 1;
      }
    } else {
      result.push_back(held);
    }
  }
  if (lock.type != LockType::kUnlock) result.push_back(lock);
  locks = std::move(result);
  return released_type;
}

}  // namespace reelfs::metadata::file
