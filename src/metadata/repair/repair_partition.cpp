#include "metadata/repair/handlers.h"
#include "metadata/transaction/coordinator.h"

namespace reelfs::metadata::repair {
namespace {

constexpr size_t kCountedBucketsPerStep = 1024;

// Includes misplaced entries, as the stored counts do. Requires the partition's exclusive lock.
Task<Result<PartitionCounters>> count_entries(ShardLeader& leader, InodeId directory) {
  PartitionCounters counts;
  NameHash start;
  const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return scan_buckets(view, directory, start, kNameHashEnd, kCountedBucketsPerStep);
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows, co_await leader.get_leadership().execute_step(scan_page));
    for (const storage::Row& row : rows) {
      for (const BucketEntry& entry : storage::decode_row<BucketRow>(row.value)) {
        counts.add_entry(entry.target);
      }
    }
    if (rows.size() < kCountedBucketsPerStep) co_return counts;
    start = parse_bucket_hash(rows.back().key).get_next();
  }
}

}  // namespace

Task<Result<bool>> repair_partition(ShardLeader& leader, RepairPartitionRequest request) {
  const InodeId directory = request.directory;
  const ShardId own_shard = leader.get_shard_id();
  const ShardId home_shard = get_home_shard(directory);
  const Result<InodeSnapshot> inode =
      co_await leader.get_router().call_leader(home_shard, PeekInodeRequest{directory});
  if (!has_error(inode, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(inode);

  LockHolder locks(leader.get_locks(), leader.make_age());
  CO_RETURN_IF_ERROR(co_await locks.acquire_locks(
      {{{LockScope::kPartition, directory}, LockMode::kExclusive}, make_inode_claim(directory)},
      WaitPolicy::kWaitForAny, kLockTimeout));
  CO_ASSIGN_OR_RETURN(
      const bool has_partition,
      co_await leader.get_leadership().execute_step([&](storage::View& view) {
        return Result<bool>(view.get_value(make_partition_key(directory)).has_value());
      }));
  if (!has_partition) co_return false;

  Plan plan(own_shard);
  if (inode) plan.add_check(home_shard, CheckInode{directory, make_inode_state(inode->row)});
  if (inode && inode->row.link_count > 0) {
    CO_ASSIGN_OR_RETURN(const PartitionCounters counts, co_await count_entries(leader, directory));
    plan.add_effect(own_shard,
                    SetEntryCounts{directory, counts.entry_count, counts.subdirectory_count});
    plan.add_effect(own_shard, SetPartitionPermissions{directory, inode->row.permissions});
  } else {
    // Its entries stay, and are then reconnected as misplaced ones.
    plan.add_effect(own_shard, RemovePartition{directory});
  }
  CO_RETURN_IF_ERROR(co_await leader.get_coordinator().commit_plan(plan, locks));
  co_return true;
}

}  // namespace reelfs::metadata::repair
