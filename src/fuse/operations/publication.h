// A rename or a link publishes a file, so it must not overtake the file's uncommitted data, or
// succeed after the loss of some.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Commits the writes and mapped stores of the file `node`. Fails if it has lost any; see
// client::LostWrites.
Task<Status> commit_before_link(Request& request, KernelNodeId node);

// The same for the target of `name`. For a directory, it commits the writes and write-backs of the
// files that may be below it, and treats those that were last seen there like the source of a link.
// `inode` is what the kernel's lookup of `name` has found, or InodeId() if that is unknown. Returns
// `inode`, or the target if it had to look that up.
Task<Result<InodeId>> commit_before_rename(Request& request, const KernelName& name, InodeId inode);

// Returns when the shard knows of the writes that `inode` has lost, so that no client's rename
// replaces another file with it, or when it has refused that.
Task<> store_loss_mark(MountState& state, InodeId inode);
// Takes its place while the daemon stops. It returns when every write is committed. Otherwise the
// daemon exits, and its supervisor stores the marks before the kernel fails the call.
Task<> wait_for_marks_of_stop(const MountState& state);

// For the release of a writable handle of `node`, after which the kernel can forget the file.
Task<> finish_lost_writes(MountState& state, KernelNodeId node);

}  // namespace reelfs::fuse
