#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "protocol/lock_operations.h"
#include "runtime/semaphore.h"

namespace reelfs::client {

class Interruption;
class OpenFile;
class OpenInode;

// One session's lock requests for one inode. Changes run one at a time, in the order of the calls,
// and each waits for the buffered writes. It remembers which owners may hold locks, so that closing
// a file without any sends nothing.
class InodeLocks {
 public:
  explicit InodeLocks(OpenInode& inode) : inode_(inode) {}

  // `file` is the open file through which the request is made.
  Task<Result<std::optional<FileLock>>> set_lock(const OpenFile* file, FileLock lock);
  Task<Result<std::optional<FileLock>>> test_lock(FileLock lock, Duration wait_timeout = {});
  // Returns when `lock` has no conflict, or kInterrupted.
  Task<Status> wait_for_release(FileLock lock, Interruption& interruption);
  Task<Status> release_owner(LockFamily family, LockOwnerId owner);
  // Releases every owner that has locked through `file`.
  Task<Status> release_file(const OpenFile* file);
  // Called when `file` is destroyed. Its owners keep their locks.
  void forget_file(const OpenFile* file);

  [[nodiscard]] bool has_holders() const { return !holders_.empty(); }

 private:
  struct Holder {
    LockFamily family = LockFamily::kByteRange;
    LockOwnerId owner;
    const OpenFile* file = nullptr;

    bool operator==(const Holder&) const = default;
  };

  // Requires the mutex.
  Task<Result<std::optional<FileLock>>> send_change(FileLock lock);
  Task<> poll_until_released(FileLock lock, std::optional<Status>& outcome, WaitList& waiters);

  OpenInode& inode_;
  std::vector<Holder> holders_;
  Semaphore mutex_{1};
};

}  // namespace reelfs::client
