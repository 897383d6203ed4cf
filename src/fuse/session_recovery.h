// What happens to the open files of a mount when its session expires.
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// True if the handle's session has ended, and the handle has lost a lock or a write with it.
[[nodiscard]] bool has_failed_by_expiry(const FileHandle& handle);

// Opens the file of a handle whose session has ended in the current session.
Task<Status> reopen_handle(MountState& state, HandleId id);

// After each expiry, drops the cached pages of the handles that have failed, and opens the others
// in a new session, which then keeps their files from being reclaimed.
Task<> recover_handles_after_expiries(MountState& state);

}  // namespace reelfs::fuse
