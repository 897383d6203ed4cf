#include "gateway/access/ancestor_finder.h"

#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

constexpr size_t kMaximumRememberedParentCount = 1 << 16;
constexpr size_t kMaximumConcurrentParentReadCount = 32;
constexpr int kAncestorSearchAttemptCount = 8;

// The selection of a directory in one snapshot precedes that of the live directory.
std::optional<InodeId> find_selected_inode(InodeId directory,
                                           const AncestorFinder::Predicate& is_selected) {
  if (is_selected(directory)) return directory;
  if (is_snapshot_inode(directory) && is_selected(get_live_inode(directory)))
    return get_live_inode(directory);
  return std::nullopt;
}

}  // namespace

// Pointers that were read at different instants can form a path that never existed, so a search
// fails only after two equal attempts.
Task<Result<std::optional<InodeId>>> AncestorFinder::find_ancestor(InodeId directory,
                                                                   Predicate is_selected,
                                                                   ParentMap& path) {
  if (is_snapshot_directory(directory)) directory = get_live_inode(directory);
  ParentMap previous_path;
  for (int attempt = 0; attempt < kAncestorSearchAttemptCount; ++attempt) {
    path.clear();
    CO_ASSIGN_OR_RETURN(const std::optional<InodeId> ancestor,
                        co_await follow_parents(directory, is_selected, path));
    if (ancestor || path == previous_path) co_return ancestor;
    previous_path.swap(path);
  }
  co_return make_error(ErrorCode::kConflict);
}

Task<Result<std::optional<InodeId>>> AncestorFinder::follow_parents(InodeId directory,
                                                                    const Predicate& is_selected,
                                                                    ParentMap& path) {
  while (true) {
    if (const auto selected = find_selected_inode(directory, is_selected)) co_return selected;
    if (get_live_inode(directory) == kRootInode) co_return std::nullopt;
    const std::vector<InodeId> predicted = predict_path(directory, is_selected);
    std::vector<Task<Result<Attributes>>> reads;
    reads.reserve(predicted.size());
    for (const InodeId inode : predicted) reads.push_back(reader_.read_partial_attributes(inode));
    const auto results = co_await wait_for_all(std::move(reads));
    if (last_parents_.size() >= kMaximumRememberedParentCount) last_parents_.clear();
    for (size_t index = 0; index < predicted.size() && predicted[index] == directory; ++index) {
      const Result<Attributes>& attributes = results[index];
      if (!attributes && !has_error(attributes, ErrorCode::kStaleInode))
        co_return make_error(attributes.error());
      if (!attributes || attributes->type != FileType::kDirectory || attributes->link_count == 0) {
        if (path.empty()) co_return make_error(ErrorCode::kNotDirectory);
        co_return std::nullopt;
      }
      if (!path.emplace(directory, attributes->parent).second) co_return std::nullopt;
      last_parents_[directory] = attributes->parent;
      directory = attributes->parent;
    }
  }
}

std::vector<InodeId> AncestorFinder::predict_path(InodeId directory,
                                                  const Predicate& is_selected) const {
  std::vector path{directory};
  while (path.size() < kMaximumConcurrentParentReadCount) {
    const auto pointer = last_parents_.find(path.back());
    if (pointer == last_parents_.end()) break;
    const InodeId parent = pointer->second;
    if (get_live_inode(parent) == kRootInode || find_selected_inode(parent, is_selected)) break;
    path.push_back(parent);
  }
  return path;
}

}  // namespace reelfs::gateway
