#include "bench/path_table.h"

#include <mutex>

#include "bench/dataset.h"

namespace reelfs::bench {
namespace {

auto make_missing_path_error(ErrorCode code, InodeId inode) {
  return make_error(code, "the workload has no path for inode {}", inode);
}

}  // namespace

void PathTable::add_dataset(const Dataset& dataset) {
  for (const Node* node : dataset.list_nodes()) add_entry(node->entry, node->info.inode);
  const std::unique_lock lock(mutex_);
  for (const Node* shot : dataset.shots.get_nodes()) {
    alternate_parents_[shot->info.inode] = shot->alternate_parent->info.inode;
  }
}

void PathTable::add_entry(const EntryName& entry, InodeId inode) {
  const std::unique_lock lock(mutex_);
  entries_[inode] = entry;
  inodes_[{entry.directory, entry.name}] = inode;
}

void PathTable::remove_entry(const EntryName& entry) {
  const std::unique_lock lock(mutex_);
  const auto removed = inodes_.extract(std::pair(entry.directory, entry.name));
  if (!removed.empty()) entries_.erase(removed.mapped());
}

void PathTable::rename_entry(const EntryName& source, const EntryName& destination) {
  const std::unique_lock lock(mutex_);
  const auto moved = inodes_.extract(std::pair(source.directory, source.name));
  if (moved.empty() || alternate_parents_.contains(moved.mapped())) return;
  entries_.erase(std::exchange(inodes_[{destination.directory, destination.name}], moved.mapped()));
  entries_[moved.mapped()] = destination;
}

Result<EntryName> PathTable::find_entry(InodeId inode) const {
  const std::shared_lock lock(mutex_);
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return make_missing_path_error(ErrorCode::kStaleInode, inode);
  return entry->second;
}

Result<std::string> PathTable::get_path(InodeId inode, const MovedShots& moved_shots) const {
  const std::shared_lock lock(mutex_);
  std::string path;
  while (inode != kRootInode) {
    if (!entries_.contains(inode)) return make_missing_path_error(ErrorCode::kUnavailable, inode);
    const EntryName& entry = entries_.at(inode);
    path.insert(0, '/' + entry.name);
    inode = moved_shots.contains(inode) ? alternate_parents_.at(inode) : entry.directory;
  }
  return path;
}

std::optional<InodeId> PathTable::find_shot(InodeId inode) const {
  const std::shared_lock lock(mutex_);
  for (; inode != kRootInode && entries_.contains(inode); inode = entries_.at(inode).directory) {
    if (alternate_parents_.contains(inode)) return inode;
  }
  return std::nullopt;
}

}  // namespace reelfs::bench
