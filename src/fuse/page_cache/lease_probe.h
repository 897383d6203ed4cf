#pragma once

#include <vector>

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Returns those of `nodes` that may have a write lease. It rules that out from an O_RDWR descriptor
// of the process that opened the file, because /proc/locks waits for an RCU grace period.
Task<std::vector<KernelNodeId>> select_possibly_leased_nodes(MountState& state,
                                                             std::vector<KernelNodeId> nodes);

}  // namespace reelfs::fuse
