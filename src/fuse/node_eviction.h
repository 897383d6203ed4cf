// The mount needs memory for each inode that the kernel caches, and the kernel evicts those only
// when the machine is short of memory. An invalidation of a name would also detach the mounts and
// working directories below it. A remount without changes drops exactly the unused names.
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Makes the kernel forget its unused inodes whenever their number has grown by
// MountOptions::cached_inode_limit. Only root may do that.
Task<> evict_nodes_periodically(MountState& state, dev_t device);

}  // namespace reelfs::fuse
