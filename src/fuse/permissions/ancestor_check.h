// The kernel lets a caller with CAP_DAC_OVERRIDE or CAP_DAC_READ_SEARCH search every directory,
// whereas the servers grant that only to a root that is not squashed. They see no lookup of a
// cached name, so the mount checks the ancestors in each request of such a caller. It cannot tell
// whether the walk has passed them or has started below them, so it skips only those that the
// caller cannot have passed, and those above a working directory that it can have inherited.
#pragma once

#include <array>

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Returns the nodes of `kernel_request` whose ancestors are checked before it is served, or
// KernelNodeId(). A lookup has none, because its refusal must keep some dentries.
[[nodiscard]] std::array<KernelNodeId, 2> list_checked_nodes(NodeTable& nodes,
                                                             const char* kernel_request);

// False if check_ancestors would succeed at once.
[[nodiscard]] bool needs_ancestor_check(const Request& request, KernelNodeId id);
// Requires needs_ancestor_check. Fails with kAccessDenied if a cached name can have led the caller
// to the node `id` past a directory that it may not search.
Task<Status> check_ancestors(Request& request, KernelNodeId id);

// True unless everyone may search each directory above the directory or symbolic link `id`.
[[nodiscard]] bool has_private_ancestor(NodeTable& nodes, KernelNodeId id);

// True if squashing group 0 can deny a search that the kernel permits to another user than root.
[[nodiscard]] bool does_search_depend_on_root_group(const Permissions& permissions);

}  // namespace reelfs::fuse
