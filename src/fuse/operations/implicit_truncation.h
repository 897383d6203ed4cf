// After a direct write beyond its size of a file has failed, the kernel truncates the file to that
// size, which lacks what other clients have written. The setattr equals that of an ftruncate, and
// no write precedes it after EFAULT or a kill. The kernel ignores its result, so a refusal is
// always safe. A setattr therefore changes the size only if the kernel cannot have had that size,
// or its caller is known to be in an ftruncate.
//
// See journal/bugs/mount-content/failed-direct-write-truncates.md.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Requires `changes` with a size, from a setattr with a handle. If that may be the kernel's own, it
// removes a size that the file already has, and fails for any other. The repetition of an ftruncate
// succeeds once the kernel has the file's current size.
Task<Status> exclude_implicit_truncation(Request& request, KernelNodeId id, HandleId handle,
                                         SetAttributesRequest& changes);

}  // namespace reelfs::fuse
