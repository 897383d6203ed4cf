#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Ends the attribute timeout of the directory `id`, and prevents another until the caller of
// `request` has continued after its reply. That caller cannot use the directory without a getattr.
// It waits for no lock of the kernel.
Task<> require_getattr(Request& request, KernelNodeId id);

}  // namespace reelfs::fuse
