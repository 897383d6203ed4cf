#pragma once

#include <functional>
#include <map>

#include "admin/cluster_connection.h"
#include "metadata/snapshot/history.h"

namespace reelfs::admin {

// Passes the history rows that every shard has for `table` to `visitor`.
Task<Status> visit_history(ClusterConnection& connection, metadata::Table table,
                           std::function<void(const metadata::snapshot::HistoryRow&)> visitor);

// Returns, by snapshot, the bytes of file content that no later snapshot and no live file has.
// Deleting a snapshot and all earlier ones frees their sum.
Task<Result<std::map<SnapshotEpoch, uint64_t>>> measure_held_bytes(ClusterConnection& connection);

}  // namespace reelfs::admin
