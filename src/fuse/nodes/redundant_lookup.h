// The kernel looks up every name of a call before it sends the change. The cluster decides that
// change by name, so a lookup is redundant unless the kernel can end the call with its result.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Returns the reply to the kernel's lookup of `name`, without the cluster if the session has cached
// it or the lookup is redundant.
Task<Result<Attributes>> resolve_lookup(Request& request, const KernelName& name);

// For an open without O_EXCL whose create of `name` has failed with `error`. Succeeds if the create
// must be sent again. Returns kStaleInode if the kernel must repeat the call, and then finds the
// existing entry.
Task<Status> resolve_failed_create(Request& request, const KernelName& name, Error error,
                                   bool has_assumed_miss);

}  // namespace reelfs::fuse
