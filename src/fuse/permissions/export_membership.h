// The move of a directory out of an export recalls only its own name. The cached open tokens and
// listings below it stay leased, so they may be used only while the names above them are leased.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// True if the session has no export, or leases the name of the directory `id` and of each ancestor.
[[nodiscard]] bool is_known_to_be_exported(const Request& request, KernelNodeId id);

// Asks the servers unless is_known_to_be_exported. Succeeds for a directory that has been removed,
// or that the caller may not list.
Task<Status> check_directory_is_exported(Request& request, KernelNodeId id);

}  // namespace reelfs::fuse
