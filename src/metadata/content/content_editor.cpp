#include "metadata/content/content_editor.h"

#include <map>

#include "metadata/maintenance/encoding_rows.h"
#include "rpc/method.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {

namespace {

// Extends `content` with zeros if necessary.
void overwrite_bytes(std::string& content, size_t offset, const Bytes& data) {
  content.resize(std::max(content.size(), offset + data.size()));
  content.replace(offset, data.size(), data.get_view());
}

bool is_in_middle(ByteRange inner, ByteRange outer) {
  return outer.begin < inner.begin && inner.end < outer.end;
}

}  // namespace

ContentEditor::ContentEditor(storage::View& view, InodeId inode, InodeRow& row,
                             const Options& options, EditOutcome& outcome)
    : view_(view),
      inode_(inode),
      row_(row),
      options_(options),
      outcome_(outcome),
      reader_(view, inode, row) {}

Status ContentEditor::block_edit() {
  outcome_.is_blocked = true;
  return make_error(ErrorCode::kConflict, "inode {} awaits an erasure or a compaction", inode_);
}

Status ContentEditor::check_not_being_erased(BlockRange blocks) {
  const BlockRange pending = reader_.get_pending_erasure();
  if (std::max(blocks.begin, pending.begin) >= std::min(blocks.end, pending.end)) return {};
  record_coverage("file.edit_awaits_erasure");
  return block_edit();
}

void ContentEditor::store_inline_data(const Bytes& data) {
  if (data.empty()) {
    view_.erase_row(make_inline_key(inode_));
  } else if (!has_inline_row(row_)) {
    view_.insert_value(make_inline_key(inode_), data);
  } else {
    view_.put_value(make_inline_key(inode_), data);
  }
  row_.allocated_bytes += data.size() - row_.inline_size;
  row_.inline_size = static_cast<uint32_t>(data.size());
  if (std::exchange(row_.has_truncated_inline_row, false))
    view_.erase_row(Key(Table::kTruncatedInlineRow, inode_.value));
}

void ContentEditor::store_block(uint64_t index, const ExtentList& old_extents,
                                const ExtentList& new_extents, bool retains_old_chunks) {
  if (old_extents == new_extents) return;
  const Key key = make_block_key(inode_, index);
  if (new_extents.empty()) {
    view_.erase_row(key);
    --row_.block_count;
  } else if (old_extents.empty()) {
    view_.insert_row(key, new_extents);
    ++row_.block_count;
  } else {
    view_.put_row(key, new_extents);
  }
  row_.allocated_bytes += count_mapped_bytes(new_extents) - count_mapped_bytes(old_extents);
  if (new_extents.size() > options_.compaction_extent_count) {
    outcome_.fragmented_blocks.push_back({inode_, index});
  }

  const std::vector<chunk::ChunkReference> old_chunks = list_chunks(old_extents);
  const std::vector<chunk::ChunkReference> new_chunks = list_chunks(new_extents);
  for (const chunk::ChunkReference& chunk : old_chunks) {
    if (std::ranges::binary_search(new_chunks, chunk)) continue;
    view_.erase_row(make_chunk_use_key(chunk.id, index));
    if (retains_old_chunks) {
      view_.put_row(make_chunk_use_key(chunk.id, index, Table::kReplacedChunk), chunk);
      outcome_.replaced_chunks.push_back(chunk);
    } else {
      view_.put_row(make_chunk_use_key(chunk.id, index, Table::kReleasedChunk), chunk);
      outcome_.released_chunks.push_back(chunk);
    }
  }
  for (const chunk::ChunkReference& chunk : new_chunks) {
    if (std::ranges::binary_search(old_chunks, chunk)) continue;
    view_.insert_row(make_chunk_use_key(chunk.id, index), rpc::Empty());
  }
  queue_window(index, old_extents, new_extents);
}

void ContentEditor::queue_window(uint64_t index, const ExtentList& old_extents,
                                 const ExtentList& new_extents) {
  // The file is being reclaimed, or has been emptied.
  if (new_extents.empty() && (row_.link_count == 0 || row_.size == 0)) return;
  if (old_extents.empty() && std::ranges::all_of(new_extents, chunk::is_stripe, &Extent::chunk)) {
    return;
  }
  const uint64_t size = std::max(row_.size, new_extents.empty() ? 0 : new_extents.back().get_end());
  const auto state = view_.get_row<EncoderState>(Key(Table::kEncoderState));
  if (!state || (size < state->minimum_file_size && !has_mostly_unused_chunks(new_extents))) return;
  view_.put_row(make_changed_window_key({inode_, index / kBlocksPerWindow}), row_.change_counter);
}

