// The stored form of a directory. It is a set of partitions, each a range of name hashes on its own
// shard. The first partition is on the home shard, beside the inode.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/inode_row.h"
#include "protocol/name_hash.h"

namespace reelfs::metadata {

// Counts the partitions that a shard has received from splits.
using AdoptionNumber = StrongId<struct AdoptionNumberTag, uint64_t>;

struct EntryTarget {
  InodeId inode;
  FileType type = FileType::kRegular;
  LinkId link;

  friend bool operator==(const EntryTarget&, const EntryTarget&) = default;
};

struct BucketEntry {
  std::string name;
  EntryTarget target;
  uint8_t collision_index = 0;
  // The previous target of the name. Its inode may no longer exist.
  std::optional<EntryTarget> replaced_target;
};

// The entries whose names have one hash, ordered by collision_index. Almost always one.
using BucketRow = std::vector<BucketEntry>;
using HashedBucket = std::pair<NameHash, BucketRow>;
inline constexpr size_t kBucketCapacity = size_t{1} << kCollisionBits;

struct PartitionRow {
  NameHash start;
  NameHash end = kNameHashEnd;
  // A copy of the directory's.
  Permissions permissions;
  // True while the home shard has a current copy of the counters. Never set on the home shard.
  bool is_idle = false;
  // The shards that owned the range earlier. They keep the records of the requests that they ran.
  std::vector<ShardId> previous_owners;
  AdoptionNumber adoption;
  // The number of its rows in Table::kMovedSlice. From feature version 5.
  uint64_t moved_slice_count = 0;

  [[nodiscard]] bool contains_hash(NameHash hash) const { return start <= hash && hash < end; }
};

// Stored apart from PartitionRow, so that lookups do not depend on uncommitted changes of other
// entries.
struct PartitionCounters {
  uint64_t entry_count = 0;
  uint64_t subdirectory_count = 0;
  uint64_t change_counter = 0;
  FileTime modification_time;
  // When modification_time was assigned. It differs from that time after utimens.
  WallTime update_time;
  // A nanosecond for each change since the directory split. The reported times include the sum over
  // the partitions, so a change advances them although another partition has a later update_time.
  Duration time_increment{};
  // Set from a utimens of the split directory until the partition's next change. The home shard's
  // partition has the explicit time.
  bool is_time_overridden = false;

  void add_entry(const EntryTarget& target);
  // A count that is already 0 stays 0.
  void subtract_entry(const EntryTarget& target);
  // Adds the counts of `other`, and takes the modification time that was assigned last. A merge
  // starts from the counters of the home shard.
  void merge_counters(const PartitionCounters& other);
};

// The entries that a split has given to one shard, as they were then. The source keeps them until
// the directory is removed, because a forced recovery of that shard can discard the split. From
// feature version 5.
struct MovedEntriesRow {
  NameHash start;
  NameHash end;
  std::vector<HashedBucket> buckets;
  // Of the receiving partition, so it is higher for each later move of a hash.
  uint64_t previous_owner_count = 0;
};

struct LayoutEntry {
  NameHash start;
  ShardId shard;
  // Set while the partition is idle. A repair does not update its counts, which nothing reads.
  std::optional<PartitionCounters> idle_counters;
};

// The partitions of a split directory, ordered by start. The row outlives the directory, because a
// resent request needs it to find its record.
using LayoutRow = std::vector<LayoutEntry>;

inline Key make_bucket_key(InodeId directory, NameHash hash) {
  return {Table::kBucket, directory.value, hash.value};
}
inline Key make_partition_key(InodeId directory) { return {Table::kPartition, directory.value}; }
inline Key make_counters_key(InodeId directory) {
  return {Table::kPartitionCounters, directory.value};
}
inline Key make_layout_key(InodeId directory) { return {Table::kLayout, directory.value}; }
inline Key make_activity_key(InodeId directory) {
  return {Table::kActivePartition, directory.value};
}
inline Key make_moved_slice_key(InodeId directory, uint64_t index) {
  return {Table::kMovedSlice, directory.value, index};
}
inline NameHash parse_bucket_hash(std::string_view key) {
  return NameHash(Key::parse_integer(key, 1));
}

// Returns the partition of `directory` on `shard` if it contains `hash`. Otherwise returns
// kWrongShard, or, on the home shard of a missing directory, kNotDirectory or kStaleInode.
Result<PartitionRow> load_partition(storage::View& view, ShardId shard, InodeId directory,
                                    NameHash hash);
// Requires the home shard. A directory that never split has one entry.
[[nodiscard]] LayoutRow load_layout(storage::View& view, InodeId directory);
[[nodiscard]] BucketRow load_bucket(storage::View& view, InodeId directory, NameHash hash);
// Returns up to `row_limit` bucket rows with start <= hash < end.
[[nodiscard]] std::vector<storage::Row> scan_buckets(storage::View& view, InodeId directory,
                                                     NameHash start, NameHash end,
                                                     size_t row_limit);
[[nodiscard]] std::optional<EntryTarget> find_target(const BucketRow& bucket,
                                                     std::string_view name);
// Assigns `target` to `name`, or removes `name`. A replaced entry keeps its collision index.
void update_bucket(BucketRow& bucket, const std::string& name,
                   const std::optional<EntryTarget>& target);

}  // namespace reelfs::metadata
