// Changes and searches the stored locks of a shard, in steps.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/time.h"
#include "metadata/lock/lock_index.h"
#include "metadata/lock/lock_rows.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// All locks of one inode.
class HeldLocks {
 public:
  HeldLocks(InodeId inode, const LockList& locks) : inode_(inode) { replace_locks({}, locks); }

  void replace_locks(const LockList& old_locks, const LockList& new_locks);

  [[nodiscard]] std::optional<FileLock> find_conflict(const FileLock& lock) const {
    return index_.find_conflict(inode_, lock);
  }
  // True if the owner of `lock` has any lock.
  [[nodiscard]] bool has_owner(const FileLock& lock) const {
    return lock_counts_.contains({lock.session, lock.owner});
  }
  [[nodiscard]] size_t get_lock_count() const { return lock_count_; }

 private:
  InodeId inode_;
  LockIndex index_;
  absl::flat_hash_map<std::pair<SessionId, LockOwnerId>, size_t> lock_counts_;
  size_t lock_count_ = 0;
};

// An inode with few locks has them in one row. Beyond that each session has a row, and conflicts
// are searched in a cached copy. DividedLocksRow::version validates it, so a step that is restarted
// or discarded after a change only causes a reload.
class LockStore {
 public:
  struct Change {
    // If set, nothing has changed.
    std::optional<FileLock> conflict;
    // The strongest type that was released or downgraded in the requested range.
    LockType released_type = LockType::kUnlock;
  };

  explicit LockStore(LeaderContext& leader) : leader_(leader) {}

  // Without `may_have_locks`, this reads nothing.
  Result<Change> change_lock(storage::View& view, InodeId inode, const FileLock& lock,
                             bool may_have_locks);
  // Returns the released locks.
  LockList release_session_locks(storage::View& view, SessionId session, InodeId inode);
  // The result is current until the next change.
  std::shared_ptr<const HeldLocks> load_held_locks(storage::View& view, InodeId inode);

 private:
  struct CachedLocks {
    uint64_t version = 0;
    std::shared_ptr<HeldLocks> locks;
    // Since the last eviction.
    bool was_used = true;
  };

  std::shared_ptr<HeldLocks> load_divided_locks(storage::View& view, InodeId inode,
                                                const DividedLocksRow& division);
  // `old_locks` are those that `row` had when it was loaded.
  void store_changed_row(storage::View& view, SessionId session, InodeId inode,
                         const LockList& old_locks, LockRow& row);
  void evict_idle_inodes();
  void erase_cached_locks(InodeId inode);

  LeaderContext& leader_;
  absl::flat_hash_map<InodeId, CachedLocks> cache_;
  size_t cached_lock_count_ = 0;
  TimePoint next_eviction_time_ = TimePoint::min();
};

}  // namespace reelfs::metadata::file
