#include "fuse/locks/open_file_index.h"

#include <algorithm>

namespace reelfs::fuse {

void OpenFileIndex::add_handle(InodeId inode, HandleId id, KernelNodeId node) {
  files_[inode].handles[id] = node;
  mark_unverified(inode);
}

void OpenFileIndex::remove_handle(InodeId inode, HandleId id) {
  Handles& handles = files_.at(inode).handles;
  handles.erase(id);
  if (!handles.empty()) return;
  mark_unverified(inode);
  files_.erase(inode);
  changed_files_.erase(inode);
  unverified_files_.erase(inode);
}

void OpenFileIndex::mark_changed(InodeId inode) {
  if (files_.contains(inode) && changed_files_.insert(inode).second) mark_unverified(inode);
}

void OpenFileIndex::mark_current(InodeId inode, InodeId directory) {
  if (!unverified_files_.contains(inode) || changed_files_.contains(inode)) return;
  File& file = files_.at(inode);
  const KernelNodeId node = file.handles.begin()->second;
  if (std::ranges::any_of(file.handles, [node](const auto& entry) { return entry.second != node; }))
    return;
  file.key_directory = directory;
  current_files_[directory].insert(inode);
  unverified_files_.erase(inode);
}

void OpenFileIndex::apply_recalls(std::span<const LeaseKey> keys) {
  for (const LeaseKey& key : keys) {
    const auto files = current_files_.find(key.directory);
    if (key.scope != LeaseScope::kContent || files == current_files_.end()) continue;
    for (const InodeId inode : InodeSet(files->second)) mark_unverified(inode);
  }
}

void OpenFileIndex::recall_all_keys() {
  for (const auto& [directory, inodes] : std::exchange(current_files_, {})) {
    for (const InodeId inode : inodes) mark_unverified(inode);
  }
}

void OpenFileIndex::mark_unverified(InodeId inode) {
  unverified_files_.insert(inode);
  const auto files = current_files_.find(std::exchange(files_.at(inode).key_directory, InodeId()));
  if (files == current_files_.end()) return;
  files->second.erase(inode);
  if (files->second.empty()) current_files_.erase(files);
}

}  // namespace reelfs::fuse
