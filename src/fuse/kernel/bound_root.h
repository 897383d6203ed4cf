// The kernel creates the inode of node 1 before FUSE_INIT enables ACLs, and marks its ACL as
// uncacheable. That began in Linux 6.2, and updates such as 6.12.124 keep the mark, so every
// absolute path costs a getxattr. There, node 1 is a hidden directory, and the mount is a bind
// mount of its only child, which stands for the root. See journal/design/kernel-cache.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "fuse/nodes/node_table.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

class BoundRoot {
 public:
  // False if `kernel_flags` set the source, to which findmnt would append the child's name.
  [[nodiscard]] static bool is_useful(const std::vector<std::string>& kernel_flags);

  // Calls `mount`, which mounts at `mount_point`, in a mount namespace that nothing else sees.
  // Returns nothing without that call if the process cannot create one.
  std::optional<Status> mount_hidden_directory(const std::string& mount_point,
                                               absl::FunctionRef<Status()> mount);
  // Mounts the child. It waits for the event loop, and does nothing without a hidden directory.
  Status attach_child(const std::string& mount_point);
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  // Continues a mount whose child an earlier daemon has attached.
  void adopt_child() { is_attached_ = is_enabled_ = true; }

  // Replaces the child's id by kRootNode in `request`, which is in the kernel's format. Returns
  // false if the request is for the hidden directory, and has been answered on `device`.
  bool convert_request(int device, char* request) const;
  // Every message to the kernel must name a node by this id.
  [[nodiscard]] KernelNodeId get_kernel_id(KernelNodeId id) const;

 private:
  bool is_enabled_ = false;
  std::atomic<bool> is_attached_ = false;
  FileDescriptor namespace_;
  FileDescriptor hidden_directory_;
};

}  // namespace reelfs::fuse
