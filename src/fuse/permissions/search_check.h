// Keeps cached names from leading a privileged caller through a directory that the servers do not
// let it search; see private_directory.h.
#pragma once

#include "fuse/caller/system_call.h"
#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Must precede the reply with `attributes` to a getattr of the directory `id`. For such a caller,
// it fails if `call` is known to be searching the directory, which drops no dentry. Otherwise it
// ends the timeouts of the names in the directory, so that the servers refuse any search.
Task<Status> check_search(Request& request, KernelNodeId id, SystemCall call,
                          Attributes attributes);

// The same for a read of the ACL, whose EACCES the kernel would override. It fails with kStaleInode
// instead, after which the kernel repeats `call` and sends that getattr.
Task<Status> check_cached_search(Request& request, KernelNodeId id, SystemCall call,
                                 Permissions permissions);

// True if a thread that check_search has not refused may yet search `directory`.
[[nodiscard]] bool has_denied_thread(KernelDirectory& directory);
// True if the getattr that must follow the kStaleInode of check_cached_search has yet to arrive.
[[nodiscard]] bool has_retrying_thread(KernelDirectory& directory);

// Follows a lookup of `name` that the servers have refused. If the kernel could have answered it
// from its cache, and refuse_lookup might have to give ENOMEM, returns the directory at `name`.
Task<std::optional<Attributes>> find_continuing_directory(Request& request, KernelName name);

}  // namespace reelfs::fuse
