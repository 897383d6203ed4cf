#include "protocol/link_set.h"

namespace reelfs {
namespace {

constexpr uint64_t kInodesPerBlock = 64;

std::pair<uint64_t, LinkId> make_block_key(InodeId inode, LinkId link) {
  return {inode.value / kInodesPerBlock, assign_replacement_flag(link, false)};
}

uint64_t get_inode_bit(InodeId inode) { return uint64_t{1} << (inode.value % kInodesPerBlock); }

}  // namespace

bool LinkSet::insert_link(InodeId inode, LinkId link) {
  const auto key = make_block_key(inode, link);
  if (blocks_.size() >= block_limit_ && !blocks_.contains(key)) return true;
  const uint64_t bit = get_inode_bit(inode);
  uint64_t& bitmap = blocks_[key];
  return (std::exchange(bitmap, bitmap | bit) & bit) == 0;
}

bool LinkSet::contains_link(InodeId inode, LinkId link) const {
  const auto block = blocks_.find(make_block_key(inode, link));
  return block != blocks_.end() && (block->second & get_inode_bit(inode)) != 0;
}

}  // namespace reelfs
