#include "admin/snapshot_history.h"

#include <absl/container/flat_hash_set.h>

#include "admin/row_scan.h"
#include "metadata/file/content_rows.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::admin {
namespace {

constexpr Duration kHistoryPageTimeout = 10s;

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
  const auto add_bytes = [&](const HistoryRow& row, uint64_t byte_count) {
    const auto later = held_bytes.upper_bound(row.epoch);
    if (later != held_bytes.begin()) std::prev(later)->second += byte_count;
  };
  CO_RETURN_IF_ERROR(
      co_await visit_history(connection, Table::kInlineData, [&](const HistoryRow& row) {
        if (row.value) add_bytes(row, row.value->size());
      }));
  absl::flat_hash_set<std::pair<std::string, SnapshotEpoch>> ended_uses;
  CO_RETURN_IF_ERROR(
      co_await visit_history(connection, Table::kChunkUse, [&](const HistoryRow& row) {
        if (row.value) ended_uses.emplace(row.key, row.epoch);
      }));
  CO_RETURN_IF_ERROR(co_await visit_history(connection, Table::kBlock, [&](const HistoryRow& row) {
    if (!row.value) return;
    for (const auto& extent : storage::decode_row<metadata::file::ExtentList>(*row.value)) {
      const metadata::Key use = metadata::file::make_chunk_use_key(
          extent.chunk.id, metadata::Key::parse_integer(row.key, 1));
      if (ended_uses.contains({std::string(use), row.epoch})) add_bytes(row, extent.length);
    }
  }));
  co_return held_bytes;
}

}  // namespace reelfs::admin
