#pragma once

#include <sys/types.h>

#include <optional>

#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

// Reads the lengths of the kernel's lists of dirty inodes of one file system from debugfs. A store
// to a clean mapped page adds its inode to them, and the inode stays until the write-back of all
// its pages has started. See journal/bugs/mount-locks/unlock-opens-every-file.md.
class DirtyInodeProbe {
 public:
  // False also if that is unknown, as without CAP_SYS_ADMIN. `device` must not change.
  [[nodiscard]] bool is_file_system_clean(dev_t device);

 private:
  std::optional<FileDescriptor> statistics_file_;
};

}  // namespace reelfs::fuse
