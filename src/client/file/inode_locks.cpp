#include "client/file/inode_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "client/file/open_inode.h"
#include "client/session/session.h"
#include "runtime/future.h"

namespace reelfs::client {
namespace {

constexpr Duration kLockPollTimeout = 1s;
// While a lock passes from holder to holder, other waiters exist, and their polls delay it. Each
// further holder adds this much to the longest pause between two polls.
constexpr Duration kPollDelayPerHolder = 500ms;
constexpr int kHolderChangesWithoutDelay = 3;
constexpr Duration kMaximumPollDelay = 4s;
constexpr Duration kReleaseRetryInterval = 2s;
constexpr Duration kReleaseBypassDelay = 2s;

bool has_same_owner(const FileLock& left, const FileLock& right) {
  return left.family == right.family && left.owner == right.owner;
}

bool has_common_byte(const FileLock& left, const FileLock& right) {
  return left.first_byte <= right.last_byte && right.first_byte <= left.last_byte;
}

Task<> store_permit(Semaphore& mutex, Future<Semaphore::Permit> permit) {
  permit.set_value(co_await mutex.acquire());
}

}  // namespace

InodeLocks::QueuedRequest::QueuedRequest(InodeLocks& locks, FileLock lock,
                                         Interruption& interruption)
    : locks_(locks), lock_(lock), interruption_(interruption) {
  locks_.queue_.push_back(*this);
}

InodeLocks::QueuedRequest::~QueuedRequest() {
  locks_.queue_.erase(locks_.queue_.iterator_to(*this));
  if (QueuedRequest* next = locks_.find_oldest_request(lock_))
    next->interruption_.waiters_.notify_all();
}

Task<Status> InodeLocks::QueuedRequest::wait_until_oldest() {
  // An older request may be waiting for a lock of this owner.
  const auto is_own_range = [this](const HeldRange& range) {
    return has_same_owner(range.lock, lock_);
  };
  while (locks_.find_oldest_request(lock_) != this &&
         std::ranges::none_of(locks_.ranges_, is_own_range)) {
    if (interruption_.is_requested()) co_return make_error(ErrorCode::kInterrupted);
    co_await interruption_.waiters_.wait();
  }
  co_return Status();
}

void InodeLocks::QueuedRequest::record_conflict(const FileLock& conflict) {
  const bool has_changed = last_conflict_ && (last_conflict_->session != conflict.session ||
                                              last_conflict_->owner != conflict.owner);
  holder_change_count_ = has_changed ? holder_change_count_ + 1 : 0;
  last_conflict_ = conflict;
}

Duration InodeLocks::QueuedRequest::choose_poll_delay() const {
  const Duration limit = std::min(
      (holder_change_count_ - kHolderChangesWithoutDelay) * kPollDelayPerHolder, kMaximumPollDelay);
  return limit > Duration() ? Duration(get_loop().generate_random() % limit.count()) : Duration();
}

InodeLocks::QueuedRequest* InodeLocks::find_oldest_request(const FileLock& lock) {
  const auto request = std::ranges::find_if(queue_, [&](const QueuedRequest& other) {
    return other.lock_.family == lock.family && other.lock_.type == lock.type &&
           other.lock_.first_byte == lock.first_byte && other.lock_.last_byte == lock.last_byte;
  });
  return request == queue_.end() ? nullptr : &*request;
}

Task<Result<std::optional<FileLock>>> InodeLocks::set_lock(const OpenFile* file, FileLock lock,
                                                           LockGrantHandler on_grant) {
  const bool acquires = lock.type != LockType::kUnlock;
  const auto is_own_range = [lock](const HeldRange& range) {
    return has_same_owner(range.lock, lock);
  };
  const Semaphore::Permit permit =
      co_await (acquires ? mutex_.acquire() : acquire_release_permit(is_own_range));
  const HeldRange change{.lock = lock, .file = file, .request_time = get_loop().get_time()};
  // Recorded first, because a request that is cancelled may still take effect.
  if (acquires) ranges_.emplace_back(change).is_pending = true;
  auto conflict = co_await send_change(lock);
  const bool is_applied = conflict && !*conflict;
  Status status;
  if (is_applied && acquires) {
    inode_.invalidate_content();
    if (on_grant) status = co_await run_grant_handler(lock, on_grant);
    // The end of the session has not counted this range as lost.
    if (status) status = inode_.get_session().check_not_ended();
  }
  if (acquires) ranges_.pop_back();
  if (!status) {
    co_await undo_grant(file, lock);
    co_return make_error(std::move(status.error()));
  }
  if (is_applied) apply_change(change);
  co_return conflict;
}

Task<Status> InodeLocks::run_grant_handler(FileLock lock, const LockGrantHandler& on_grant) {
  handled_grant_ = lock;
  absl::Cleanup end_bypass = [this] { handled_grant_.reset(); };
  const Status status = co_await on_grant();
  std::move(end_bypass).Invoke();
  // Waits for a release that has bypassed mutex_.
  const Semaphore::Permit permit = co_await bypass_mutex_.acquire();
  co_return status;
}

Task<Semaphore::Permit> InodeLocks::acquire_release_permit(RangePredicate is_released) {
  const auto is_shared_with_grant = [&](const HeldRange& range) {
    return has_same_owner(range.lock, *handled_grant_) &&
           (range.is_abandoned || is_released(range));
  };
  const Future<Semaphore::Permit> permit;
  TaskScope scope;
  scope.spawn_task(store_permit(mutex_, permit));
  while (!co_await permit.wait_for(kReleaseBypassDelay)) {
    if (!handled_grant_) continue;
    Semaphore::Permit bypass = co_await bypass_mutex_.acquire();
    if (handled_grant_ && std::ranges::none_of(ranges_, is_shared_with_grant)) co_return bypass;
  }
  co_return permit.take_ready_value();
}

Task<Result<std::optional<FileLock>>> InodeLocks::test_lock(FileLock lock, Duration wait_timeout) {
  lock.session = inode_.get_session().get_id();
  return inode_.get_session().call(TestLockRequest{inode_.get_id(), lock, wait_timeout});
}

Task<Status> InodeLocks::wait_for_release(FileLock lock, Interruption& interruption) {
  QueuedRequest& request = *std::ranges::find_if(queue_, [&](const QueuedRequest& queued) {
    return &queued.interruption_ == &interruption && queued.lock_ == lock;
  });
  std::optional<Status> outcome;
  TaskScope scope;
  scope.spawn_task(poll_until_released(request, outcome));
  while (!interruption.is_requested()) {
    if (outcome) co_return std::move(*outcome);
    co_await interruption.waiters_.wait();
  }
  co_return make_error(ErrorCode::kInterrupted);
}

Task<Status> InodeLocks::release_owner(LockFamily family, LockOwnerId owner,
                                       std::optional<LockType> kept_type) {
  return release_ranges([family, owner, kept_type](const HeldRange& range) {
    return range.lock.type != kept_type &&
           has_same_owner(range.lock, {.owner = owner, .family = family});
  });
}

Task<Status> InodeLocks::release_file(const OpenFile* file) {
  return release_ranges([file](const HeldRange& range) { return range.file == file; });
}

void InodeLocks::forget_file(const OpenFile* file) {
  for (HeldRange& range : ranges_) {
    if (range.file == file) range.file = nullptr;
  }
}

bool InodeLocks::has_locks_of(const OpenFile* file) const {
  return std::ranges::find(ranges_, file, &HeldRange::file) != ranges_.end();
}

bool InodeLocks::has_granted_locks() const {
  return !std::ranges::all_of(ranges_, &HeldRange::is_pending);
}

bool InodeLocks::is_downgrade(const FileLock& lock) const {
  return lock.type == LockType::kShared &&
         std::ranges::any_of(list_replaced_ranges(lock), [](const HeldRange& range) {
           return range.lock.type == LockType::kExclusive;
         });
}

std::vector<FileLock> InodeLocks::list_locks(const OpenFile* file) const {
  std::vector<FileLock> locks;
  for (const HeldRange& range : ranges_) {
    if (range.file == file && !range.is_abandoned && !range.is_pending) locks.push_back(range.lock);
  }
  return locks;
}

std::vector<uint64_t> InodeLocks::list_boundaries() const {
  std::vector<uint64_t> offsets;
  for (const HeldRange& range : ranges_) {
    if (range.lock.type != LockType::kExclusive) continue;
    offsets.push_back(range.lock.first_byte);
    if (range.lock.last_byte < kMaximumFileSize) offsets.push_back(range.lock.last_byte + 1);
  }
  return offsets;
}

Task<Status> InodeLocks::release_ranges(RangePredicate is_released) {
  if (std::ranges::none_of(ranges_, is_released)) co_return Status();
  const Semaphore::Permit permit = co_await acquire_release_permit(is_released);
  for (HeldRange& range : ranges_) range.is_abandoned |= is_released(range);
  co_return co_await release_abandoned_ranges();
}

// Also keeps the inode held.
Task<> InodeLocks::repeat_release(std::shared_ptr<OpenInode> inode) {
  InodeLocks& locks = inode->get_locks();
  co_await sleep_for(kReleaseRetryInterval);
  const Semaphore::Permit permit = co_await locks.mutex_.acquire();
  locks.is_repeating_release_ = false;
  static_cast<void>(co_await locks.release_abandoned_ranges());
}

Task<Status> InodeLocks::release_abandoned_ranges() {
  while (true) {
    const auto range = std::ranges::find_if(ranges_, &HeldRange::is_abandoned);
    if (range == ranges_.end()) co_return Status();
    FileLock unlock{.owner = range->lock.owner, .family = range->lock.family};
    if (std::ranges::any_of(ranges_, [&](const HeldRange& other) {
          return !other.is_abandoned && has_same_owner(other.lock, unlock);
        })) {
      unlock.first_byte = range->lock.first_byte;
      unlock.last_byte = range->lock.last_byte;
    }
    if (auto reply = co_await send_change(unlock); !reply) {
      if (!inode_.get_session().has_ended() && !std::exchange(is_repeating_release_, true)) {
        inode_.spawn_session_task(repeat_release(inode_.shared_from_this()));
      }
      co_return make_error(std::move(reply.error()));
    }
    apply_change({unlock});
  }
}

std::vector<InodeLocks::HeldRange> InodeLocks::list_replaced_ranges(const FileLock& lock) const {
  std::vector<HeldRange> replaced_ranges;
  for (HeldRange range : ranges_) {
    if (!has_same_owner(range.lock, lock) || !has_common_byte(range.lock, lock)) continue;
    range.lock.first_byte = std::max(range.lock.first_byte, lock.first_byte);
    range.lock.last_byte = std::min(range.lock.last_byte, lock.last_byte);
    replaced_ranges.push_back(range);
  }
  return replaced_ranges;
}

Task<> InodeLocks::undo_grant(const OpenFile* file, FileLock lock) {
  const std::vector<HeldRange> replaced_ranges = list_replaced_ranges(lock);
  apply_change({lock, file, /*is_abandoned=*/true});
  for (const HeldRange& range : replaced_ranges) apply_change(range);
  for (const HeldRange& range : replaced_ranges) {
    if (range.lock.type == lock.type || range.is_abandoned) continue;
    const auto conflict = co_await send_change(range.lock);
    // Another owner has used the downgrade. The caller must not write as if it were still alone.
    if (range.lock.type == LockType::kExclusive && (!conflict || *conflict)) {
      inode_.record_lost_write(ErrorCode::kIoError);
    }
  }
  static_cast<void>(co_await release_abandoned_ranges());
}

Task<Result<std::optional<FileLock>>> InodeLocks::send_change(FileLock lock) {
  co_await inode_.get_write_buffer().flush_segments();
  Session& session = inode_.get_session();
  // A lock that is released or downgraded may have protected other files.
  TimePoint lock_time = TimePoint::max();
  for (const HeldRange& range : ranges_) {
    if (lock.type != LockType::kExclusive && lock.type != range.lock.type &&
        has_same_owner(range.lock, lock) && has_common_byte(range.lock, lock)) {
      lock_time = std::min(lock_time, range.request_time);
    }
  }
  if (lock_time != TimePoint::max())
    co_await session.prepare_lock_release(inode_.get_id(), lock_time);
  lock.session = session.get_id();
  co_return co_await session.call(SetLockRequest{.inode = inode_.get_id(), .lock = lock});
}

void InodeLocks::apply_change(HeldRange change) {
  const FileLock requested = change.lock;
  std::vector<HeldRange> result;
  // Merges `part` into the change if it is adjacent and differs only in its bytes.
  const auto keep_part = [&](HeldRange part, uint64_t first_byte, uint64_t last_byte) {
    const bool is_adjacent = last_byte < requested.first_byte
                                 ? last_byte + 1 == requested.first_byte
                                 : first_byte - 1 == requested.last_byte;
    if (is_adjacent && part.lock.type == requested.type && part.file == change.file &&
        part.is_abandoned == change.is_abandoned && !part.is_pending) {
      change.lock.first_byte = std::min(change.lock.first_byte, first_byte);
      change.lock.last_byte = std::max(change.lock.last_byte, last_byte);
      change.request_time = std::min(change.request_time, part.request_time);
      return;
    }
    part.lock.first_byte = first_byte;
    part.lock.last_byte = last_byte;
    result.push_back(part);
  };
  for (const HeldRange& range : ranges_) {
    const FileLock& held = range.lock;
    if (!has_same_owner(held, requested)) {
      result.push_back(range);
      continue;
    }
    if (has_common_byte(held, requested))
      change.request_time = std::min(change.request_time, range.request_time);
    if (held.first_byte < requested.first_byte) {
      keep_part(range, held.first_byte, std::min(held.last_byte, requested.first_byte - 1));
    }
    if (held.last_byte > requested.last_byte) {
      keep_part(range, std::max(held.first_byte, requested.last_byte + 1), held.last_byte);
    }
  }
  if (requested.type != LockType::kUnlock) result.push_back(change);
  ranges_ = std::move(result);
  for (QueuedRequest& request : queue_) {
    if (has_same_owner(request.lock_, requested)) request.interruption_.waiters_.notify_all();
  }
}

Task<> InodeLocks::poll_until_released(QueuedRequest& request, std::optional<Status>& outcome) {
  while (!outcome) {
    if (const Duration delay = request.choose_poll_delay(); delay > Duration())
      co_await sleep_for(delay);
    auto conflict = co_await test_lock(request.lock_, kLockPollTimeout);
    if (!conflict) {
      outcome = make_error(std::move(conflict.error()));
    } else if (!*conflict) {
      outcome = Status();
    } else {
      request.record_conflict(**conflict);
    }
  }
  request.interruption_.waiters_.notify_all();
}

}  // namespace reelfs::client
