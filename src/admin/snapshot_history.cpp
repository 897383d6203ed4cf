#include "admin/snapshot_history.h"

#include <absl/container/flat_hash_set.h>

#include "admin/row_scan.h"
#include "metadata/content/content_rows.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::admin {
namespace {

constexpr Duration kHistoryPageTimeout = 10s;

// Passes each history row that has a value to `visitor`, with the epoch of the newest snapshot that
// reads it. The keys of `snapshots` are the epochs of all snapshots.
Task<Status> visit_retained_values(
    ClusterConnection& connection, metadata::Table table,
    const std::map<SnapshotEpoch, uint64_t>& snapshots,
    std::function<void(const metadata::snapshot::HistoryRow&)> visitor) {
  // A snapshot reads only the first row of a key. The rows of each shard arrive in order.
  std::map<ShardId, std::pair<std::string, SnapshotEpoch>> previous_rows;
  co_return co_await visit_history(connection, table, [&](metadata::snapshot::HistoryRow row) {
    const auto later = snapshots.upper_bound(row.epoch);
    if (later == snapshots.begin()) return;
    row.epoch = std::prev(later)->first;
    auto& previous =
        previous_rows[get_home_shard(InodeId(metadata::Key::parse_integer(row.key, 0)))];
    if (row.value && previous != std::pair(row.key, row.epoch)) visitor(row);
    previous = {std::move(row.key), row.epoch};
  });
}

}  // namespace

Task<Status> visit_history(ClusterConnection& connection, metadata::Table table,
                           std::function<void(const metadata::snapshot::HistoryRow&)> visitor) {
  const auto visit_row = [&](const storage::Row& row) {
    visitor(metadata::snapshot::HistoryRow::parse_row(row));
    return true;
  };
  std::vector<Task<Status>> scans;
  for (const ShardInfo& shard : connection.get_map().shards) {
    if (!shard.is_abandoned)
      scans.push_back(visit_rows(connection, shard.id, {metadata::Table::kHistory, table},
                                 kHistoryPageTimeout, visit_row));
  }
  for (const Status& status :
       co_await wait_for_all_with_limit(std::move(scans), kNodeCallConcurrency))
    CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Result<std::map<SnapshotEpoch, uint64_t>>> measure_held_bytes(ClusterConnection& connection) {
  using metadata::Table;
  using metadata::snapshot::HistoryRow;
  std::map<SnapshotEpoch, uint64_t> held_bytes;
  for (const SnapshotInfo& snapshot : connection.get_map().snapshot_catalog.snapshots)
    held_bytes[snapshot.epoch] = 0;
  if (held_bytes.empty()) co_return held_bytes;
  CO_RETURN_IF_ERROR(co_await visit_retained_values(
      connection, Table::kInlineData, held_bytes,
      [&](const HistoryRow& row) { held_bytes[row.epoch] += row.value.value().size(); }));
  absl::flat_hash_set<std::pair<std::string, SnapshotEpoch>> ended_uses;
  CO_RETURN_IF_ERROR(co_await visit_retained_values(
      connection, Table::kChunkUse, held_bytes,
      [&](const HistoryRow& row) { ended_uses.emplace(row.key, row.epoch); }));
  CO_RETURN_IF_ERROR(co_await visit_retained_values(
      connection, Table::kBlock, held_bytes, [&](const HistoryRow& row) {
        for (const auto& extent :
             storage::decode_row<metadata::file::ExtentList>(row.value.value())) {
          const metadata::Key use = metadata::file::make_chunk_use_key(
              extent.chunk.id, metadata::Key::parse_integer(row.key, 1));
          if (ended_uses.contains({std::string(use), row.epoch}))
            held_bytes[row.epoch] += extent.length;
        }
      }));
  co_return held_bytes;
}

}  // namespace reelfs::admin
