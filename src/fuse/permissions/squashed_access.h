// The kernel decides access(2), chdir(2) and the open of a special file from the mode, and grants
// root every right. If the cluster squashes root or allows no change, the mount refuses the getattr
// of the call's last permission check instead.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Must precede the reply to a getattr of the node `id`.
Task<Status> check_squashed_access(Request& request, KernelNodeId id);

}  // namespace reelfs::fuse
