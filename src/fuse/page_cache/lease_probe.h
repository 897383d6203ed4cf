#pragma once

#include <set>
#include <vector>

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Returns those of `nodes` whose opener has a write lease on its O_RDWR descriptor. /proc/locks
// would also show the leases of other processes, but its read waits for an RCU grace period.
Task<std::set<KernelNodeId>> select_leased_nodes(MountState& state,
                                                 std::vector<KernelNodeId> nodes);

}  // namespace reelfs::fuse
