#pragma once

#include <map>
#include <string>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Returns a description of each snapshot that a shard has lost in a forced recovery. Refreshes the
// map after it has read the shards, and omits the snapshots that were deleted until then.
Task<Result<std::map<SnapshotEpoch, std::string>>> find_incomplete_snapshots(
    ClusterConnection& connection);

}  // namespace reelfs::admin
