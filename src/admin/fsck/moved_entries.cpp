#include "admin/fsck/moved_entries.h"

#include <algorithm>

#include "metadata/session/interval_set.h"

namespace reelfs::admin::fsck {

using metadata::HashedBucket;
using metadata::Key;
using metadata::MovedEntriesRow;
using metadata::Table;

Task<Result<std::vector<HashedBucket>>> read_moved_buckets(Context& context, InodeId directory,
                                                           std::set<ShardId> other_shards) {
  const ShardId home_shard = get_home_shard(directory);
  CO_ASSIGN_OR_RETURN(const auto layout, co_await context.read_row<metadata::LayoutRow>(
                                             home_shard, metadata::make_layout_key(directory), 1));
  std::set<ShardId> shards = std::move(other_shards);
  shards.insert(home_shard);
  for (const metadata::LayoutEntry& entry : layout.value_or(metadata::LayoutRow()))
    shards.insert(entry.shard);
  std::vector<MovedEntriesRow> rows;
  for (const Table table : {Table::kMovedEntries, Table::kMovedSlice}) {
    const Key prefix(table, directory.value);
    for (const ShardId shard : shards) {
      CO_RETURN_IF_ERROR(co_await context.scan_range<MovedEntriesRow>(
          shard, std::string(prefix), std::string(prefix.get_prefix_end()), 2,
          [&](std::string_view /*key*/, MovedEntriesRow& row) { rows.push_back(std::move(row)); }));
    }
  }
  // The latest move is first. Without previous_owner_count, it is that of the smallest range.
  std::ranges::sort(rows, {}, [](const MovedEntriesRow& row) {
    return std::pair(~row.previous_owner_count, row.end.value - row.start.value);
  });
  std::vector<HashedBucket> buckets;
  metadata::session::IntervalSet moved_later;
  for (MovedEntriesRow& row : rows) {
    for (HashedBucket& bucket : row.buckets) {
      if (!contains_value(moved_later, bucket.first.value)) buckets.push_back(std::move(bucket));
    }
    moved_later = compute_union(moved_later, {{row.start.value, row.end.value - 1}});
  }
  co_return buckets;
}

Task<Status> plan_name_restoration(Context& context, const std::set<InodeId>& directories,
                                   const std::set<InodeId>& unnamed_inodes) {
  if (unnamed_inodes.empty()) co_return Status();
  RepairPlan& plan = context.get_repair_plan();
  std::map<InodeId, std::map<ShardId, RepairPartitionRequest*>> requests;
  for (auto& [shard, request] : plan.partitions) requests[request.directory][shard] = &request;
  std::set<InodeId> restored_inodes;
  for (const InodeId directory : directories) {
    std::set<ShardId> shards;
    for (const auto& [shard, request] : requests[directory]) shards.insert(shard);
    CO_ASSIGN_OR_RETURN(std::vector<HashedBucket> buckets,
                        co_await read_moved_buckets(context, directory, std::move(shards)));
    for (auto& [hash, bucket] : buckets) {
      std::erase_if(bucket, [&](const metadata::BucketEntry& entry) {
        return !unnamed_inodes.contains(entry.target.inode);
      });
      for (const metadata::BucketEntry& entry : bucket) restored_inodes.insert(entry.target.inode);
    }
    std::erase_if(buckets, [](const HashedBucket& bucket) { return bucket.second.empty(); });
    for (const auto& [shard, request] : requests[directory]) request->moved_buckets = buckets;
  }
  std::erase_if(plan.links,
                [&](const auto& entry) { return restored_inodes.contains(entry.second.inode); });
  co_return Status();
}

}  // namespace reelfs::admin::fsck
