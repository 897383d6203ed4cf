#pragma once

#include <string>
#include <vector>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Paths are relative to the root, and a directory precedes its entries.
struct SnapshotDiff {
  // New or changed in the later snapshot. Includes everything below a directory that was moved,
  // and all links of each listed file. The root is the empty path, and comes with its files.
  std::vector<std::string> changed_paths;
  // Absent from the later snapshot, or replaced there, unless a regular file or a directory
  // replaces its own type. Their entries are not listed.
  std::vector<std::string> removed_paths;
  uint64_t listed_directory_count = 0;
};

// Lists only the changed directories and their ancestors, unless a listed file has a link outside
// those and the directory in which it was created, or a parent pointer is wrong. It then lists all.
Task<Result<SnapshotDiff>> compare_snapshots(ClusterConnection& connection,
                                             std::string earlier_name, std::string later_name);

}  // namespace reelfs::admin
