#pragma once

#include <sys/types.h>

#include <array>
#include <string_view>
#include <vector>

#include "protocol/types.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {

// Reads the supplementary groups of calling threads, which FUSE requests do not carry. The groups
// are never cached, because setgroups changes them without notice. The descriptors of the status
// files are: one refers to its thread, not to the id, so it fails once the id is reused.
class GroupReader {
 public:
  // Returns no groups for a thread that is not visible in /proc.
  std::vector<GroupId> read_groups(pid_t thread_id);

 private:
  static constexpr size_t kCachedDescriptorCount = 256;

  struct StatusFile {
    pid_t thread_id = 0;
    FileDescriptor descriptor;
  };

  // Indexed by thread id modulo the size.
  std::array<StatusFile, kCachedDescriptorCount> status_files_;
};

// Returns the first kMaximumGroupCount groups in the text of /proc/<id>/status.
[[nodiscard]] std::vector<GroupId> parse_status_groups(std::string_view status);

}  // namespace reelfs::fuse
