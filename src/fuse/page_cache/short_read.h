// The kernel fills the rest of a short read's pages with zeros, and returns them as content up to
// its size of the file. The reply lowers that size only if no other request has changed the inode
// meanwhile. So after a truncation the mount replies only once it has seen a small enough size.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

struct LoweringAttempts {
  size_t total_count = 0;
  // Those after the first setattr that the kernel has ignored, since the last request that held the
  // inode lock.
  size_t ignored_count = 0;
};

// Must precede the reply to a page cache read of the node `id` that ends early, at `end`. Returns
// false if the caller must read again and then repeat this call.
//
// It gives up if the kernel keeps its size. An extending write or a fallocate makes it do so while
// that call waits for the pages of the read.
Task<bool> prepare_short_reply(Request& request, KernelNodeId id, uint64_t end,
                               LoweringAttempts& attempts);

// Must directly precede the reply to a getattr or a lookup that can be from prepare_short_reply.
// Adjusts the attributes for that reply, which the kernel ignores unless a read waits for it. A
// raise would wait for the pages of the read, so there is none.
void prepare_lowering_reply(MountState& state, KernelNodeId id, Attributes& attributes);

}  // namespace reelfs::fuse
