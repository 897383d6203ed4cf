#include "checker/namespace_tree.h"

#include <algorithm>

namespace reelfs::checker {

NamespaceTree::NamespaceTree(InodeId root) {
  inodes_[root] = {.inode = root, .type = FileType::kDirectory, .mode = 0755, .link_count = 1};
}

const ObservedInode* NamespaceTree::find_inode(InodeId inode) const {
  const auto found = inodes_.find(inode);
  return found == inodes_.end() ? nullptr : &found->second;
}

const ObservedInode* NamespaceTree::find_entry(const EntryName& entry) const {
  const auto found = entries_.find({entry.directory, entry.name});
  return found == entries_.end() ? nullptr : find_inode(found->second);
}

bool NamespaceTree::has_entries(InodeId directory) const {
  const auto first = entries_.lower_bound({directory, ""});
  return first != entries_.end() && first->first.first == directory;
}

size_t NamespaceTree::count_subdirectories(InodeId directory) const {
  return std::ranges::count_if(inodes_, [&](const auto& item) {
    return item.second.type == FileType::kDirectory && item.second.parent == directory;
  });
}

bool NamespaceTree::is_within(InodeId directory, InodeId ancestor) const {
  for (const auto* inode = find_inode(directory); inode != nullptr;
       inode = find_inode(inode->parent)) {
    if (inode->inode == ancestor) return true;
  }
  return false;
}

void NamespaceTree::add_link(const EntryName& entry, ObservedInode inode) {
  if (find_entry(entry) != nullptr) remove_link(entry);
  entries_[{entry.directory, entry.name}] = inode.inode;
  inode.link_count = 0;
  ObservedInode& stored = inodes_.try_emplace(inode.inode, inode).first->second;
  ++stored.link_count;
  stored.parent = entry.directory;
}

void NamespaceTree::remove_link(const EntryName& entry) {
  const auto found = entries_.find({entry.directory, entry.name});
  if (--inodes_.at(found->second).link_count == 0) inodes_.erase(found->second);
  entries_.erase(found);
}

void NamespaceTree::exchange_entries(const EntryName& first, const EntryName& second) {
  InodeId& first_inode = entries_.at({first.directory, first.name});
  InodeId& second_inode = entries_.at({second.directory, second.name});
  std::swap(first_inode, second_inode);
  inodes_.at(first_inode).parent = first.directory;
  inodes_.at(second_inode).parent = second.directory;
}

std::string NamespaceTree::describe_tree() const {
  std::string text;
  for (const auto& [entry, id] : entries_) {
    const ObservedInode& inode = inodes_.at(id);
    text += fmt::format("{:x}/{}={:x}{}({:o}) ", entry.first, entry.second, id,
                        inode.type == FileType::kDirectory ? "/" : "", inode.mode);
  }
  return text;
}

}  // namespace reelfs::checker
