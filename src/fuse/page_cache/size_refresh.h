// An open or a lock must leave the kernel with a file's current size. If that is too small, splice
// stops early. If it is too large, a read returns zeros behind the true end, because the kernel
// ignores a short reply after any concurrent change of the attributes. Neither reply carries a
// size, and no notification lowers it. So the mount looks the file up through its own mount point,
// under a name that is too long for any entry, and answers that lookup with the current size.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// Makes the kernel's size of the node `id` that of its open `file`. After an error, as when the
// mount point has been detached and the file has shrunk, reads through the page cache can be wrong.
// Must not run in a request for which the kernel holds a lock.
Task<Status> refresh_kernel_file_size(MountState& state, KernelNodeId id,
                                      const client::OpenFile& file);

// True if the setattr comes from refresh_kernel_file_size. It must change nothing.
[[nodiscard]] bool is_size_setattr(pid_t thread_id, int field_mask);
// Returns the file if `name` is from format_own_file_path.
[[nodiscard]] std::optional<KernelNodeId> parse_size_lookup(pid_t thread_id, std::string_view name);
Task<Status> serve_size_lookup(Request& request, KernelNodeId id, std::string name);

}  // namespace reelfs::fuse
