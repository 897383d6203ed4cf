#include "admin/fsck/inode_index.h"

#include <algorithm>

#include "base/hash.h"

namespace reelfs::admin::fsck {
namespace {

// The result is odd, so that no multiple below kMaximumLinkCount is 0.
uint16_t hash_link_directory(InodeId inode, InodeId directory) {
  const metadata::Key bytes(metadata::Table::kLink, inode.value, directory.value);
  return static_cast<uint16_t>(compute_keyed_hash({}, bytes) | 1U);
}

}  // namespace

void InodeIndex::add_inode(InodeId id, const metadata::InodeRow& row) {
  auto& [blocks, directories] = shards_[get_home_shard(id).value];
  if (blocks.empty() || (id.value - blocks.back().first_id.value) >> kOffsetBits != 0) {
    if (!blocks.empty()) blocks.back().inodes.shrink_to_fit();
    blocks.push_back({id});
  }
  const bool has_overflow_counts = row.link_count != 1;
  if (has_overflow_counts) overflow_counts_[id].link_count = row.link_count;
  const bool is_directory = row.type == FileType::kDirectory;
  const uint32_t rowless_link_count = is_directory ? 0 : row.link_count - row.link_row_count;
  blocks.back().inodes.push_back(
      {static_cast<uint16_t>(id.value - blocks.back().first_id.value),
       static_cast<uint16_t>(row.type),
       static_cast<uint16_t>(rowless_link_count > 0 && row.link_directory == InodeId()),
       static_cast<uint16_t>(has_overflow_counts), 0,
       static_cast<uint16_t>(rowless_link_count * hash_link_directory(id, row.link_directory))});
  if (is_directory && row.link_count > 0) {
    directories.push_back({id, row.parent, hash_permissions(row.permissions)});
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

void InodeIndex::count_link_directory(InodeId id, InodeId directory) {
  if (Inode* const inode = find_inode(id))
    inode->directory_balance -= hash_link_directory(id, directory);
}

bool InodeIndex::is_above_known_inodes(InodeId id) const {
  if (get_home_shard(id).value >= shards_.size()) return true;
  const std::vector<Block>& blocks = shards_[get_home_shard(id).value].blocks;
  return blocks.empty() ||
         id.value > blocks.back().first_id.value + blocks.back().inodes.back().offset;
}

void InodeIndex::visit_inodes(
    ShardId shard,
    absl::FunctionRef<void(InodeId, FileType, Counts, LinkDirectoryState)> visitor) const {
  for (const Block& block : shards_[shard.value].blocks) {
    for (const Inode inode : block.inodes) {
      const InodeId id(block.first_id.value + inode.offset);
      auto state =
          inode.directory_balance == 0 ? LinkDirectoryState::kCorrect : LinkDirectoryState::kWrong;
      if (inode.lacks_link_directory != 0) state = LinkDirectoryState::kUnknown;
      visitor(
          id, static_cast<FileType>(inode.type),
          inode.has_overflow_counts != 0 ? overflow_counts_.at(id) : Counts{1, inode.entry_count},
          state);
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

uint64_t hash_permissions(const Permissions& permissions) {
  return compute_keyed_hash(HashKey(), encode_value(permissions));
}

}  // namespace reelfs::admin::fsck
