#include "metadata/content/content_rows.h"

namespace reelfs::metadata::file {
namespace {

constexpr uint64_t kSeekBlockCount = 32;

}  // namespace

Status check_regular_file(FileType type) {
  if (type == FileType::kRegular) return {};
  if (type == FileType::kDirectory) return make_error(ErrorCode::kIsDirectory);
  return make_error(ErrorCode::kInvalidArgument, "the inode is not a regular file");
}

FileTail clip_tail(const FileTail& tail, ByteRange range) {
  const ByteRange overlap = range.intersect_with(get_tail_range(tail));
  if (overlap.is_empty()) return {};
  return {overlap.begin, tail.data.get_slice(overlap.begin - tail.offset, overlap.get_length())};
}

ContentReader::ContentReader(storage::View& view, InodeId inode, const InodeRow& row)
    : view_(view), inode_(inode), row_(row) {
  if (!row.has_pending_erasure) return;
  pending_erasure_ = view.get_row<BlockRange>(make_erasure_key(inode)).value_or(BlockRange());
}

Bytes ContentReader::load_inline_data() const {
  if (row_.inline_size == 0) return {};
  Bytes data = view_.get_value(make_inline_key(inode_)).value_or(Bytes());
  if (row_.has_truncated_inline_row) data = data.get_slice(0, row_.inline_size);
  REELFS_CHECK(data.size() == row_.inline_size, "inode {} has {} inline bytes, expected {}", inode_,
               data.size(), row_.inline_size);
  return data;
}

ExtentList ContentReader::load_block(uint64_t index) const {
  if (row_.block_count == 0 || index * kBlockSize >= row_.size ||
      pending_erasure_.contains_block(index)) {
    return {};
  }
  return view_.get_row<ExtentList>(make_block_key(inode_, index)).value_or(ExtentList());
}

RangeLayout ContentReader::load_range(ByteRange range) const {
  RangeLayout layout;
  if (range.begin < row_.inline_size) {
    layout.inline_data = load_inline_data().get_slice(range.begin, range.get_length());
  }
  layout.tail = clip_tail(row_.tail, range);
  if (!layout.tail.data.empty() && layout.tail.offset == range.begin + layout.inline_data.size()) {
    range.begin = get_tail_range(layout.tail).end;
    layout.inline_data = Bytes(std::string(layout.inline_data.get_view())
                                   .append(std::exchange(layout.tail, {}).data.get_view()));
  }
  const BlockRange blocks =
      get_covering_blocks(range.intersect_with({row_.inline_size, row_.size}));
  for (uint64_t index = blocks.begin; index < blocks.end; ++index) {
    const ExtentList extents = clip_extents(load_block(index), range);
    layout.extents.insert(layout.extents.end(), extents.begin(), extents.end());
  }
  return layout;
}

Result<ContentReader::SeekProgress> ContentReader::seek_offset(uint64_t offset,
                                                               bool seeks_hole) const {
  if (offset >= row_.size) return make_error(ErrorCode::kBeyondEndOfFile);
  Result<SeekProgress> progress = seeks_hole ? seek_hole(offset) : seek_data(offset);
  const ByteRange tail = get_tail_range(row_.tail).intersect_with({offset, row_.size});
  if (tail.is_empty() || (progress && progress->offset < tail.begin)) return progress;
  if (!seeks_hole) return SeekProgress{tail.begin, true};
  return progress->offset < tail.end ? SeekProgress{tail.end, tail.end == row_.size} : progress;
}

ContentReader::SeekProgress ContentReader::seek_hole(uint64_t offset) const {
  if (row_.allocated_bytes == row_.size && !row_.has_pending_erasure) return {row_.size, true};
  offset = std::max<uint64_t>(offset, row_.inline_size);
  for (uint64_t count = 0; count < kSeekBlockCount; ++count) {
    const uint64_t index = offset / kBlockSize;
    for (const Extent& extent : load_block(index)) {
      if (extent.offset <= offset) offset = std::max(offset, extent.get_end());
    }
    if (offset < get_block_bytes(index).end || offset == row_.size) return {offset, true};
  }
  return {offset, false};
}

Result<ContentReader::SeekProgress> ContentReader::seek_data(uint64_t offset) const {
  if (offset < row_.inline_size) return SeekProgress{offset, true};
  const uint64_t index = offset / kBlockSize;
  for (const Extent& extent : load_block(index)) {
    if (extent.get_end() > offset) return SeekProgress{std::max(offset, extent.offset), true};
  }
  const uint64_t next_index =
      pending_erasure_.contains_block(index) ? pending_erasure_.end : index + 1;
  const std::vector<storage::Row> next_blocks = view_.scan_rows(
      make_block_key(inode_, next_index), make_block_key(inode_, kAllBlocks.end), 1);
  if (next_blocks.empty()) return make_error(ErrorCode::kBeyondEndOfFile);
  return SeekProgress{Key::parse_integer(next_blocks.front().key, 1) * kBlockSize, false};
}

}  // namespace reelfs::metadata::file
