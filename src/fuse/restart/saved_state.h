// The state of a mount that its next daemon continues with; see state_archive.h.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace reelfs::fuse {

struct MountState;

// Requires that the mount is drained, and that all file handles have its current session.
std::string save_mount_state(MountState& state);
// Requires a new `state` with an adopted session. After a failure it must not be used or destroyed.
Status load_mount_state(MountState& state, std::string_view saved_state);

}  // namespace reelfs::fuse
