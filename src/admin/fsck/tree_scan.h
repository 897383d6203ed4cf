// One pass over the rows of the tree. It is not a snapshot, so what it finds are only suspects.
#pragma once

#include <compare>
#include <map>
#include <vector>

#include "admin/fsck/context.h"

namespace reelfs::admin::fsck {

// A row that is keyed by an inode.
struct RowAddress {
  ShardId shard;
  metadata::Table table = metadata::Table::kInode;
  InodeId inode;

  friend auto operator<=>(const RowAddress&, const RowAddress&) = default;
};

struct Suspect {
  Finding finding;
  // Any operation that could explain the finding changes one of these rows, or is a split.
  std::vector<RowAddress> witnesses;
};

struct TreeScan {
  std::vector<Suspect> suspects;
  // The inodes, also of omitted suspects, that have more entries than links.
  std::set<InodeId> inodes_with_surplus_names;
  // Those that have fewer.
  std::set<InodeId> inodes_with_missing_names;
  // True if suspects were dropped to bound the memory.
  bool is_truncated = false;
  // See FsckOptions::maximum_new_target_count.
  bool has_omitted_new_targets = false;
  uint64_t inode_count = 0;
  uint64_t directory_count = 0;
  uint64_t entry_count = 0;
};

using EntriesByInode = std::map<InodeId, std::vector<metadata::repair::StoredEntry>>;

// Adds the entries that name an inode of `collected_entries` to its list, unless they are in it.
// Keeps 4 bytes per inode in memory, 32 more per directory, about 20 more per file with several
// links, 30 per link row, and 32 per range of 1,024 inode numbers that is in use.
Task<Result<TreeScan>> scan_tree(Context& context, EntriesByInode& collected_entries);

}  // namespace reelfs::admin::fsck
