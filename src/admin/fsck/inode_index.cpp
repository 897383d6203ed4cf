#include "admin/fsck/inode_index.h"

#include <algorithm>

namespace reelfs::admin::fsck {

using server::hash_link_directory;

void InodeIndex::add_plain_inode(InodeId id, FileType type, uint16_t directory_hash) {
  std::vector<Block>& blocks = shards_[get_home_shard(id).value].blocks;
  if (blocks.empty() || (id.value - blocks.back().first_id.value) >> kOffsetBits != 0) {
    if (!blocks.empty()) blocks.back().inodes.shrink_to_fit();
    blocks.push_back({id});
  }
  blocks.back().inodes.push_back(
      {.offset = static_cast<uint16_t>(id.value - blocks.back().first_id.value),
       .type = static_cast<uint16_t>(type),
       .directory_balance = directory_hash});
}

void InodeIndex::add_inode(InodeId id, const metadata::InodeRow& row) {
  const bool is_directory = row.type == FileType::kDirectory;
  const uint32_t rowless_link_count = is_directory ? 0 : row.link_count - row.link_row_count;
  add_plain_inode(id, row.type, rowless_link_count * hash_link_directory(id, row.link_directory));
  Shard& shard = shards_[get_home_shard(id).value];
  Inode& inode = shard.blocks.back().inodes.back();
  if (rowless_link_count > 0 && row.link_directory == InodeId()) inode.lacks_link_directory = 1;
  if (row.link_count != 1) {
    inode.has_overflow_counts = 1;
    overflow_counts_[id].link_count = row.link_count;
  }
  if (is_directory && row.link_count > 0) {
    shard.directories.push_back({id, row.parent, hash_permissions(row.permissions)});
  }
}

void InodeIndex::increment_entry_count(InodeId id, Inode& inode) {
  if (inode.has_overflow_counts != 0) {
    ++overflow_counts_[id].entry_count;
  } else if (inode.entry_count == 0) {
    inode.entry_count = 1;
  } else {
    inode.has_overflow_counts = 1;
    overflow_counts_[id] = {.link_count = 1, .entry_count = 2};
  }
}

std::optional<FileType> InodeIndex::count_entry(InodeId id) {
  Inode* const inode = find_inode(id);
  if (inode == nullptr) return std::nullopt;
  increment_entry_count(id, *inode);
  return static_cast<FileType>(inode->type);
}

bool InodeIndex::try_count_entries(std::span<const server::PlainEntries> groups,
                                   const absl::flat_hash_set<InodeId>& excluded_inodes) {
  found_inodes_.clear();
  for (const server::PlainEntries& group : groups) {
    InodeId id;
    for (const uint64_t increment : group.target_increments) {
      id.value += increment;
      Inode* const inode = find_inode(id);
      if (inode == nullptr || static_cast<FileType>(inode->type) != group.type ||
          excluded_inodes.contains(id)) {
        return false;
      }
      found_inodes_.push_back(inode);
    }
  }
  auto next_inode = found_inodes_.begin();
  for (const server::PlainEntries& group : groups) {
    InodeId id;
    for (const uint64_t increment : group.target_increments) {
      id.value += increment;
      Inode& inode = **next_inode++;
      increment_entry_count(id, inode);
      inode.directory_balance -= hash_link_directory(id, group.directory);
    }
  }
  return true;
}

void InodeIndex::count_link_directory(InodeId id, InodeId directory) {
  if (Inode* const inode = find_inode(id))
    inode->directory_balance -= hash_link_directory(id, directory);
}

void InodeIndex::mark_unlinked(InodeId id) {
  Inode& inode = *find_inode(id);
  inode = {.offset = inode.offset, .type = inode.type, .has_overflow_counts = 1};
  overflow_counts_.erase(id);
  if (Directory* const directory = find_directory(id)) directory->is_unlinked = true;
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
      Counts counts{1, inode.entry_count};
      if (inode.has_overflow_counts != 0) {
        const auto position = overflow_counts_.find(id);
        counts = position == overflow_counts_.end() ? Counts() : position->second;
      }
      visitor(id, static_cast<FileType>(inode.type), counts, state);
    }
  }
}

InodeIndex::Directory* InodeIndex::find_directory(InodeId id) {
  if (get_home_shard(id).value >= shards_.size()) return nullptr;
  std::deque<Directory>& directories = get_directories(get_home_shard(id));
  const auto directory = std::ranges::lower_bound(directories, id, {}, &Directory::id);
  return directory != directories.end() && directory->id == id ? &*directory : nullptr;
}

InodeIndex::Block* InodeIndex::find_block(InodeId id) {
  constexpr size_t kLinearSearchLength = 4;
  if (get_home_shard(id).value >= shards_.size()) return nullptr;
  auto& [blocks, directories, index] = shards_[get_home_shard(id).value];
  if (blocks.empty() || id < blocks.front().first_id) return nullptr;
  if (id < blocks[index].first_id || (index + kLinearSearchLength < blocks.size() &&
                                      id >= blocks[index + kLinearSearchLength].first_id)) {
    index = std::ranges::upper_bound(blocks, id, {}, &Block::first_id) - blocks.begin() - 1;
  }
  while (index + 1 < blocks.size() && id >= blocks[index + 1].first_id) ++index;
  return &blocks[index];
}

InodeIndex::Inode* InodeIndex::find_inode(InodeId id) {
  Block* const block = find_block(id);
  if (block == nullptr) return nullptr;
  auto& [first_id, inodes] = *block;
  const uint64_t offset = id.value - first_id.value;
  if (offset < inodes.size() && inodes[offset].offset == offset) return &inodes[offset];
  const auto inode = std::ranges::lower_bound(
      inodes, offset, {}, [](Inode element) -> uint64_t { return element.offset; });
  return inode != inodes.end() && inode->offset == offset ? &*inode : nullptr;
}

uint64_t hash_permissions(const Permissions& permissions) {
  return compute_keyed_hash(HashKey(), encode_value(permissions));
}

}  // namespace reelfs::admin::fsck
