// Wakes the requests that wait for a file lock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/lock/lock_index.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata::file {

class LockWaiters {
 public:
  // Notices the releases that can end a conflict of its lock, for as long as it exists.
  class Subscription {
   public:
    // Waiters with a lower `sequence` are woken first.
    Subscription(LockWaiters& waiters, InodeId inode, const FileLock& lock, uint64_t sequence);
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription();

    // Returns false if there is no release until `deadline`.
    Task<bool> wait_for_release(TimePoint deadline);

   private:
    friend class LockWaiters;

    LockWaiters& waiters_;
    LockIndex::Entry entry_;
    bool is_notified_ = false;
    WaitList wakeup_;
  };

  uint64_t issue_sequence() { return ++last_sequence_; }
  // Wakes the waiters whose range and type conflict with `released`.
  void notify_release(InodeId inode, const FileLock& released);

 private:
  // The entries of the subscriptions that are not notified.
  LockIndex index_;
  absl::flat_hash_map<uint64_t, Subscription*> subscriptions_;
  uint64_t last_sequence_ = 0;
};

}  // namespace reelfs::metadata::file
