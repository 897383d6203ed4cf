#pragma once

#include <functional>

#include "admin/cluster_connection.h"
#include "metadata/keys.h"
#include "storage/row.h"

namespace reelfs::admin {

// Passes the rows of `shard` whose keys start with `prefix` to `visitor`, in key order, until it
// returns false. The pages are read at different instants, each within `timeout`.
Task<Status> visit_rows(ClusterConnection& connection, ShardId shard, metadata::Key prefix,
                        Duration timeout, std::function<bool(const storage::Row&)> visitor);

}  // namespace reelfs::admin
