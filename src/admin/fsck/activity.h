// The transactions and splits that overlap a scan of the tree.
#pragma once

#include <map>
#include <set>

#include "admin/fsck/tree_scan.h"

namespace reelfs::admin::fsck {

struct ObservedScan {
  TreeScan scan;
  // The inodes that an intent named directly before or after the scan.
  std::set<InodeId> busy_inodes;
  // Those of busy_inodes whose own entries the intent checks or changes.
  std::set<InodeId> relinked_inodes;
  // The directories whose split overlapped the scan.
  std::set<InodeId> split_directories;
};

// Like scan_tree, between two reads of the intents and layouts.
Task<Result<ObservedScan>> scan_tree_with_activity(Context& context, EntriesByInode& entries);

}  // namespace reelfs::admin::fsck
