// The stored form of the usage of directory trees.
//
// An inode is charged to one directory. Each shard sums its own inodes per directory (local usage),
// and reports that to the directory's home shard. That shard stores each report as a contribution,
// keeps their sum as the total, and reports the total to the parent's home shard in the same way.
#pragma once

#include <optional>
#include <vector>

#include "metadata/inode_row.h"
#include "topology/quota.h"

namespace reelfs::metadata::usage {

// The row of Table::kUsageState.
struct CountState {
  // The ClusterMap::usage_generation to which the rows belong. With 0, there are none.
  uint64_t generation = 0;
  // True until the rows of the previous generation are erased.
  bool is_erasing = false;
  // The local usage includes the inodes below this one. kEndOfInodes after the initial count.
  InodeId next_inode;

  [[nodiscard]] bool is_active() const { return generation != 0 && !is_erasing; }
};

inline constexpr InodeId kEndOfInodes{UINT64_MAX};

// The row of Table::kUsageTotal. It is absent instead of empty.
struct TotalRow {
  TreeUsage usage;
  // The only directory that may have a contribution of this one. It is logged before a report.
  InodeId reported_parent;
};

// The values are stored.
enum class SourceKind : uint8_t { kLocalUsage, kTotal };

// A row whose value its shard reports.
struct Source {
  InodeId directory;
  SourceKind kind = SourceKind::kLocalUsage;

  friend auto operator<=>(const Source&, const Source&) = default;
};

// The absolute value that `contributor` adds to the total of `directory`.
struct Contribution {
  InodeId directory;
  // A subdirectory, or make_shard_contributor.
  InodeId contributor;
  TreeUsage usage;

  friend bool operator==(const Contribution&, const Contribution&) = default;
};

// Orders the batches of one sender.
struct BatchNumber {
  Term term;
  uint64_t counter = 0;

  friend auto operator<=>(const BatchNumber&, const BatchNumber&) = default;
};

// No inode has the counter 0.
constexpr InodeId make_shard_contributor(ShardId shard) {
  return make_shard_scoped_id<InodeId>(shard, 0);
}

inline Key make_delta_key(InodeId directory) { return {Table::kUsageDelta, directory.value}; }
inline Key make_local_usage_key(InodeId directory) { return {Table::kLocalUsage, directory.value}; }
inline Key make_total_key(InodeId directory) { return {Table::kUsageTotal, directory.value}; }
inline Key make_contribution_key(InodeId directory, InodeId contributor) {
  return {Table::kUsageContribution, directory.value, contributor.value};
}
inline Key make_unreported_key(Source source) {
  return {Table::kUnreportedUsage, source.directory.value, static_cast<uint64_t>(source.kind)};
}
inline InodeId parse_key_inode(std::string_view key) { return InodeId(Key::parse_integer(key, 0)); }

// What one inode adds to the local usage of `directory`, which is InodeId() if it adds nothing.
struct Charge {
  InodeId directory;
  TreeUsage usage;

  friend bool operator==(const Charge&, const Charge&) = default;
};

// Returns the size of the file without its holes.
[[nodiscard]] uint64_t get_stored_bytes(const InodeRow& row);
[[nodiscard]] Charge compute_charge(InodeId inode, const InodeRow& row);
// `value` is an encoded InodeRow. An absent or a malformed one is not charged.
[[nodiscard]] Charge decode_charge(InodeId inode, const std::optional<Bytes>& value);

// Keeps at most `count`, in descending order of their bytes.
void keep_largest_contributions(std::vector<Contribution>& contributions, size_t count);

// An absent row is a zero TreeUsage.
[[nodiscard]] TreeUsage load_usage(storage::View& view, const Key& key);
void store_usage(storage::View& view, const Key& key, const TreeUsage& usage);
[[nodiscard]] TotalRow load_total(storage::View& view, InodeId directory);
void store_total(storage::View& view, InodeId directory, const TotalRow& row);
void mark_unreported(storage::View& view, Source source);
// Requires the home shard of contribution.directory.
void store_contribution(storage::View& view, const Contribution& contribution);
// Returns InodeId() for the root, and for a directory that was removed.
[[nodiscard]] InodeId load_parent(storage::View& view, InodeId directory);

}  // namespace reelfs::metadata::usage
