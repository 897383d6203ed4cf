#pragma once

#include <vector>

#include "metadata/content/content_rows.h"
#include "metadata/file/options.h"

namespace reelfs::metadata::file {

// A tail can grow to this size while its chunk is being written.
inline size_t get_tail_capacity(const Options& options) { return size_t{8} * options.tail_limit; }

// What the leader does after a step that edited content.
struct EditOutcome {
  std::vector<chunk::ChunkReference> released_chunks;
  std::vector<chunk::ChunkReference> replaced_chunks;
  std::vector<BlockId> fragmented_blocks;
  // The file whose tail should move to a chunk.
  std::optional<InodeId> due_tail;
  bool has_started_erasure = false;
  // The edit failed with kConflict, and can succeed after an erasure or a compaction has advanced.
  bool is_blocked = false;
};

// Makes one change to a file's content within a step, in a bounded number of row writes. It updates
// the size and the content fields of `row`, which the caller stores.
class ContentEditor {
 public:
  ContentEditor(storage::View& view, InodeId inode, InodeRow& row, const Options& options,
                EditOutcome& outcome);

  [[nodiscard]] bool can_write_inline(ByteRange range) const;
  // Requires can_write_inline.
  void write_inline(uint64_t offset, const Bytes& data);
  [[nodiscard]] bool can_write_tail(ByteRange range) const;
  // Requires can_write_tail.
  void write_tail(uint64_t offset, const Bytes& data);
  // False if an extent would divide the inline data or the tail.
  [[nodiscard]] bool can_write_extent(ByteRange range) const;
  // Writes them in order. Requires can_write_extent for each.
  Status write_extents(const std::vector<Extent>& extents);
  // Makes `range` read as zeros, without changing the size.
  Status erase_range(ByteRange range);
  Status set_size(uint64_t size);
  // Frees the bytes beyond inline_size. See InodeRow::has_truncated_inline_row.
  void trim_inline_row() { store_inline_data(reader_.load_inline_data()); }
  // Erases all content of an inode that is being reclaimed, or schedules the erasure.
  void discard_content();

  // Erases the next blocks of the pending erasure.
  void continue_erasure();
  // See apply_compaction.
  void commit_compaction(const ExtentList& source, const Extent& compacted,
                         bool retains_old_chunks);
  // See apply_rewrite. It leaves `row` unchanged.
  void commit_rewrite(const ExtentList& source, const std::vector<chunk::ChunkReference>& chunks,
                      bool retains_old_chunks);

  // Requires that `extents` map no byte beyond the present extents of the block.
  void replace_block(uint64_t index, const ExtentList& extents) {
    store_block(index, reader_.load_block(index), extents);
  }

 private:
  Status block_edit();
  Status check_not_being_erased(BlockRange blocks);
  // Removes `range` from the tail, or fills it with zeros if it is in the middle.
  void erase_from_tail(ByteRange range);
  void store_inline_data(const Bytes& data);
  // For `retains_old_chunks`, see ReplacedChunkReleaser.
  void store_block(uint64_t index, const ExtentList& old_extents, const ExtentList& new_extents,
                   bool retains_old_chunks = false);
  // Queues the block's window for the background encoder, unless it cannot need a rewrite.
  void queue_window(uint64_t index, const ExtentList& old_extents, const ExtentList& new_extents);
  void erase_within_block(uint64_t index, ByteRange range);
  Status erase_whole_blocks(BlockRange blocks);
  // Returns up to erasure_block_count + 1 rows.
  [[nodiscard]] std::vector<storage::Row> scan_blocks(BlockRange blocks) const;
  void erase_scanned_blocks(const std::vector<storage::Row>& rows);
  void store_pending_erasure(BlockRange blocks);

  storage::View& view_;
  InodeId inode_;
  InodeRow& row_;
  const Options& options_;
  EditOutcome& outcome_;
  ContentReader reader_;
};

}  // namespace reelfs::metadata::file
