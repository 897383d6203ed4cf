#include "admin/fsck/inode_index.h"

#include <gtest/gtest.h>

#include <map>
#include <tuple>

namespace reelfs::admin::fsck {
namespace {

TEST(InodeIndexTest, KeepsTheCountsOfDenseAndSparseInodes) {
  using Inodes = std::map<InodeId, std::tuple<FileType, uint32_t, uint32_t>>;
  const ShardId shard(1);
  InodeIndex index(2);
  Inodes expected;
  auto last_id = make_shard_scoped_id<InodeId>(shard, 1);
  for (uint32_t gap = 1; gap < 1100; ++gap) {
    last_id.value += gap;
    const FileType type = gap % 5 == 0 ? FileType::kBlockDevice : FileType::kRegular;
    index.add_inode(last_id, {.type = type, .link_count = gap % 3});
    expected[last_id] = {type, gap % 3, gap % 4};
  }
  for (const auto& [id, inode] : expected) {
    const auto [type, link_count, entry_count] = inode;
    for (uint32_t entry = 0; entry < entry_count; ++entry) EXPECT_EQ(index.count_entry(id), type);
    for (const InodeId other_id : {InodeId(id.value - 1), InodeId(id.value + 1024)}) {
      EXPECT_EQ(index.contains_inode(other_id), expected.contains(other_id));
    }
  }
  Inodes visited;
  index.visit_inodes(shard,
                     [&](InodeId id, FileType type, InodeIndex::Counts counts, auto /*state*/) {
                       visited[id] = {type, counts.link_count, counts.entry_count};
                     });
  EXPECT_EQ(visited, expected);
  EXPECT_FALSE(index.is_above_known_inodes(last_id));
  EXPECT_TRUE(index.is_above_known_inodes(last_id.get_next()));
}

}  // namespace
}  // namespace reelfs::admin::fsck
