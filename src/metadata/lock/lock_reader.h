// Reads an inode's locks once for all requests that test them.
#pragma once

#include <memory>

#include "metadata/lock/lock_store.h"
#include "runtime/read_coalescer.h"

namespace reelfs::metadata::file {

struct LockTestResult {
  std::optional<FileLock> conflict;
  // The owner of the tested lock has a lock on the inode.
  bool is_holder = false;
};

class LockReader {
 public:
  LockReader(LeaderContext& leader, LockStore& store) : leader_(leader), store_(store) {}

  // Linearizable.
  Task<Result<LockTestResult>> test_lock(InodeId inode, FileLock lock);

 private:
  struct LockTest {
    FileLock lock;
    LockTestResult result;
  };

  Task<Status> evaluate_tests(InodeId inode);

  LeaderContext& leader_;
  LockStore& store_;
  // Those that the next read of the inode evaluates.
  absl::flat_hash_map<InodeId, std::vector<std::shared_ptr<LockTest>>> queued_tests_;
  ReadCoalescer<InodeId, Status> reads_{[this](InodeId inode) { return evaluate_tests(inode); }};
};

}  // namespace reelfs::metadata::file
