#include "admin/snapshot_completeness.h"

#include <algorithm>

#include "admin/row_scan.h"
#include "metadata/snapshot/history.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::admin {
namespace {

constexpr Duration kShardStateTimeout = 10s;

struct LoggedSnapshots {
  ShardId shard;
  metadata::snapshot::SnapshotState state;
  bool was_recovered = false;
};

Task<Result<LoggedSnapshots>> read_logged_snapshots(ClusterConnection& connection, ShardId shard) {
  using metadata::Key;
  using metadata::Table;
  LoggedSnapshots logged{shard};
  CO_RETURN_IF_ERROR(co_await visit_rows(
      connection, shard, Key(Table::kSnapshotState), kShardStateTimeout,
      [&](const storage::Row& row) {
        logged.state = storage::decode_row<metadata::snapshot::SnapshotState>(row.value);
        return true;
      }));
  CO_RETURN_IF_ERROR(co_await visit_rows(connection, shard, Key(Table::kRecoveryEpoch),
                                         kShardStateTimeout, [&](const storage::Row& /*row*/) {
                                           logged.was_recovered = true;
                                           return true;
                                         }));
  co_return logged;
}

// `shards` is ordered by id, which is also the order in which they were added.
std::optional<std::string> describe_missing_shard(const ClusterMap& map,
                                                  const SnapshotInfo& snapshot,
                                                  const std::vector<LoggedSnapshots>& shards) {
  const auto first = std::ranges::find_if_not(shards, [&](const LoggedSnapshots& logged) {
    return std::ranges::binary_search(logged.state.snapshots, snapshot.epoch, {},
                                      &metadata::snapshot::ShardSnapshot::epoch);
  });
  if (first == shards.end()) return std::nullopt;
  // The home shards of sessions are as old as the cluster.
  if (first->shard.value < std::max(snapshot.shard_count, map.session_shard_count)) {
    return fmt::format(
        "snapshot {:?} lacks the files of shard {} after a forced recovery; delete it",
        snapshot.name, first->shard);
  }
  if (snapshot.shard_count > 0 || !first->was_recovered) return std::nullopt;
  return fmt::format(
      "snapshot {:?} lacks the files of shard {} after a forced recovery, unless that shard was "
      "added later",
      snapshot.name, first->shard);
}

}  // namespace

Task<Result<std::map<SnapshotEpoch, std::string>>> find_incomplete_snapshots(
    ClusterConnection& connection) {
  const std::shared_ptr<const ClusterMap> map = connection.share_map();
  std::map<SnapshotEpoch, std::string> descriptions;
  if (map->snapshot_catalog.snapshots.empty()) co_return descriptions;
  std::vector<Task<Result<LoggedSnapshots>>> reads;
  for (const ShardInfo& shard : map->shards) {
    if (!shard.is_abandoned) reads.push_back(read_logged_snapshots(connection, shard.id));
  }
  std::vector<LoggedSnapshots> shards;
  for (auto& logged : co_await wait_for_all_with_limit(std::move(reads), kNodeCallConcurrency)) {
    CO_RETURN_IF_ERROR(logged);
    shards.push_back(std::move(*logged));
  }
  CO_RETURN_IF_ERROR(co_await connection.refresh_map());
  for (const SnapshotInfo& snapshot : map->snapshot_catalog.snapshots) {
    if (connection.get_map().snapshot_catalog.has_epoch_ended(snapshot.epoch)) continue;
    if (auto description = describe_missing_shard(*map, snapshot, shards))
      descriptions[snapshot.epoch] = std::move(*description);
  }
  co_return descriptions;
}

}  // namespace reelfs::admin
