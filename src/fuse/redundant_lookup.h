// The kernel looks up every name of a call before it sends the change. The cluster decides that
// change by name, so a lookup is redundant unless the kernel can end the call with its result.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// Returns the reply to the kernel's lookup of `name`, without the cluster if the session has cached
// it or the lookup is redundant.
Task<Result<Attributes>> resolve_lookup(Request& request, const KernelName& name);

// If `name` is the source of a rename and the file that the thread has created last, answers the
// lookup with that file and returns true.
Task<bool> try_assume_rename_source(Request& request, const KernelName& name);

// Must precede every other `reply` to a lookup. Unless the kernel is certain to send the rename
// after it, this asks the cluster for an assumed source, and fails with kStaleInode if that was
// wrong. The kernel then repeats the call.
Task<Status> check_assumed_source(Request& request, const KernelName& destination,
                                  const Result<Attributes>& reply);

}  // namespace reelfs::fuse
