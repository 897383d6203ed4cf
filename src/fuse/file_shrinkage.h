// After another client has truncated a file, the kernel's size is too large, and a read below it
// asks for no attributes. A short reply to a read normally corrects the size, but the kernel
// ignores that after any concurrent change of the attributes, and returns zeros behind the true
// end. No notification lowers the size. So the mount looks the file up through its own mount point,
// under a name that is too long for any entry, and answers that lookup with the current size.
#pragma once

#include "fuse/request.h"

namespace reelfs::fuse {

// Returns when the kernel's size of the node `id` is at most that of its open `file`. Must not run
// in a request for which the kernel holds a lock.
Task<> lower_kernel_file_size(MountState& state, KernelNodeId id, const client::OpenFile& file);

// Returns the file if the lookup of `name` comes from lower_kernel_file_size.
[[nodiscard]] std::optional<InodeId> parse_size_lookup(pid_t thread_id, std::string_view name);
Task<Status> serve_size_lookup(Request& request, KernelName name, InodeId inode);

}  // namespace reelfs::fuse
