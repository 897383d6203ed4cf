#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "metadata/inode_row.h"
#include "server/row_summaries.h"

namespace reelfs::admin::fsck {

// A compact table of all inodes, sorted by id within each shard.
class InodeIndex {
 public:
  struct Counts {
    uint32_t link_count = 0;
    uint32_t entry_count = 0;
  };

  // How InodeRow::link_directory compares with the entries that have no link row.
  enum class LinkDirectoryState : uint8_t { kCorrect, kUnknown, kWrong };

  // Only directories that have not been removed.
  struct Directory {
    InodeId id;
    InodeId parent;
    // ACLs can be a hundred times as large as this structure.
    uint64_t permissions_hash = 0;
    uint16_t found_partition_count = 0;
    // See mark_unlinked.
    bool is_unlinked : 1 = false;
    // For the search for loops.
    bool is_visited : 1 = false;
    bool is_on_path : 1 = false;
  };

  explicit InodeIndex(size_t shard_count) : shards_(shard_count) {}

  // The inodes of one shard are added in ascending order.
  void add_inode(InodeId id, const metadata::InodeRow& row);
  // See server::PlainInode.
  void add_plain_inode(InodeId id, FileType type, uint16_t directory_hash);
  // Increments the entry count of inode `id`. Returns its type, or std::nullopt if it is unknown.
  std::optional<FileType> count_entry(InodeId id);
  // Records that `directory` has an entry of inode `id` without a link row.
  void count_link_directory(InodeId id, InodeId directory);
  // Calls the previous two for each entry of `groups`. Counts none and returns false if a target is
  // unknown, has another type or is in `excluded_inodes`.
  bool try_count_entries(std::span<const server::PlainEntries> groups,
                         const absl::flat_hash_set<InodeId>& excluded_inodes);
  // Treats the known inode `id`, for which no entry was counted, as having no link.
  void mark_unlinked(InodeId id);
  bool contains_inode(InodeId id) { return find_inode(id) != nullptr; }
  [[nodiscard]] bool is_above_known_inodes(InodeId id) const;
  void visit_inodes(
      ShardId shard,
      absl::FunctionRef<void(InodeId, FileType, Counts, LinkDirectoryState)> visitor) const;

  // Returns nullptr if there is no such directory.
  Directory* find_directory(InodeId id);
  std::deque<Directory>& get_directories(ShardId shard) { return shards_[shard.value].directories; }

 private:
  static constexpr int kOffsetBits = 10;

  struct Inode {
    // From the first id of the block.
    uint16_t offset : kOffsetBits;
    uint16_t type : 3;
    uint16_t lacks_link_directory : 1;
    // If set, the counts are in overflow_counts_, or are 0 if that lacks them. Otherwise the inode
    // has one link and at most one entry.
    uint16_t has_overflow_counts : 1;
    uint16_t entry_count : 1;
    // A hash of link_directory for each link without a row, minus the same for those entries.
    uint16_t directory_balance;
  };
  static_assert(sizeof(Inode) == 4);

  struct Block {
    InodeId first_id;
    // Not empty.
    std::vector<Inode> inodes;
  };

  struct Shard {
    std::vector<Block> blocks;
    std::deque<Directory> directories;
    // The result of the last call of find_block. The targets of a directory ascend in small steps.
    size_t recent_block_index = 0;
  };

  // Returns the last block that starts at or below `id`, or nullptr.
  Block* find_block(InodeId id);
  Inode* find_inode(InodeId id);
  void increment_entry_count(InodeId id, Inode& inode);

  std::vector<Shard> shards_;
  absl::btree_map<InodeId, Counts> overflow_counts_;
  // The buffer of try_count_entries.
  std::vector<Inode*> found_inodes_;
};

[[nodiscard]] uint64_t hash_permissions(const Permissions& permissions);

}  // namespace reelfs::admin::fsck