void ContentEditor::erase_within_block(uint64_t index, ByteRange range) {
  const ExtentList old_extents = reader_.load_block(index);
  ExtentList new_extents = old_extents;
  erase_extents(new_extents, range);
  store_block(index, old_extents, new_extents);
}

bool ContentEditor::can_write_inline(ByteRange range) const {
  if (range.end <= row_.inline_size) return true;
  if (range.end > std::min<uint64_t>(options_.inline_limit, kBlockSize)) return false;
  // The inline row grows over the gap before the write, which must not contain an extent. Neither
  // may an overwrite of an extent allocate that gap, or a quota would refuse it.
  return range.begin <= row_.inline_size ||
         clip_extents(reader_.load_block(0), {0, range.end}).empty();
}

void ContentEditor::write_inline(uint64_t offset, const Bytes& data) {
  const uint64_t end = offset + data.size();
  if (end > row_.inline_size) erase_within_block(0, {offset, end});
  if (offset == 0 && end >= row_.inline_size) {
    store_inline_data(data);
  } else {
    std::string content(reader_.load_inline_data().get_view());
    const FileTail covered_tail = clip_tail(row_.tail, {0, end});
    overwrite_bytes(content, covered_tail.offset, covered_tail.data);
    overwrite_bytes(content, offset, data);
    store_inline_data(Bytes(std::move(content)));
  }
  erase_from_tail({0, end});
  row_.size = std::max(row_.size, end);
}

bool ContentEditor::can_write_tail(ByteRange range) const {
  const ByteRange tail = get_tail_range(row_.tail);
  if (tail.begin <= range.begin && range.end <= tail.end) return true;
  if (range.get_length() > options_.tail_limit) return false;
  if (tail.is_empty()) return range.begin == row_.size && range.begin >= options_.tail_limit;
  return tail.begin <= range.begin && range.begin <= tail.end &&
         range.end - tail.begin <=
             (can_write_inline(range) ? options_.tail_limit : get_tail_capacity(options_));
}

void ContentEditor::write_tail(uint64_t offset, const Bytes& data) {
  record_coverage("file.tail_written");
  FileTail& tail = row_.tail;
  if (tail.data.empty()) tail.offset = offset;
  std::string content(tail.data.get_view());
  overwrite_bytes(content, offset - tail.offset, data);
  tail.data = Bytes(std::move(content));
  row_.size = std::max(row_.size, get_tail_range(tail).end);
  if (tail.data.size() >= options_.tail_limit && !can_write_inline(get_tail_range(tail))) {
    outcome_.due_tail = inode_;
  }
}

void ContentEditor::erase_from_tail(ByteRange range) {
  const ByteRange tail = get_tail_range(row_.tail);
  if (is_in_middle(range, tail)) {
    write_tail(range.begin, Bytes(std::string(range.get_length(), '\0')));
  } else {
    row_.tail = clip_tail(row_.tail, range.begin <= tail.begin ? ByteRange{range.end, tail.end}
                                                               : ByteRange{0, range.begin});
  }
}

bool ContentEditor::can_write_extent(ByteRange range) const {
  return range.end >= row_.inline_size && !is_in_middle(range, get_tail_range(row_.tail));
}

Status ContentEditor::write_extents(const std::vector<Extent>& extents) {
  std::map<uint64_t, std::vector<Extent>> parts_by_block;
  uint64_t new_size = row_.size;
  for (const Extent& extent : extents) {
    const BlockRange blocks = get_covering_blocks(extent.get_range());
    RETURN_IF_ERROR(check_not_being_erased(blocks));
    if (extent.offset < row_.inline_size) {
      store_inline_data(reader_.load_inline_data().get_slice(0, extent.offset));
    }
    erase_from_tail(extent.get_range());
    for (uint64_t index = blocks.begin; index < blocks.end; ++index) {
      if (const auto part = extent.clip_to(get_block_bytes(index)))
        parts_by_block[index].push_back(*part);
    }
    new_size = std::max(new_size, extent.get_end());
  }
  for (const auto& [index, parts] : parts_by_block) {
    const ExtentList old_extents = reader_.load_block(index);
    if (old_extents.size() >= options_.maximum_extent_count) {
      record_coverage("file.edit_awaits_compaction");
      outcome_.fragmented_blocks.push_back({inode_, index});
      return block_edit();
    }
    ExtentList new_extents = old_extents;
    for (const Extent& part : parts) insert_extent(new_extents, part);
    store_block(index, old_extents, new_extents);
    // Parts of one commit have overwritten each other.
    if (count_mapped_bytes(new_extents) < count_mapped_bytes(parts))
      queue_window(index, parts, new_extents);
  }
  // The next small append can start a new tail only when this one has moved.
  if (new_size > row_.size && !row_.tail.data.empty()) outcome_.due_tail = inode_;
  row_.size = new_size;
  return {};
}

