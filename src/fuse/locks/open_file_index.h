#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>

#include "fuse/nodes/node_table.h"
#include "protocol/lease_operations.h"

namespace reelfs::fuse {

// Tells which open files the grant of a lock must refresh, in a time that does not depend on the
// others. A file is *changed* from the first request that can change it until its last close. Any
// other file is *current* from a refresh until the recall of the key that covers its attributes.
class OpenFileIndex {
 public:
  // The node of each handle.
  using Handles = absl::flat_hash_map<HandleId, KernelNodeId>;
  using InodeSet = absl::flat_hash_set<InodeId>;

  void add_handle(InodeId inode, HandleId id, KernelNodeId node);
  void remove_handle(InodeId inode, HandleId id);
  // These two have no effect on a file that is not open.
  void mark_changed(InodeId inode);
  // Requires that the kernel has the size and content that the content key of `directory` covers.
  // Has no effect on a file that is changed or has several nodes.
  void mark_current(InodeId inode, InodeId directory);
  void apply_recalls(std::span<const LeaseKey> keys);
  void recall_all_keys();

  [[nodiscard]] bool has_current_files() const { return !current_files_.empty(); }
  // Returns the files that are not current.
  [[nodiscard]] const InodeSet& get_unverified_files() const { return unverified_files_; }
  [[nodiscard]] const Handles& get_handles(InodeId inode) const { return files_.at(inode).handles; }

 private:
  struct File {
    Handles handles;
    // InodeId() unless the file is current.
    InodeId key_directory;
  };

  void mark_unverified(InodeId inode);

  absl::flat_hash_map<InodeId, File> files_;
  InodeSet changed_files_;
  InodeSet unverified_files_;
  // By File::key_directory. No set is empty.
  absl::flat_hash_map<InodeId, InodeSet> current_files_;
};

}  // namespace reelfs::fuse
