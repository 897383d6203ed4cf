// mount and chdir send no request for a directory that the kernel has cached, so the mount reads
// these references from /proc.
#pragma once

#include <vector>

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// False if a walk of the caller that reaches the directory `id` is known to enter no other mount.
Task<bool> may_be_mount_point(Request& request, KernelNodeId id);

// Returns the working directories of the visible processes in the file system `device`. It must not
// run on the event loop.
[[nodiscard]] std::vector<InodeId> list_working_directories(dev_t device);

}  // namespace reelfs::fuse
