// Reads an inode's locks once for all requests that wait for them.
#pragma once

#include <memory>

#include "metadata/lock/lock_list.h"
#include "runtime/read_coalescer.h"

namespace reelfs::metadata {
class LeaderContext;
}

namespace reelfs::metadata::file {

// The locks of an inode at one instant.
class LockSnapshot {
 public:
  explicit LockSnapshot(LockList locks);

  // Takes logarithmic time if `previous_conflict` is still held.
  [[nodiscard]] std::optional<FileLock> find_conflict(
      const FileLock& lock, const std::optional<FileLock>& previous_conflict) const;

 private:
  LockList sorted_locks_;
};

class LockReader {
 public:
  using SharedSnapshot = Result<std::shared_ptr<LockSnapshot>>;

  explicit LockReader(LeaderContext& leader);

  // Linearizable.
  Task<SharedSnapshot> read_locks(InodeId inode) { return reads_.read_value(inode); }

 private:
  ReadCoalescer<InodeId, SharedSnapshot> reads_;
};

}  // namespace reelfs::metadata::file
