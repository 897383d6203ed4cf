#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <string>
#include <utility>

#include "checker/history.h"

namespace reelfs::checker {

// A directory tree in memory. An inode exists while it has a link.
class NamespaceTree {
 public:
  NamespaceTree() = default;
  explicit NamespaceTree(InodeId root);

  // Both return nullptr if there is no such inode.
  [[nodiscard]] const ObservedInode* find_inode(InodeId inode) const;
  [[nodiscard]] const ObservedInode* find_entry(const EntryName& entry) const;
  [[nodiscard]] bool has_entries(InodeId directory) const;
  [[nodiscard]] size_t count_subdirectories(InodeId directory) const;
  // True if `directory` is `ancestor` or is below it.
  [[nodiscard]] bool is_within(InodeId directory, InodeId ancestor) const;

  // Replaces the entry, if there is one. Adds `inode` if the tree does not have it.
  void add_link(const EntryName& entry, ObservedInode inode);
  void remove_link(const EntryName& entry);
  void exchange_entries(const EntryName& first, const EntryName& second);
  void set_mode(InodeId inode, uint16_t mode) { inodes_.at(inode).mode = mode; }

  [[nodiscard]] std::string describe_tree() const;

  template <typename Hash>
  // NOLINTNEXTLINE(readability-identifier-naming)
  friend Hash AbslHashValue(Hash hash, const NamespaceTree& tree) {
    for (const auto& [entry, inode] : tree.entries_) {
      hash = Hash::combine(std::move(hash), entry, inode);
    }
    for (const auto& [id, inode] : tree.inodes_) hash = Hash::combine(std::move(hash), inode.mode);
    return hash;
  }

 private:
  boost::container::flat_map<std::pair<InodeId, std::string>, InodeId> entries_;
  // The link count of a directory is 1, and the parent of the root is InodeId().
  boost::container::flat_map<InodeId, ObservedInode> inodes_;
};

}  // namespace reelfs::checker
