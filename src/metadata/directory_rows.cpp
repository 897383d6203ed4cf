#include "metadata/directory_rows.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::metadata {

void PartitionCounters::add_entry(const EntryTarget& target) {
  ++entry_count;
  if (target.type == FileType::kDirectory) ++subdirectory_count;
}

void PartitionCounters::subtract_entry(const EntryTarget& target) {
  if (entry_count > 0) --entry_count;
  if (target.type == FileType::kDirectory && subdirectory_count > 0) --subdirectory_count;
}

void PartitionCounters::merge_counters(const PartitionCounters& other) {
  entry_count += other.entry_count;
  subdirectory_count += other.subdirectory_count;
  change_counter += other.change_counter;
  time_increment += other.time_increment;
  // A partition has no time until its first change.
  if (other.is_time_overridden || other.update_time == WallTime()) return;
  if (std::exchange(is_time_overridden, false) || other.update_time > update_time) {
    update_time = other.update_time;
    modification_time = other.modification_time;
  }
}

Result<PartitionRow> load_partition(storage::View& view, ShardId shard, InodeId directory,
                                    NameHash hash) {
  std::optional<PartitionRow> partition = view.get_row<PartitionRow>(make_partition_key(directory));
  if (partition && partition->contains_hash(hash)) return std::move(*partition);
  if (partition || shard != get_home_shard(directory)) return make_error(ErrorCode::kWrongShard);
  ASSIGN_OR_RETURN(const InodeRow inode, load_inode(view, directory));
  return make_error(inode.type == FileType::kDirectory ? ErrorCode::kStaleInode
                                                       : ErrorCode::kNotDirectory);
}

LayoutRow load_layout(storage::View& view, InodeId directory) {
  std::optional<LayoutRow> layout = view.get_row<LayoutRow>(make_layout_key(directory));
  if (layout) return std::move(*layout);
  return {{.shard = get_home_shard(directory)}};
}

BucketRow load_bucket(storage::View& view, InodeId directory, NameHash hash) {
  return view.get_row<BucketRow>(make_bucket_key(directory, hash)).value_or(BucketRow());
}

std::vector<storage::Row> scan_buckets(storage::View& view, InodeId directory, NameHash start,
                                       NameHash end, size_t row_limit) {
  std::vector<storage::Row> rows =
      view.scan_rows(make_bucket_key(directory, start), make_bucket_key(directory, end), row_limit);
  if (is_bug_planted(start == NameHash() ? "metadata.truncate_partition_scan"
                                         : "metadata.truncate_range_scan")) {
    rows.resize(rows.size() / 2);
  }
  return rows;
}

std::optional<EntryTarget> find_target(const BucketRow& bucket, std::string_view name) {
  const auto entry = std::ranges::find(bucket, name, &BucketEntry::name);
  if (entry == bucket.end()) return std::nullopt;
  return entry->target;
}

void update_bucket(BucketRow& bucket, const std::string& name,
                   const std::optional<EntryTarget>& target) {
  if (!target) {
    std::erase_if(bucket, [&](const BucketEntry& entry) { return entry.name == name; });
    return;
  }
  if (const auto entry = std::ranges::find(bucket, name, &BucketEntry::name);
      entry != bucket.end()) {
    entry->target = *target;
    return;
  }
  uint8_t free_index = 0;
  while (free_index < bucket.size() && bucket[free_index].collision_index == free_index) {
    ++free_index;
  }
  REELFS_CHECK(free_index < kBucketCapacity, "bucket already has {} entries", bucket.size());
  bucket.insert(bucket.begin() + free_index, {name, *target, free_index});
}

}  // namespace reelfs::metadata
