#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Releases the POSIX locks of `owner` on the file of the handle `id`, as closing any of its
// descriptors does.
Task<Status> release_locks_for_close(MountState& state, HandleId id, LockOwnerId owner);

}  // namespace reelfs::fuse
