// The supplementary groups of a caller that is not visible in /proc. The kernel has checked the
// request with the true groups. So if the caller's user and primary group lack a right that the
// request needs, the caller is a member of the inode's group.
#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "fuse/node_table.h"
#include "runtime/task.h"

namespace reelfs::fuse {

class Request;

// The permission checks that a request has passed in the kernel.
struct PassedChecks {
  std::vector<KernelNodeId> nodes;
  // The rights that the caller has on each of `nodes`.
  uint8_t access_mask = 0;
  // Each is writable if it is a directory.
  std::vector<KernelName> moved_entries;
  // The request keeps the setgid bit, which the kernel clears for a caller outside the group.
  bool sets_setgid = false;
  std::optional<GroupId> new_group;
};

// `request` is in the kernel's format.
[[nodiscard]] PassedChecks list_passed_checks(const char* request);
Task<Result<std::vector<GroupId>>> infer_groups(const Request& request, const PassedChecks& checks);

}  // namespace reelfs::fuse
