#include "metadata/directory/split_steps.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::metadata {

uint64_t PartitionState::count_scanned_entries() const {
  uint64_t entry_count = 0;
  for (const auto& [hash, bucket] : buckets) entry_count += bucket.size();
  return entry_count;
}

Result<PartitionState> load_partition_state(storage::View& view, InodeId directory,
                                            size_t bucket_limit, std::optional<NameHash> start) {
  const auto row = view.get_row<PartitionRow>(make_partition_key(directory));
  if (!row) return make_error(ErrorCode::kStaleInode);
  PartitionState state{*row, view.get_row<PartitionCounters>(make_counters_key(directory)).value()};
  for (const storage::Row& bucket :
       scan_buckets(view, directory, start.value_or(row->start), row->end, bucket_limit)) {
    state.buckets.emplace_back(parse_bucket_hash(bucket.key),
                               storage::decode_row<BucketRow>(bucket.value));
  }
  return state;
}

CheckPartitionUnchanged make_unchanged_check(InodeId directory, const PartitionState& state) {
  return {directory, state.counters.change_counter, state.row.permissions, state.row.end};
}

LockClaims list_split_claims(ShardId own_shard, InodeId directory) {
  LockClaims claims{{{LockScope::kPartition, directory}, LockMode::kExclusive}};
  if (get_home_shard(directory) == own_shard)
    claims.push_back(make_inode_claim(directory, LockMode::kExclusive));
  return claims;
}

std::vector<MovedEntriesRow> add_split_steps(Plan& plan, ShardId own_shard, InodeId directory,
                                             PartitionState state,
                                             const std::vector<NameHash>& points,
                                             const std::vector<ShardId>& shards) {
  plan.add_check(own_shard, make_unchanged_check(directory, state));
  PartitionRow& partition = state.row;
  partition.moved_slice_count = 0;
  if (!is_bug_planted("metadata.split_forgets_records"))
    partition.previous_owners.push_back(own_shard);
  ShrinkPartition shrink{directory, points.front()};
  ExtendLayout layout_change{directory};
  std::vector<MovedEntriesRow> moved_rows;
  auto bucket = std::ranges::lower_bound(state.buckets, points.front(), {}, &HashedBucket::first);
  for (size_t index = 0; index < points.size(); ++index) {
    AdoptPartition adoption{directory, partition};
    adoption.partition.start = points[index];
    if (index + 1 < points.size()) adoption.partition.end = points[index + 1];
    for (; bucket != state.buckets.end() && bucket->first < adoption.partition.end; ++bucket) {
      shrink.erased_entry_count += bucket->second.size();
      adoption.buckets.push_back(std::move(*bucket));
    }
    if (!adoption.buckets.empty()) {
      moved_rows.push_back({points[index], adoption.partition.end, adoption.buckets,
                            partition.previous_owners.size()});
    }
    plan.add_effect(shards[index], std::move(adoption));
    layout_change.new_entries.push_back({points[index], shards[index]});
  }
  plan.add_effect(own_shard, shrink);
  plan.add_effect(get_home_shard(directory), std::move(layout_change));
  return moved_rows;
}

}  // namespace reelfs::metadata
