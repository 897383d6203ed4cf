// The supplementary groups of a caller that is not visible in /proc, as far as the kernel has
// proven them. The kernel checks a request with the true groups, but possibly against any
// permissions that it was ever told. So a membership is proven only if all of those refuse the
// request without it.
#pragma once

#include <vector>

#include "fuse/node_table.h"

namespace reelfs::fuse {

// `request` is in the kernel's format. Root passes every check, so it has no proven group.
[[nodiscard]] std::vector<GroupId> list_proven_groups(NodeTable& nodes, const char* request);

}  // namespace reelfs::fuse
