#pragma once

#include <optional>

#include "metadata/lease/lease_table.h"

namespace reelfs::metadata {

// Lets a transaction wait briefly, with its locks, for the recalls that it has started. An abort
// would cost a reservation and a second prepare. A later attempt finds those recalls started and
// does not wait, so an unreachable holder delays the transaction's readers only once.
class RecallWait {
 public:
  explicit RecallWait(LeaseTable& leases) : leases_(leases) {}

  // See LeaseTable::admit_change.
  Status admit_change(const LeaseKeyList& keys);
  // The same ahead of the step, so that its failure causes no retry.
  Status start_recalls(const LeaseKeyList& keys);
  // Called directly after a failed step. Returns true if the step should be evaluated again.
  Task<bool> wait_for_retry();

 private:
  LeaseTable& leases_;
  std::optional<TimePoint> deadline_;
  bool was_refused_ = false;
};

}  // namespace reelfs::metadata
