#pragma once

#include "metadata/content/content_editor.h"

namespace reelfs::metadata::file {

// Erases the inode with its content, locks and extended attributes. The blocks of a large file are
// left to a pending erasure. Adds to `outcome`.
void reclaim_inode(storage::View& view, InodeId inode, InodeRow row, const Options& options,
                   EditOutcome& outcome);

}  // namespace reelfs::metadata::file