Status ContentEditor::erase_range(ByteRange range) {
  range = range.intersect_with({0, row_.size});
  if (range.is_empty()) return {};
  if (!is_bug_planted("file.erasure_skips_tail")) erase_from_tail(range);
  if (range.begin < row_.inline_size && range.end >= row_.inline_size) {
    store_inline_data(range.begin == 0 ? Bytes()
                                       : reader_.load_inline_data().get_slice(0, range.begin));
  } else if (range.begin < row_.inline_size) {
    write_inline(range.begin, Bytes(std::string(range.get_length(), '\0')));
  }
  if (row_.block_count == 0) return {};

  const BlockRange blocks = get_covering_blocks(range);
  erase_within_block(blocks.begin, range);
  if (blocks.end - blocks.begin == 1) return {};
  erase_within_block(blocks.end - 1, range);
  return erase_whole_blocks({blocks.begin + 1, blocks.end - 1});
}

Status ContentEditor::erase_whole_blocks(BlockRange blocks) {
  if (blocks.end - blocks.begin <= options_.erasure_block_count) {
    for (uint64_t index = blocks.begin; index < blocks.end; ++index) {
      store_block(index, reader_.load_block(index), {});
    }
    return {};
  }
  const std::vector<storage::Row> rows = scan_blocks(blocks);
  if (rows.size() <= options_.erasure_block_count) {
    erase_scanned_blocks(rows);
    return {};
  }
  // An inode has one pending erasure at a time.
  RETURN_IF_ERROR(check_not_being_erased(kAllBlocks));
  store_pending_erasure(blocks);
  return {};
}

Status ContentEditor::set_size(uint64_t size) {
  RETURN_IF_ERROR(erase_range({size, row_.size}));
  row_.size = size;
  return {};
}

void ContentEditor::discard_content() {
  if (has_inline_row(row_)) store_inline_data({});
  if (row_.has_pending_erasure || !erase_range({0, row_.size})) store_pending_erasure(kAllBlocks);
}

std::vector<storage::Row> ContentEditor::scan_blocks(BlockRange blocks) const {
  return view_.scan_rows(make_block_key(inode_, blocks.begin), make_block_key(inode_, blocks.end),
                         options_.erasure_block_count + 1);
}

void ContentEditor::erase_scanned_blocks(const std::vector<storage::Row>& rows) {
  for (const storage::Row& row : rows) {
    store_block(Key::parse_integer(row.key, 1), storage::decode_row<ExtentList>(row.value), {});
  }
}

void ContentEditor::store_pending_erasure(BlockRange blocks) {
  record_coverage("file.erasure_deferred");
  view_.put_row(make_erasure_key(inode_), blocks);
  row_.has_pending_erasure = true;
  outcome_.has_started_erasure = true;
}

void ContentEditor::continue_erasure() {
  const BlockRange pending = reader_.get_pending_erasure();
  std::vector<storage::Row> rows = scan_blocks(pending);
  if (rows.size() > options_.erasure_block_count) {
    // The erasure ascends, so that a writer that starts again at offset 0 can follow it.
    store_pending_erasure({Key::parse_integer(rows.back().key, 1), pending.end});
    rows.pop_back();
  } else {
    view_.erase_row(make_erasure_key(inode_));
    row_.has_pending_erasure = false;
  }
  erase_scanned_blocks(rows);
}

void ContentEditor::commit_compaction(const ExtentList& source, const Extent& compacted,
                                      bool retains_old_chunks) {
  const uint64_t index = compacted.offset / kBlockSize;
  const std::optional<Extent> usable = compacted.clip_to({row_.inline_size, row_.size});
  const ExtentList old_extents = reader_.load_block(index);
  if (!usable || old_extents.empty()) return;
  ExtentList new_extents = old_extents;
  apply_compaction(new_extents, source, *usable);
  store_block(index, old_extents, new_extents, retains_old_chunks);
}

void ContentEditor::commit_rewrite(const ExtentList& source,
                                   const std::vector<chunk::ChunkReference>& chunks,
                                   bool retains_old_chunks) {
  const BlockRange blocks = get_covering_blocks({source.front().offset, source.back().get_end()});
  for (uint64_t index = blocks.begin; index < blocks.end; ++index) {
    const ExtentList old_extents = reader_.load_block(index);
    ExtentList new_extents = old_extents;
    apply_rewrite(new_extents, source, chunks);
    store_block(index, old_extents, new_extents, retains_old_chunks);
  }
}

}  // namespace reelfs::metadata::file
