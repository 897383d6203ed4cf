// The mount needs memory for each inode that the kernel caches, and the kernel evicts those only
// when the machine is short of memory. A remount without changes drops exactly the unused names,
// but needs root and Linux 5.2. Other daemons invalidate the names that they know to be unused.
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Makes the kernel forget its unused inodes whenever their number has grown by
// MountOptions::cached_inode_limit.
Task<> evict_nodes_periodically(MountState& state, dev_t device);

}  // namespace reelfs::fuse
