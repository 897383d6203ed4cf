#include "nfs/lock_waiters.h"

namespace reelfs::nfs {
namespace {

// A client that still waits repeats its request within a lease period.
constexpr Duration kWaiterTimeout = kNfsLeaseDuration + 5s;
constexpr Duration kReleasePollTimeout = 1s;
constexpr Duration kReleaseRetryDelay = 100ms;
// Further waiters get no notification, and poll.
constexpr size_t kMaximumWaiterCount = 4096;

}  // namespace

void LockWaiters::add_waiter(const NfsSessionId& session, InodeId inode, const FileLock& lock,
                             std::string notification) {
  const WaiterKey key{session, inode, lock.owner, lock.type, lock.first_byte, lock.last_byte};
  if (waiters_.size() >= kMaximumWaiterCount && !waiters_.contains(key)) return;
  Waiter waiter{lock, std::move(notification), get_loop().get_time() + kWaiterTimeout};
  if (waiters_.insert_or_assign(key, std::move(waiter)).second)
    tasks_.spawn_task(wait_for_release(key));
}

Task<> LockWaiters::wait_for_release(WaiterKey key) {
  const Waiter& waiter = waiters_.at(key);
  while (get_loop().get_time() < waiter.deadline) {
    const auto conflict = co_await gateway_.execute_request(
        TestLockRequest{std::get<InodeId>(key), waiter.lock, kReleasePollTimeout});
    if (metadata::has_transient_error(conflict)) {
      co_await sleep_for(kReleaseRetryDelay);
    } else if (!conflict || !*conflict) {
      tasks_.spawn_task(
          back_channels_.send_callback(std::get<NfsSessionId>(key), waiter.notification));
      break;
    }
  }
  waiters_.erase(key);
}

}  // namespace reelfs::nfs
