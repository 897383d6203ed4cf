// The directories that have the links of an inode other than a directory. They are stored on the
// inode's shard: InodeRow::link_directory has every link without a row in Table::kLink. At least
// one link has no row, so an inode with one link needs none. See
// journal/design/link-directories.md.
#pragma once

#include "metadata/inode_row.h"

namespace reelfs::metadata {

inline Key make_link_key(InodeId inode, LinkId link) {
  return {Table::kLink, inode.value, assign_replacement_flag(link, false).value};
}

// The following functions change `row`, which the caller stores. Its link_count is the new one.

// Records that a new or an existing `link` is in `directory`.
void record_link(storage::View& view, InodeId inode, InodeRow& row, LinkId link, InodeId directory);
// After the last link, link_directory is the directory that had it.
void erase_link(storage::View& view, InodeId inode, InodeRow& row, LinkId link);
// Makes the directory of every link unknown.
void erase_link_directories(storage::View& view, InodeId inode, InodeRow& row);

// Returns up to `row_limit` rows of `inode`, from `first_link` on.
[[nodiscard]] std::vector<storage::Row> scan_link_rows(storage::View& view, InodeId inode,
                                                       LinkId first_link, size_t row_limit);

}  // namespace reelfs::metadata
