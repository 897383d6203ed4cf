#include "client/inode_locks.h"

#include <algorithm>

#include "client/open_inode.h"
#include "client/session.h"

namespace reelfs::client {
namespace {

constexpr Duration kLockPollTimeout = 1s;

}  // namespace

Task<Result<std::optional<FileLock>>> InodeLocks::set_lock(const OpenFile* file, FileLock lock) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  if (lock.type == LockType::kUnlock) co_return co_await send_change(lock);

  // Recorded first, because a request that is cancelled may still take effect.
  const Holder holder{lock.family, lock.owner, file};
  const bool is_new_holder = std::ranges::find(holders_, holder) == holders_.end();
  if (is_new_holder) holders_.push_back(holder);
  auto conflict = co_await send_change(lock);
  if (conflict && !*conflict) {
    inode_.invalidate_content();
  } else if (is_new_holder) {
    std::erase(holders_, holder);
  }
  co_return conflict;
}

Task<Result<std::optional<FileLock>>> InodeLocks::test_lock(FileLock lock, Duration wait_timeout) {
  lock.session = inode_.get_session().get_id();
  return inode_.get_session().call(TestLockRequest{inode_.get_id(), lock, wait_timeout});
}

Task<Status> InodeLocks::wait_for_release(FileLock lock, Interruption& interruption) {
  std::optional<Status> outcome;
  TaskScope scope;
  scope.spawn_task(poll_until_released(lock, outcome, interruption.waiters_));
  while (!interruption.is_requested()) {
    if (outcome) co_return std::move(*outcome);
    co_await interruption.waiters_.wait();
  }
  co_return make_error(ErrorCode::kInterrupted);
}

Task<Status> InodeLocks::release_owner(LockFamily family, LockOwnerId owner) {
  const bool is_holder = std::ranges::any_of(holders_, [&](const Holder& holder) {
    return holder.family == family && holder.owner == owner;
  });
  if (is_holder) CO_RETURN_IF_ERROR(co_await set_lock(nullptr, {.owner = owner, .family = family}));
  co_return Status();
}

Task<Status> InodeLocks::release_file(const OpenFile* file) {
  if (std::ranges::find(holders_, file, &Holder::file) == holders_.end()) co_return Status();
  const Semaphore::Permit permit = co_await mutex_.acquire();
  while (true) {
    const auto holder = std::ranges::find(holders_, file, &Holder::file);
    if (holder == holders_.end()) co_return Status();
    CO_RETURN_IF_ERROR(co_await send_change({.owner = holder->owner, .family = holder->family}));
  }
}

void InodeLocks::forget_file(const OpenFile* file) {
  for (Holder& holder : holders_) {
    if (holder.file == file) holder.file = nullptr;
  }
}

Task<Result<std::optional<FileLock>>> InodeLocks::send_change(FileLock lock) {
  co_await inode_.get_write_buffer().flush_segments();
  Session& session = inode_.get_session();
  lock.session = session.get_id();
  auto conflict = co_await session.call(SetLockRequest{.inode = inode_.get_id(), .lock = lock});
  const bool releases_all_locks =
      lock.type == LockType::kUnlock && lock.first_byte == 0 && lock.last_byte >= kMaximumFileSize;
  if (conflict && releases_all_locks) {
    std::erase_if(holders_, [&](const Holder& holder) {
      return holder.family == lock.family && holder.owner == lock.owner;
    });
  }
  co_return conflict;
}

Task<> InodeLocks::poll_until_released(FileLock lock, std::optional<Status>& outcome,
                                       WaitList& waiters) {
  while (!outcome) {
    auto conflict = co_await test_lock(lock, kLockPollTimeout);
    if (!conflict) {
      outcome = make_error(std::move(conflict.error()));
    } else if (!*conflict) {
      outcome = Status();
    }
  }
  waiters.notify_all();
}

}  // namespace reelfs::client
