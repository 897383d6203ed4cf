#include "metadata/links/link_rows.h"

#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

void erase_link_row(storage::View& view, InodeId inode, InodeRow& row, LinkId link) {
  const Key key = make_link_key(inode, link);
  if (row.link_row_count == 0 || !view.get_value(key)) return;
  view.erase_row(key);
  --row.link_row_count;
}

}  // namespace

void record_link(storage::View& view, InodeId inode, InodeRow& row, LinkId link,
                 InodeId directory) {
  erase_link_row(view, inode, row, link);
  if (row.link_count <= row.link_row_count + 1) {
    if (!is_bug_planted("metadata.move_keeps_link_directory")) row.link_directory = directory;
  } else if (directory != row.link_directory) {
    view.put_row(make_link_key(inode, link), directory);
    ++row.link_row_count;
  }
}

void erase_link(storage::View& view, InodeId inode, InodeRow& row, LinkId link) {
  erase_link_row(view, inode, row, link);
  if (row.link_row_count == 0 || row.link_row_count < row.link_count) return;
  for (const storage::Row& link_row : scan_link_rows(view, inode, LinkId(), 1)) {
    row.link_directory = storage::decode_row<InodeId>(link_row.value);
    view.erase_row(link_row.key);
  }
  --row.link_row_count;
}

void erase_link_directories(storage::View& view, InodeId inode, InodeRow& row) {
  for (const storage::Row& link_row : scan_link_rows(view, inode, LinkId(), kNoRowLimit))
    view.erase_row(link_row.key);
  row.link_row_count = 0;
  row.link_directory = {};
}

std::vector<storage::Row> scan_link_rows(storage::View& view, InodeId inode, LinkId first_link,
                                         size_t row_limit) {
  return view.scan_rows(make_link_key(inode, first_link),
                        Key(Table::kLink, inode.value).get_prefix_end(), row_limit);
}

}  // namespace reelfs::metadata
