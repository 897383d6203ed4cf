// What happens to the open files of a mount when its session expires.
#pragma once

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// True if the handle's session has ended, and the handle has lost a lock or a write with it.
[[nodiscard]] bool has_failed_by_expiry(const FileHandle& handle);

// True if the node's pages can have stores through such a handle.
[[nodiscard]] bool may_have_expired_stores(MountState& state, KernelNodeId id);

// Opens the file of a handle whose session has ended in the current session.
Task<Status> reopen_handle(MountState& state, HandleId id);

// The kernel reports no mappings, and writes a page back through any mapped handle. The pages of a
// node with a failed handle can therefore have the stores of a former lock holder, and are never
// committed. This gives later opens of `inode` another node, which has its own pages.
void supersede_expired_node(MountState& state, InodeId inode);

// Makes the other nodes of the file show a change of `span` through the node `id`.
Task<> drop_pages_of_other_nodes(MountState& state, KernelNodeId id, ByteSpan span);

// After each expiry, drops the cached pages of the handles that have failed, and opens the others
// in a new session, which then keeps their files from being reclaimed.
Task<> recover_handles_after_expiries(MountState& state);

}  // namespace reelfs::fuse
