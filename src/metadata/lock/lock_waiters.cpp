#include "metadata/lock/lock_waiters.h"

#include <algorithm>

namespace reelfs::metadata::file {

LockWaiters::Subscription::Subscription(LockWaiters& waiters, InodeId inode, const FileLock& lock,
                                        uint64_t sequence)
    : waiters_(waiters), entry_{inode, lock, sequence} {
  waiters_.index_.insert_entry(entry_);
  waiters_.subscriptions_[sequence] = this;
}

LockWaiters::Subscription::~Subscription() {
  waiters_.index_.erase_entry(entry_);
  waiters_.subscriptions_.erase(entry_.id);
}

Task<bool> LockWaiters::Subscription::wait_for_release(TimePoint deadline) {
  if (!is_notified_) co_await wakeup_.wait_for(deadline - get_loop().get_time());
  co_return is_notified_;
}

void LockWaiters::notify_release(InodeId inode, const FileLock& released) {
  std::vector<uint64_t> sequences;
  index_.find_overlap(inode, released, [&sequences](const LockIndex::Entry& entry) {
    sequences.push_back(entry.id);
    return false;
  });
  std::ranges::sort(sequences);
  for (const uint64_t sequence : sequences) {
    Subscription& subscription = *subscriptions_.at(sequence);
    index_.erase_entry(subscription.entry_);
    subscription.is_notified_ = true;
    subscription.wakeup_.notify_all();
  }
}

}  // namespace reelfs::metadata::file
