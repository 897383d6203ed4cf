#include "metadata/lock/lock_store.h"

#include <algorithm>

#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kMaximumLocksInSharedRow = 32;
// A reload costs milliseconds, so a cache that was smaller than the locks in use would saturate the
// lane. Above this multiple of the lock limit of one inode, only the idle inodes are evicted. A
// lock takes about 100 bytes.
constexpr size_t kEvictionThresholdFactor = 16;
constexpr Duration kEvictionInterval = 5min;

}  // namespace

void HeldLocks::replace_locks(const LockList& old_locks, const LockList& new_locks) {
  // apply_lock keeps the order, and appends, so this skips the locks that it has not changed.
  auto kept_end = new_locks.begin();
  for (const FileLock& lock : old_locks) {
    if (kept_end != new_locks.end() && *kept_end == lock) {
      ++kept_end;
      continue;
    }
    index_.erase_entry({inode_, lock});
    const auto count = lock_counts_.find({lock.session, lock.owner});
    if (--count->second == 0) lock_counts_.erase(count);
  }
  for (const FileLock& lock : std::span(kept_end, new_locks.end())) {
    record_coverage("file.lock_visited");
    index_.insert_entry({inode_, lock});
    ++lock_counts_[{lock.session, lock.owner}];
  }
  lock_count_ = lock_count_ - old_locks.size() + new_locks.size();
}

Result<LockStore::Change> LockStore::change_lock(storage::View& view, InodeId inode,
                                                 const FileLock& lock, bool may_have_locks) {
  LockRow row = may_have_locks ? load_lock_row(view, lock.session, inode) : LockRow();
  const std::optional<FileLock> conflict =
      row.division ? load_divided_locks(view, inode, *row.division)->find_conflict(lock)
                   : find_conflicting_lock(row.locks, lock);
  if (conflict && !is_bug_planted("file.ignore_lock_conflict")) return Change{conflict};

  const LockList old_locks = row.locks;
  const LockType released_type = apply_lock(row.locks, lock);
  const size_t old_count = row.division ? row.division->lock_count : old_locks.size();
  const size_t lock_limit = leader_.get_options().files.lock_limit_per_inode;
  if (old_count - old_locks.size() + row.locks.size() > std::max(old_count, lock_limit)) {
    return make_error(ErrorCode::kTooManyLocks, "inode {} has the maximum of {} locks", inode,
                      lock_limit);
  }
  store_changed_row(view, lock.session, inode, old_locks, row);
  return Change{.released_type = released_type};
}

LockList LockStore::release_session_locks(storage::View& view, SessionId session, InodeId inode) {
  LockRow row = load_lock_row(view, session, inode);
  LockList old_locks = row.locks;
  std::erase_if(row.locks, [&](const FileLock& lock) { return lock.session == session; });
  store_changed_row(view, session, inode, old_locks, row);
  std::erase_if(old_locks, [&](const FileLock& lock) { return lock.session != session; });
  return old_locks;
}

std::shared_ptr<const HeldLocks> LockStore::load_held_locks(storage::View& view, InodeId inode) {
  const LockRow row = load_lock_row(view, SessionId(), inode);
  return row.division ? load_divided_locks(view, inode, *row.division)
                      : std::make_shared<HeldLocks>(inode, row.locks);
}

std::shared_ptr<HeldLocks> LockStore::load_divided_locks(storage::View& view, InodeId inode,
                                                         const DividedLocksRow& division) {
  const auto cached = cache_.find(inode);
  if (cached != cache_.end() && cached->second.version == division.version) {
    cached->second.was_used = true;
    return cached->second.locks;
  }
  evict_idle_inodes();
  erase_cached_locks(inode);
  auto locks = std::make_shared<HeldLocks>(inode, load_all_locks(view, inode));
  cached_lock_count_ += locks->get_lock_count();
  cache_[inode] = {division.version, locks};
  return locks;
}

void LockStore::evict_idle_inodes() {
  const TimePoint now = get_loop().get_time();
  const size_t threshold =
      kEvictionThresholdFactor * leader_.get_options().files.lock_limit_per_inode;
  if (cached_lock_count_ <= threshold || now < next_eviction_time_) return;
  next_eviction_time_ = now + kEvictionInterval;
  std::vector<InodeId> idle_inodes;
  for (auto& [inode, cached] : cache_) {
    if (!std::exchange(cached.was_used, false)) idle_inodes.push_back(inode);
  }
  for (const InodeId inode : idle_inodes) erase_cached_locks(inode);
}

void LockStore::store_changed_row(storage::View& view, SessionId session, InodeId inode,
                                  const LockList& old_locks, LockRow& row) {
  if (!row.division) {
    store_lock_row(view, session, inode, row);
    if (!row.locks.empty() && leader_.get_router().get_map().feature_version >= kFeatureVersion5 &&
        (row.locks.size() > kMaximumLocksInSharedRow ||
         should_force_path("file.divide_lock_row"))) {
      divide_lock_row(view, inode, row.locks);
    }
    return;
  }
  auto& [version, lock_count] = *row.division;
  const uint64_t old_version = std::exchange(version, get_loop().generate_random());
  lock_count = lock_count - old_locks.size() + row.locks.size();
  store_lock_row(view, session, inode, row);
  const auto cached = cache_.find(inode);
  if (cached == cache_.end() || cached->second.version != old_version || lock_count == 0) {
    erase_cached_locks(inode);
    return;
  }
  cached->second.version = version;
  cached->second.locks->replace_locks(old_locks, row.locks);
  cached_lock_count_ = cached_lock_count_ - old_locks.size() + row.locks.size();
}

void LockStore::erase_cached_locks(InodeId inode) {
  if (const auto cached = cache_.extract(inode))
    cached_lock_count_ -= cached.mapped().locks->get_lock_count();
}

}  // namespace reelfs::metadata::file
