#pragma once

#include <map>
#include <optional>
#include <string>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Finds paths for display. An inode records its parent but not its name, so this searches a bounded
// number of the parent's entries. A result can be up to a minute old.
class PathResolver {
 public:
  explicit PathResolver(ClusterConnection& connection) : connection_(connection) {}

  // A component that is not found appears as "<inode N>". That is so for a file that was removed or
  // has left the directory in which it was created.
  Task<std::string> find_path(InodeId inode);

 private:
  struct ParentEntry {
    // InodeId() if it is unknown.
    InodeId directory;
    std::optional<std::string> name;
  };

  Task<ParentEntry> search_parent(InodeId inode);

  ClusterConnection& connection_;
  std::map<InodeId, ParentEntry> entries_;
  TimePoint expiry_time_;
};

}  // namespace reelfs::admin
