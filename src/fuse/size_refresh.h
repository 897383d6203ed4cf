// An open or a lock must leave the kernel with a file's current size. If that is too small, splice
// stops early. If it is too large, a read returns zeros behind the true end, because the kernel
// ignores a short reply after any concurrent change of the attributes. Neither reply carries a
// size, and no notification lowers it. So the mount looks the file up through its own mount point,
// under a name that is too long for any entry, and answers that lookup with the current size.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// Returns when the kernel's size of the node `id` is that of its open `file`. Must not run
// in a request for which the kernel holds a lock.
Task<> refresh_kernel_file_size(MountState& state, KernelNodeId id, const client::OpenFile& file);

// Returns the file if the lookup of `name` comes from refresh_kernel_file_size.
[[nodiscard]] std::optional<InodeId> parse_size_lookup(pid_t thread_id, std::string_view name);
Task<Status> serve_size_lookup(Request& request, KernelName name, InodeId inode);

}  // namespace reelfs::fuse
