#include <algorithm>
#include <map>

#include "metadata/repair/handlers.h"
#include "metadata/transaction/coordinator.h"

namespace reelfs::metadata::repair {
namespace {

constexpr size_t kCountedBucketsPerStep = 1024;

// Includes misplaced entries, as the stored counts do, and `new_buckets`, from which it erases the
// hashes that are in use. Requires the partition's exclusive lock.
Task<Result<PartitionCounters>> count_entries(ShardLeader& leader, InodeId directory,
                                              std::map<NameHash, BucketRow>& new_buckets) {
  PartitionCounters counts;
  NameHash start;
  const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return scan_buckets(view, directory, start, kNameHashEnd, kCountedBucketsPerStep);
  };
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto rows, co_await leader.get_leadership().execute_step(scan_page));
    for (const storage::Row& row : rows) {
      new_buckets.erase(parse_bucket_hash(row.key));
      for (const BucketEntry& entry : storage::decode_row<BucketRow>(row.value)) {
        counts.add_entry(entry.target);
      }
    }
    if (rows.size() < kCountedBucketsPerStep) break;
    start = parse_bucket_hash(rows.back().key).get_next();
  }
  for (const auto& [hash, bucket] : new_buckets) {
    for (const BucketEntry& entry : bucket) counts.add_entry(entry.target);
  }
  co_return counts;
}

// Returns the partition that the layout assigns to the leader's shard. A CheckInode of `inode`
// fails if the layout has changed since that was read.
Task<Result<std::optional<PartitionRow>>> read_expected_partition(ShardLeader& leader,
                                                                  InodeId directory,
                                                                  const InodeSnapshot& inode) {
  const ShardId shard = leader.get_shard_id();
  if (inode.row.link_count == 0 || std::ranges::count(inode.partition_shards, shard) == 0)
    co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const DirectoryLayout layout,
                      co_await leader.get_router().call_leader(
                          get_home_shard(directory), GetDirectoryLayoutRequest{directory}));
  const auto entry = std::ranges::find(layout, shard, &DirectoryLayout::value_type::shard);
  if (entry == layout.end()) {
    co_return make_error(ErrorCode::kStaleInode, "directory {} has no partition on its home shard",
                         directory);
  }
  co_return PartitionRow{entry->start,
                         entry + 1 == layout.end() ? kNameHashEnd : (entry + 1)->start,
                         inode.row.permissions};
}

Task<Result<bool>> store_absent_buckets(ShardLeader& leader, InodeId directory,
                                        const std::map<NameHash, BucketRow>& buckets) {
  return leader.get_leadership().execute_step([&buckets, directory](storage::View& view) {
    view.read_with_prefetch(
        [&] {
          for (const auto& [hash, bucket] : buckets) {
            const Key key = make_bucket_key(directory, hash);
            if (!view.get_value(key)) view.insert_row(key, bucket);
          }
        },
        [&] {
          std::vector<std::string> keys;
          keys.reserve(buckets.size());
          for (const auto& [hash, bucket] : buckets)
            keys.emplace_back(make_bucket_key(directory, hash));
          return keys;
        });
    return Result<bool>(true);
  });
}

}  // namespace

Task<Result<bool>> repair_partition(ShardLeader& leader, RepairPartitionRequest request) {
  const InodeId directory = request.directory;
  const ShardId own_shard = leader.get_shard_id();
  const ShardId home_shard = get_home_shard(directory);
  const Result<InodeSnapshot> inode =
      co_await leader.get_router().call_leader(home_shard, PeekInodeRequest{directory});
  if (!has_error(inode, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(inode);
  std::optional<PartitionRow> expected;
  if (inode) {
    CO_ASSIGN_OR_RETURN(expected, co_await read_expected_partition(leader, directory, *inode));
  }

  LockHolder locks(leader.get_locks(), leader.make_age());
  CO_RETURN_IF_ERROR(co_await locks.acquire_locks(
      {{{LockScope::kPartition, directory}, LockMode::kExclusive}, make_inode_claim(directory)},
      WaitPolicy::kWaitForAny, kLockTimeout));
  CO_ASSIGN_OR_RETURN(const std::optional<PartitionRow> partition,
                      co_await leader.get_leadership().execute_step([&](storage::View& view) {
                        return Result<std::optional<PartitionRow>>(
                            view.get_row<PartitionRow>(make_partition_key(directory)));
                      }));
  if (!partition && !expected) co_return false;

  std::map<NameHash, BucketRow> restored_buckets;
  for (auto& [hash, bucket] : request.moved_buckets) {
    if (expected && expected->contains_hash(hash) && !(partition && partition->contains_hash(hash)))
      restored_buckets.emplace(hash, std::move(bucket));
  }
  if (request.is_preparation)
    co_return co_await store_absent_buckets(leader, directory, restored_buckets);

  Plan plan(own_shard);
  if (inode) plan.add_check(home_shard, CheckInode{directory, make_inode_state(inode->row)});
  if (expected) {
    if (!partition) {
      plan.add_effect(own_shard, AdoptPartition{directory, *expected});
      plan.add_effect(home_shard, SetIdleCounters{directory, own_shard});
    }
    CO_ASSIGN_OR_RETURN(const PartitionCounters counts,
                        co_await count_entries(leader, directory, restored_buckets));
    plan.add_effect(own_shard,
                    SetEntryCounts{directory, counts.entry_count, counts.subdirectory_count});
    plan.add_effect(own_shard, SetPartitionPermissions{directory, inode->row.permissions});
  } else {
    // Its entries stay, and are then reconnected as misplaced ones.
    plan.add_effect(own_shard, RemovePartition{directory});
  }
  // The entries outside the new range become misplaced ones too.
  const auto correct_range = [&](storage::View& view) {
    auto row = view.get_row<PartitionRow>(make_partition_key(directory));
    if (row && expected) {
      row->start = expected->start;
      row->end = expected->end;
      view.put_row(make_partition_key(directory), *row);
    }
    for (const auto& [hash, bucket] : restored_buckets)
      view.insert_row(make_bucket_key(directory, hash), bucket);
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await leader.get_coordinator().commit_plan(plan, locks, correct_range));
  co_return true;
}

}  // namespace reelfs::metadata::repair
