#pragma once

#include <string>
#include <vector>

#include "checker/history.h"
#include "checker/sparse_content.h"

namespace reelfs::simulation {

// A file or directory of a snapshot, with the inode numbers of the live tree.
struct SnapshotEntry {
  std::string name;
  checker::ObservedInode inode;
  checker::SparseContent content;
  std::vector<SnapshotEntry> children;
};

// Adds operations that read each scope below `root` during `creation`, so that the checker compares
// the snapshot with the clients' calls. Fails if `root` lacks a scope.
Status record_snapshot(checker::History& history, const std::string& name,
                       checker::Interval creation, const SnapshotEntry& root);

}  // namespace reelfs::simulation
