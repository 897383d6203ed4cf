// The kernel fills the rest of a short read's pages with zeros, and returns them as content up to
// its size of the file. The reply lowers that size only if no other request has changed the inode
// meanwhile. So after a truncation the mount replies only once it has seen a small enough size.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// Must precede the reply to a page cache read of the node `id` that ends early, at `end`. Returns
// false if the caller must read again and then call this with the next `attempt_index`. Returns
// kIoError after the last attempt.
Task<Result<bool>> prepare_short_reply(Request& request, KernelNodeId id, uint64_t end,
                                       size_t attempt_index);

// Must directly precede the reply to a getattr or a lookup that can be from prepare_short_reply.
// Returns the size for that reply, which the kernel ignores unless a read waits for it. A raise
// would wait for the pages of the read, so there is none.
uint64_t prepare_lowering_reply(MountState& state, KernelNodeId id);

}  // namespace reelfs::fuse
