// The kernel decides access(2), so a read-only export is mounted with the flag "ro".
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Leaves that flag only on the superblock, so that bind mounts do not copy it. It has no effect
// without root or before Linux 5.12.
void clear_read_only_mount_flag(const std::string& mount_point);

// Removes that flag when the export has become writable, unless a remount has repeated it.
Task<> remount_when_export_is_writable(MountState& state);

}  // namespace reelfs::fuse
