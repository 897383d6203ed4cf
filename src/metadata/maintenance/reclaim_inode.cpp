#include "metadata/maintenance/reclaim_inode.h"

#include "metadata/lock/lock_rows.h"

namespace reelfs::metadata::file {

void reclaim_inode(storage::View& view, InodeId inode, InodeRow row, const Options& options,
                   EditOutcome& outcome) {
  ContentEditor(view, inode, row, options, outcome).discard_content();
  if (row.was_ever_locked) erase_all_locks(view, inode);
  if (row.has_extended_attributes) view.erase_row(make_extended_attributes_key(inode));
  view.erase_row(make_inode_key(inode));
}

void reclaim_blocks(storage::View& view, InodeId inode, InodeRow row, const Options& options,
                    EditOutcome& outcome) {
  if ((row.block_count == 0 && row.tail.data.empty()) || row.has_pending_erasure) return;
  // Only a pending erasure makes it fail.
  static_cast<void>(ContentEditor(view, inode, row, options, outcome).set_size(row.inline_size));
  row.is_partly_reclaimed = true;
  view.put_row(make_inode_key(inode), row);
}

}  // namespace reelfs::metadata::file
