// The kernel checks permissions itself, and sends a getattr for each directory of a path walk. That
// request looks the same as the one for a stat. But a directory's permissions stay leased while its
// entries change, whereas its times then cost a request to each of its partitions. The times of a
// directory that walks pass often are leased too, which saves reading the stacks of their callers.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Reads the attributes of `inode` in order to lease them.
Task<> lease_attributes(std::shared_ptr<client::Session> session, InodeId inode);

// Returns the current permissions of the directory `node`, with the last known other attributes.
Task<Result<Attributes>> read_directory_permissions(Request& request, KernelNodeId node);

// Returns attributes of the directory `node` that are current as far as the caller can use them.
Task<Result<Attributes>> read_directory_attributes(Request& request, KernelNodeId node);

// The daemon passes the root to reach an open file, which must not need the root's shard. Returns
// the last known attributes if `request` is that permission check, and they grant it.
std::optional<Attributes> find_root_attributes_for_daemon(Request& request, KernelNodeId node);

// Like read_directory_permissions, but a removed directory keeps its last permissions. In a rename
// of DirectoryRelocator it fails after a timeout.
Task<Result<Attributes>> refresh_known_attributes(Request& request, KernelNodeId node);

}  // namespace reelfs::fuse
