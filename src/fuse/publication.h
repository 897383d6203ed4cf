// A rename or a link publishes a file, so it must not overtake the file's uncommitted data. No
// close commits the stores to a mapping that outlives its descriptor, and munmap can return before
// the mount has received them.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// Commits the writes and write-backs of the file `node`. Fails if a write-back has failed.
Task<Status> commit_before_link(Request& request, KernelNodeId node);

// The same for the target of `name`. For a directory, it waits for the write-backs of all files.
// `inode` is what the kernel's lookup of `name` has found, or InodeId() if that is unknown.
Task<Status> commit_before_rename(Request& request, const KernelName& name, InodeId inode);

}  // namespace reelfs::fuse
