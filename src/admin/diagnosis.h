#pragma once

#include <vector>

#include "admin/status.h"

namespace reelfs::admin {

// Groups the shards and chunk groups that are not fully replicated by cause, and names a remedy for
// each. Uses all fields of `status` but `health` and `problems`. The most severe problem is first.
[[nodiscard]] std::vector<Problem> diagnose_problems(const ClusterStatus& status);

}  // namespace reelfs::admin
