#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <shared_mutex>
#include <string>

#include "base/result.h"
#include "protocol/namespace_operations.h"

namespace reelfs::bench {

class Dataset;

// The names of the inodes that the workloads use, for all mounts of a process. Thread-safe.
//
// A shot moves between its two parents without notice, so the table keeps its first one. Each
// worker knows for itself which shots it last found in the other.
class PathTable {
 public:
  using MovedShots = std::set<InodeId>;

  void add_dataset(const Dataset& dataset);
  void add_entry(const EntryName& entry, InodeId inode);
  void remove_entry(const EntryName& entry);
  // Has no effect for a shot.
  void rename_entry(const EntryName& source, const EntryName& destination);

  // Fails with kStaleInode if `inode` is unknown.
  [[nodiscard]] Result<EntryName> find_entry(InodeId inode) const;
  // Returns "" for the root, and otherwise a path that starts with a slash. Fails with
  // kUnavailable if `inode` is unknown, as it is after a failed removal.
  [[nodiscard]] Result<std::string> get_path(InodeId inode, const MovedShots& moved_shots) const;
  // Returns the shot that is or contains `inode`.
  [[nodiscard]] std::optional<InodeId> find_shot(InodeId inode) const;

 private:
  mutable std::shared_mutex mutex_;
  absl::flat_hash_map<InodeId, EntryName> entries_;
  absl::flat_hash_map<std::pair<InodeId, std::string>, InodeId> inodes_;
  absl::flat_hash_map<InodeId, InodeId> alternate_parents_;
};

}  // namespace reelfs::bench
