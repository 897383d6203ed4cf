// Which leases cover what a change writes.
#pragma once

#include <absl/container/inlined_vector.h>

#include "metadata/transaction/steps.h"
#include "protocol/lease_operations.h"

namespace reelfs::metadata {

using LeaseKeyList = absl::InlinedVector<LeaseKey, 4>;

// For the effects of `steps`.
[[nodiscard]] LeaseKeyList list_changed_leases(storage::View& view, const ParticipantPlan& steps);
// For a change of the inode's row or content outside a transaction.
[[nodiscard]] LeaseKeyList list_changed_leases(storage::View& view, InodeId inode);

}  // namespace reelfs::metadata
