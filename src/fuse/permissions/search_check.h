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

// True if a thread that check_search has not refused may yet search `directory`.
[[nodiscard]] bool has_denied_thread(KernelDirectory& directory);

// Follows a lookup of `name` that the servers have refused. If the kernel could have answered it
// from its cache, and refuse_lookup might have to give ENOMEM, returns the directory at `name`.
Task<std::optional<Attributes>> find_continuing_directory(Request& request, KernelName name);

}  // namespace reelfs::fuse
