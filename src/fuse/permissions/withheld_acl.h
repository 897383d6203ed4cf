// A walk through a directory without an attribute timeout sends a getattr and a read of the ACL.
// With that timeout and without a cached ACL it sends only the second, which has the caller's
// credentials too. The kernel does not cache the reply EAGAIN, and then checks the mode instead.
// Any other reply follows an invalidation of the inode, which keeps the kernel from storing it.
// See journal/design/kernel-cache.md.
#pragma once

#include <fuse_lowlevel.h>

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Both are for a read of the access ACL of a directory with KernelDirectory::withholds_acl.

// Returns false, and sends no reply, unless the request is known to be a permission check that the
// mode decides.
bool try_reply_to_acl_check(MountState& state, fuse_req_t handle, KernelNodeId id);

// Checks a privileged caller, and then does the same, but can wait for the caller to sleep.
Task<Status> serve_acl_check(Request& request, KernelNodeId id);

}  // namespace reelfs::fuse
