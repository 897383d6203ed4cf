// The kernel decides access(2), so a read-only export is mounted with the flag "ro".
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Removes that flag when the export has become writable.
Task<> remount_when_export_is_writable(MountState& state);

}  // namespace reelfs::fuse
