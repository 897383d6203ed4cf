// The kernel fills its last page with zeros behind the end of a file. If a reply raised the size,
// the kernel would drop that page only afterwards, and a concurrent read would return the zeros as
// content. So the mount drops the pages first, and then raises the size itself.
//
// The kernel takes the size in the reply to a setattr, a link or a create whenever its caller next
// runs, and discards the pages beyond it. So no raise starts until it has done that.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Must precede the reply to a lookup or a getattr that carries `attributes`. If the kernel cannot
// have that size yet, it ignores the reply. `may_wait` avoids that, but delays a caller that holds
// the inode lock. Without `id`, the node is the one that a lookup returns.
Task<> announce_file_size(Request& request, std::optional<KernelNodeId> id, Attributes attributes,
                          bool may_wait = false);

// Must directly precede the reply to a setattr without a size, a link or a create. Returns the size
// for that reply.
Task<uint64_t> prepare_size_reply(Request& request, std::optional<KernelNodeId> id,
                                  Attributes attributes, bool holds_inode_lock);

// Must directly precede the reply to a setattr or an open that has truncated the node `id`.
Task<> prepare_truncation_reply(Request& request, KernelNodeId id, uint64_t size,
                                bool holds_inode_lock);

// Records that the kernel will take `size` unconditionally after the reply to `request`.
void record_size_reply(Request& request, KernelNodeId id, uint64_t size, bool holds_inode_lock);

// Starts to find out when the kernel has applied the node's last such reply.
void watch_unapplied_reply(MountState& state, KernelNodeId id);

// Must directly precede the reply to a holder of the inode lock. The result becomes ready after the
// kernel has applied that reply.
Future<bool> watch_reply(Request& request, KernelNodeId id);

// Raises the kernel's size of the node `id` to `size`, or to that of the file if it shrinks
// meanwhile. Stops at a reply that the kernel has not applied.
Task<> raise_kernel_file_size(MountState& state, KernelNodeId id, uint64_t size);

}  // namespace reelfs::fuse
