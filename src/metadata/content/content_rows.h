// The rows that hold a file's content.
//
// The first InodeRow::inline_size bytes are in the inline row. The rest is extents, in one row per
// block, and holes. No extent begins below inline_size or ends above the file's size, except in the
// blocks of a pending erasure, which count as holes. InodeRow::tail lies between inline_size and
// the file's size, and hides any extents in its range.
#pragma once

#include "metadata/content/extents.h"
#include "metadata/inode_row.h"

namespace reelfs::metadata::file {

// At least the size of a chunk, so that a chunk is used by at most two adjacent blocks.
inline constexpr uint64_t kBlockSize = 4 << 20;
static_assert(kBlockSize % chunk::kMaximumChunkSize == 0);

struct BlockId {
  InodeId inode;
  uint64_t index = 0;

  friend auto operator<=>(const BlockId&, const BlockId&) = default;
};

// The block indexes from `begin` up to, and excluding, `end`.
struct BlockRange {
  [[nodiscard]] bool contains_block(uint64_t index) const { return begin <= index && index < end; }

  uint64_t begin = 0;
  uint64_t end = 0;
};

inline constexpr BlockRange kAllBlocks{0, kMaximumFileSize / kBlockSize + 1};

inline ByteRange get_block_bytes(uint64_t index) {
  return {index * kBlockSize, (index + 1) * kBlockSize};
}
inline BlockRange get_covering_blocks(ByteRange range) {
  if (range.is_empty()) return {};
  return {range.begin / kBlockSize, (range.end - 1) / kBlockSize + 1};
}

inline ByteRange get_tail_range(const FileTail& tail) {
  return {tail.offset, tail.offset + tail.data.size()};
}
[[nodiscard]] FileTail clip_tail(const FileTail& tail, ByteRange range);

inline bool has_inline_row(const InodeRow& row) {
  return row.inline_size > 0 || row.has_truncated_inline_row;
}
inline Key make_inline_key(InodeId inode) { return {Table::kInlineData, inode.value}; }
inline Key make_block_key(InodeId inode, uint64_t index) {
  return {Table::kBlock, inode.value, index};
}
inline Key make_erasure_key(InodeId inode) { return {Table::kPendingErasure, inode.value}; }
// The row exists while the block uses the chunk. Adjacent blocks have separate rows, so that each
// maintains its own without a read.
inline Key make_chunk_use_key(const chunk::ChunkId& chunk, uint64_t block_index,
                              Table table = Table::kChunkUse) {
  return {table, chunk.inode.value, (chunk.nonce & ~uint64_t{1}) | (block_index & 1)};
}

// Returns kIsDirectory or kInvalidArgument for an inode that is not a regular file.
Status check_regular_file(FileType type);

// The content of part of a file.
struct RangeLayout {
  // Begins at the start of the range.
  Bytes inline_data;
  ExtentList extents;
  // Empty if it continues inline_data, which then includes it.
  FileTail tail;
};

// Reads one file's content rows within a step. `row` must outlive it.
class ContentReader {
 public:
  ContentReader(storage::View& view, InodeId inode, const InodeRow& row);

  [[nodiscard]] Bytes load_inline_data() const;
  [[nodiscard]] ExtentList load_block(uint64_t index) const;
  [[nodiscard]] RangeLayout load_range(ByteRange range) const;
  // Empty unless an erasure is pending.
  [[nodiscard]] BlockRange get_pending_erasure() const { return pending_erasure_; }

  struct SeekProgress {
    uint64_t offset = 0;
    // If false, the search continues from `offset` in another step.
    bool is_found = false;
  };
  // Searches a bounded number of blocks. Fails with kBeyondEndOfFile as lseek does.
  [[nodiscard]] Result<SeekProgress> seek_offset(uint64_t offset, bool seeks_hole) const;

 private:
  [[nodiscard]] SeekProgress seek_hole(uint64_t offset) const;
  [[nodiscard]] Result<SeekProgress> seek_data(uint64_t offset) const;

  storage::View& view_;
  InodeId inode_;
  const InodeRow& row_;
  BlockRange pending_erasure_;
};

}  // namespace reelfs::metadata::file
