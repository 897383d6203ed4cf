#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "metadata/inode_row.h"

namespace reelfs::admin::fsck {

// A compact table of all inodes, sorted by id within each shard.
class InodeIndex {
 public:
  struct Inode {
    [[nodiscard]] FileType get_type() const { return static_cast<FileType>(type); }

    uint64_t counter : kIdCounterBits;
    uint64_t type : 4;
    uint64_t link_count : 16;
    uint32_t entry_count;
  } __attribute__((packed));
  static_assert(sizeof(Inode) == 12 && kMaximumLinkCount < UINT16_MAX);

  // Only directories that have not been removed.
  struct Directory {
    InodeId id;
    InodeId parent;
    Permissions permissions;
    uint16_t found_partition_count = 0;
    // For the search for loops.
    bool is_visited = false;
    bool is_on_path = false;
  };

  struct Shard {
    std::deque<Inode> inodes;
    std::deque<Directory> directories;
  };

  explicit InodeIndex(size_t shard_count) : shards_(shard_count) {}

  // The inodes of one shard are added in ascending order.
  void add_inode(InodeId id, const metadata::InodeRow& row) {
    Shard& shard = shards_[get_home_shard(id).value];
    shard.inodes.push_back({get_counter(id), static_cast<uint64_t>(row.type),
                            std::min(row.link_count, kMaximumLinkCount + 1), 0});
    if (row.type == FileType::kDirectory && row.link_count > 0) {
      shard.directories.push_back({id, row.parent, row.permissions});
    }
  }

  // These two return nullptr if there is no such element.
  Inode* find_inode(InodeId id) {
    if (get_home_shard(id).value >= shards_.size()) return nullptr;
    return find_element(shards_[get_home_shard(id).value].inodes, get_counter(id),
                        [](const Inode& inode) -> uint64_t { return inode.counter; });
  }
  Directory* find_directory(InodeId id) {
    if (get_home_shard(id).value >= shards_.size()) return nullptr;
    return find_element(shards_[get_home_shard(id).value].directories, id,
                        [](const Directory& directory) { return directory.id; });
  }

  [[nodiscard]] bool is_above_known_inodes(InodeId id) const {
    if (get_home_shard(id).value >= shards_.size()) return true;
    const std::deque<Inode>& inodes = shards_[get_home_shard(id).value].inodes;
    return inodes.empty() || get_counter(id) > inodes.back().counter;
  }

  // Indexed by ShardId.
  std::vector<Shard>& get_shards() { return shards_; }
  static uint64_t get_counter(InodeId id) {
    return id.value & ((uint64_t{1} << kIdCounterBits) - 1);
  }

 private:
  template <typename Element, typename Key, typename Projection>
  static Element* find_element(std::deque<Element>& elements, Key key, Projection get_key) {
    const auto element = std::ranges::lower_bound(elements, key, {}, get_key);
    return element != elements.end() && get_key(*element) == key ? &*element : nullptr;
  }

  std::vector<Shard> shards_;
};

}  // namespace reelfs::admin::fsck
