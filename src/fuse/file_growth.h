// The kernel fills its last page with zeros behind the end of a file. If a reply raised the size,
// the kernel would drop that page only afterwards, and a concurrent read would return the zeros as
// content. So the mount drops the pages first, and then raises the size itself.
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// Must precede a reply that carries `attributes`.
Task<> announce_file_size(MountState& state, Attributes attributes);

// Raises the kernel's size of the node `id` to `size`, unless the file shrinks meanwhile.
Task<> raise_kernel_file_size(MountState& state, KernelNodeId id, uint64_t size);

// Drops the node's pages from `offset` on, and waits until no read can still copy from them.
Task<> retire_pages(MountState& state, KernelNodeId id, uint64_t offset);

}  // namespace reelfs::fuse
