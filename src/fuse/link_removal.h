// After an unlink or a replacing rename, the kernel decrements its link count of the file. If a
// reply had already given it the new count, it could reach 0 and refuse a link with ENOENT. The
// next reply would correct that, unless the writes to an open file make the kernel ignore it.
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Makes the kernel ignore the attributes of `inode`, if it is open, until the calling request has
// released its inode lock.
void begin_link_removal(MountState& state, InodeId inode);

}  // namespace reelfs::fuse
