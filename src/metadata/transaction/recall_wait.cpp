#include "metadata/transaction/recall_wait.h"

#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// Exceeds the round trip to a mount in another region.
constexpr Duration kRecallWaitTimeout = 50ms;

}  // namespace

Status RecallWait::admit_change(const LeaseKeyList& keys) {
  Status status = start_recalls(keys);
  was_refused_ = !status.has_value();
  return status;
}

Status RecallWait::start_recalls(const LeaseKeyList& keys) {
  const uint64_t recall_count = leases_.get_started_recall_count();
  Status status = leases_.admit_change(keys);
  if (!deadline_ && leases_.get_started_recall_count() != recall_count)
    deadline_ = get_loop().get_time() + kRecallWaitTimeout;
  return status;
}

Task<bool> RecallWait::wait_for_retry() {
  const TimePoint now = get_loop().get_time();
  if (!std::exchange(was_refused_, false) || !deadline_ || now >= *deadline_) co_return false;
  record_coverage("metadata.recall_awaited_with_locks");
  co_return co_await leases_.wait_for_recall(*deadline_ - now);
}

}  // namespace reelfs::metadata
