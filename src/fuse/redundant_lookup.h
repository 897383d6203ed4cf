// The kernel looks up every name of a call before it sends the change. The cluster decides that
// change by name, so a lookup is redundant unless the kernel can end the call with its result.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// Returns the reply to the kernel's lookup of `name`, without the cluster if the session has cached
// it or the lookup is redundant.
Task<Result<Attributes>> resolve_lookup(Request& request, const KernelName& name);

}  // namespace reelfs::fuse
