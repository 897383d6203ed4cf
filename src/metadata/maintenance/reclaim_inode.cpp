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

}  // namespace reelfs::metadata::file
