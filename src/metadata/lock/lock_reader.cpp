#include "metadata/lock/lock_reader.h"

#include "metadata/leader_context.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {

Task<Result<LockTestResult>> LockReader::test_lock(InodeId inode, FileLock lock) {
  const auto test = std::make_shared<LockTest>(LockTest{lock});
  queued_tests_[inode].push_back(test);
  CO_RETURN_IF_ERROR(co_await reads_.read_value(inode));
  co_return test->result;
}

Task<Status> LockReader::evaluate_tests(InodeId inode) {
  const std::vector<std::shared_ptr<LockTest>> tests = std::move(queued_tests_[inode]);
  queued_tests_.erase(inode);
  co_return co_await leader_.read_inode(inode, [&](storage::View& view) -> Status {
    RETURN_IF_ERROR(load_inode(view, inode));
    const std::shared_ptr<const HeldLocks> locks = store_.load_held_locks(view, inode);
    for (const std::shared_ptr<LockTest>& test : tests) {
      record_coverage("file.lock_tested");
      test->result = {locks->find_conflict(test->lock), locks->has_owner(test->lock)};
    }
    return {};
  });
}

}  // namespace reelfs::metadata::file
