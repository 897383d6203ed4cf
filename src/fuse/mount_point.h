#pragma once

#include <string>

#include "base/result.h"

namespace reelfs::fuse {

// Returns the canonical path of the directory `mount_point`. Detaches a mount of reelfs there whose
// daemon has ended, and fails if there is a live one. Requires a process with one thread.
Result<std::string> prepare_mount_point(const std::string& mount_point);

}  // namespace reelfs::fuse
