// Which leases cover what a change writes.
#pragma once

#include <absl/container/inlined_vector.h>

#include "metadata/transaction/steps.h"
#include "protocol/lease_operations.h"

namespace reelfs::metadata {

using LeaseKeyList = absl::InlinedVector<LeaseKey, 4>;

// For the effects of `steps`, and the move that its checks belong to.
[[nodiscard]] LeaseKeyList list_changed_leases(storage::View& view, const ParticipantPlan& steps);
// For a change of the inode's row or content outside a transaction.
[[nodiscard]] LeaseKeyList list_changed_leases(storage::View& view, InodeId inode);
// The keys of a directory's permissions, if `steps` belong to its split.
[[nodiscard]] LeaseKeyList list_split_leases(const ParticipantPlan& steps);

}  // namespace reelfs::metadata
