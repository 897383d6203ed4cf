#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "protocol/lock_operations.h"
#include "runtime/semaphore.h"

namespace reelfs::client {

class Interruption;
class OpenFile;
class OpenInode;

// Runs after a lock is granted and before the next change of the inode's locks. If it is slow, the
// releases of other owners can precede its end. Its error undoes the request.
using LockGrantHandler = std::function<Task<Status>()>;

// One session's lock requests for one inode. Changes run one at a time, in the order of the calls,
// and each waits for the buffered writes. It remembers the ranges that may be held, and through
// which file each was last locked.
class InodeLocks {
 public:
  // A blocking request. Of equal requests only the oldest is sent, because the others would be
  // refused with it.
  class QueuedRequest : public boost::intrusive::list_base_hook<> {
   public:
    QueuedRequest(InodeLocks& locks, FileLock lock, Interruption& interruption);
    QueuedRequest(const QueuedRequest&) = delete;
    QueuedRequest& operator=(const QueuedRequest&) = delete;
    ~QueuedRequest();

    // Returns when the request may be sent, or kInterrupted.
    Task<Status> wait_until_oldest();

   private:
    friend class InodeLocks;

    void record_conflict(const FileLock& conflict);
    // Returns the time until the next poll. It is 0 unless the lock keeps passing to other waiters.
    [[nodiscard]] Duration choose_poll_delay() const;

    InodeLocks& locks_;
    FileLock lock_;
    Interruption& interruption_;
    std::optional<FileLock> last_conflict_;
    // The consecutive polls after which the lock had another holder.
    int holder_change_count_ = 0;
  };

  explicit InodeLocks(OpenInode& inode) : inode_(inode) {}

  // `file` is the open file through which the request is made.
  Task<Result<std::optional<FileLock>>> set_lock(const OpenFile* file, FileLock lock,
                                                 LockGrantHandler on_grant);
  Task<Result<std::optional<FileLock>>> test_lock(FileLock lock, Duration wait_timeout = {});
  // Returns when `lock` has no conflict, or kInterrupted. Requires a QueuedRequest with
  // `interruption`.
  Task<Status> wait_for_release(FileLock lock, Interruption& interruption);
  // A release that is refused returns the error, and is repeated until the session ends.
  Task<Status> release_owner(LockFamily family, LockOwnerId owner,
                             std::optional<LockType> kept_type = std::nullopt);
  // Like release_owner, for the ranges that were last locked through `file`. Their owner keeps its
  // other ranges, because the kernel reuses the owner id of a closed file before it releases that.
  Task<Status> release_file(const OpenFile* file);
  // Called when `file` is destroyed. Its owners keep their locks.
  void forget_file(const OpenFile* file);

  // False while a refused release is being repeated.
  [[nodiscard]] bool is_idle() const { return !is_repeating_release_; }
  [[nodiscard]] bool has_locks() const { return !ranges_.empty(); }
  [[nodiscard]] bool has_locks_of(const OpenFile* file) const;
  // True if a lock has been granted to a caller, and the shard has not confirmed its release.
  [[nodiscard]] bool has_granted_locks() const;
  // True if the shared `lock` covers an exclusive range of its owner.
  [[nodiscard]] bool is_downgrade(const FileLock& lock) const;
  // Omits the ranges that are being requested or released, and those of other files.
  [[nodiscard]] std::vector<FileLock> list_locks(const OpenFile* file) const;
  // Returns the offsets at which an exclusive lock begins, and those that follow its last byte.
  [[nodiscard]] std::vector<uint64_t> list_boundaries() const;

  void transfer_state(auto& archive);
  // Transfers which ranges were last locked through `file`.
  void transfer_ranges_of(auto& archive, const OpenFile* file);

 private:
  struct HeldRange {
    FileLock lock;
    const OpenFile* file = nullptr;
    // Its release has not succeeded yet.
    bool is_abandoned = false;
    // None of its bytes has been locked without interruption since before this time.
    TimePoint request_time = TimePoint::min();
    // Its set_lock has not returned.
    bool is_pending = false;

    void transfer_state(auto& archive);
  };
  using RangePredicate = std::function<bool(const HeldRange&)>;

  [[nodiscard]] QueuedRequest* find_oldest_request(const FileLock& lock);
  // Returns the parts of its owner's ranges that `lock` covers.
  [[nodiscard]] std::vector<HeldRange> list_replaced_ranges(const FileLock& lock) const;
  Task<Status> run_grant_handler(FileLock lock, const LockGrantHandler& on_grant);
  // Returns a permit of mutex_, or of bypass_mutex_ beside a slow LockGrantHandler whose owner has
  // no range that the release can change.
  Task<Semaphore::Permit> acquire_release_permit(RangePredicate is_released);
  Task<Status> release_ranges(RangePredicate is_released);
  static Task<> repeat_release(std::shared_ptr<OpenInode> inode);
  // These require one of those permits.
  Task<Status> release_abandoned_ranges();
  Task<> undo_grant(const OpenFile* file, FileLock lock);
  Task<Result<std::optional<FileLock>>> send_change(FileLock lock);
  // Mirrors a change that the shard has applied.
  void apply_change(HeldRange change);
  Task<> poll_until_released(QueuedRequest& request, std::optional<Status>& outcome);

  OpenInode& inode_;
  // Those of one owner and family are disjoint, apart from a request without a reply.
  std::vector<HeldRange> ranges_;
  boost::intrusive::list<QueuedRequest> queue_;
  bool is_repeating_release_ = false;
  Semaphore mutex_{1};
  // The lock whose LockGrantHandler is running. Its request has mutex_, and sends nothing.
  std::optional<FileLock> handled_grant_;
  Semaphore bypass_mutex_{1};
};

}  // namespace reelfs::client
