// The kernel looks up the name of an exclusive create, and the destination of a rename, although
// the servers evaluate both changes by name. The mount answers these lookups with ENOENT. The
// kernel does not cache that answer, and sends the change, whose result is the call's.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// True if the lookup `request` of `name` is known to be one of these.
Task<bool> is_lookup_redundant(Request& request, const KernelName& name);

}  // namespace reelfs::fuse
