// The kernel looks up every name of a call before it sends the change. The cluster decides that
// change by name, so a lookup is redundant unless the kernel can end the call with its result.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Returns the reply to the kernel's lookup of `name`, without the cluster if the session has cached
// it or the lookup is redundant.
Task<Result<Attributes>> resolve_lookup(Request& request, const KernelName& name);

// Must precede the ESTALE of a create that has found a symbolic link or a special file at `name`.
// Returns false if that is gone, so that the create can be sent again instead.
Task<bool> try_begin_create_retry(Request& request, const KernelName& name);

}  // namespace reelfs::fuse
