#pragma once

#include <functional>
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

using PathVisitor = std::function<Status(const std::string&)>;

// Lists only the changed directories, those with a link of a changed file, and their ancestors. It
// lists all if a parent pointer is wrong, a file does not record the directories of its links, or
// the later snapshot may precede the repair of a forced recovery.
// If set, `visit_changed_path` gets each path when it is found, and changed_paths stays empty.
Task<Result<SnapshotDiff>> compare_snapshots(ClusterConnection& connection,
                                             std::string earlier_name, std::string later_name,
                                             PathVisitor visit_changed_path = {});

}  // namespace reelfs::admin
