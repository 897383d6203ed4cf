#include "admin/fsck/inode_index.h"

#include <algorithm>

namespace reelfs::admin::fsck {

void InodeIndex::add_inode(InodeId id, const metadata::InodeRow& row) {
  auto& [blocks, directories] = shards_[get_home_shard(id).value];
  if (blocks.empty() || (id.value - blocks.back().first_id.value) >> kOffsetBits != 0) {
    if (!blocks.empty()) blocks.back().inodes.shrink_to_fit();
    blocks.push_back({id});
  }
  const bool has_overflow_counts = row.link_count != 1;
  if (has_overflow_counts) overflow_counts_[id].link_count = row.link_count;
  blocks.back().inodes.push_back({static_cast<uint16_t>(id.value - blocks.back().first_id.value),
                                  static_cast<uint16_t>(row.type),
                                  static_cast<uint16_t>(has_overflow_counts), 0});
  if (row.type == FileType::kDirectory && row.link_count > 0) {
    directories.push_back({id, row.parent, row.permissions});
  }
}

std::optional<FileType> InodeIndex::count_entry(InodeId id) {
  Inode* const inode = find_inode(id);
  if (inode == nullptr) return std::nullopt;
  if (inode->has_overflow_counts != 0) {
    ++overflow_counts_[id].entry_count;
  } else if (inode->entry_count == 0) {
    inode->entry_count = 1;
  } else {
    inode->has_overflow_counts = 1;
    overflow_counts_[id] = {.link_count = 1, .entry_count = 2};
  }
  return static_cast<FileType>(inode->type);
}

bool InodeIndex::is_above_known_inodes(InodeId id) const {
  if (get_home_shard(id).value >= shards_.size()) return true;
  const std::vector<Block>& blocks = shards_[get_home_shard(id).value].blocks;
  return blocks.empty() ||
         id.value > blocks.back().first_id.value + blocks.back().inodes.back().offset;
}

void InodeIndex::visit_inodes(ShardId shard,
                              absl::FunctionRef<void(InodeId, FileType, Counts)> visitor) const {
  for (const Block& block : shards_[shard.value].blocks) {
    for (const Inode inode : block.inodes) {
      const InodeId id(block.first_id.value + inode.offset);
      visitor(
          id, static_cast<FileType>(inode.type),
          inode.has_overflow_counts != 0 ? overflow_counts_.at(id) : Counts{1, inode.entry_count});
    }
  }
}

InodeIndex::Directory* InodeIndex::find_directory(InodeId id) {
  if (get_home_shard(id).value >= shards_.size()) return nullptr;
  std::deque<Directory>& directories = get_directories(get_home_shard(id));
  const auto directory = std::ranges::lower_bound(directories, id, {}, &Directory::id);
  return directory != directories.end() && directory->id == id ? &*directory : nullptr;
}

InodeIndex::Inode* InodeIndex::find_inode(InodeId id) {
  if (get_home_shard(id).value >= shards_.size()) return nullptr;
  std::vector<Block>& blocks = shards_[get_home_shard(id).value].blocks;
  const auto next_block = std::ranges::upper_bound(blocks, id, {}, &Block::first_id);
  if (next_block == blocks.begin()) return nullptr;
  auto& [first_id, inodes] = *std::prev(next_block);
  const uint64_t offset = id.value - first_id.value;
  const auto inode = std::ranges::lower_bound(
      inodes, offset, {}, [](Inode element) -> uint64_t { return element.offset; });
  return inode != inodes.end() && inode->offset == offset ? &*inode : nullptr;
}

}  // namespace reelfs::admin::fsck
