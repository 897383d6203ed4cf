#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>

#include "admin/cluster_connection.h"

namespace reelfs::admin {

// Finds paths for display. An inode records its parent but not its name, so this searches a bounded
// number of the parent's entries. A result is up to a second old, unless a shard does not answer.
class PathResolver {
 public:
  explicit PathResolver(ClusterConnection& connection) : connection_(connection) {}

  // A component that is not found appears as "<inode N>". That is so for a file that was removed or
  // has left the directory in which it was created. From `deadline` on, only cached components are
  // used.
  Task<std::string> find_path(InodeId inode, TimePoint deadline = TimePoint::max());

 private:
  struct ParentEntry {
    // InodeId() if it is unknown.
    InodeId directory;
    std::optional<std::string> name;
    // Of the inode, before the search for `name`. Every rename advances it.
    uint64_t change_counter = 0;
    TimePoint next_validation_time;
  };

  struct BucketLocation {
    ShardId shard;
    uint64_t name_hash = 0;
  };
  struct DirectoryScan {
    absl::flat_hash_map<InodeId, BucketLocation> locations;
    TimePoint next_scan_time;
  };

  Task<ParentEntry> find_parent_entry(InodeId inode);
  Task<> search_name(InodeId inode, ParentEntry& entry);
  // Reads the bucket in which the last scan of `directory` found `inode`.
  Task<std::optional<std::string>> read_scanned_name(InodeId directory, InodeId inode);
  Task<> scan_directory(InodeId directory);

  ClusterConnection& connection_;
  std::map<InodeId, ParentEntry> entries_;
  std::map<InodeId, DirectoryScan> scans_;
  TimePoint expiry_time_;
};

}  // namespace reelfs::admin
