#include "metadata/operations/ancestor_paths.h"

#include <algorithm>

#include "metadata/service.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

constexpr size_t kParentCacheCapacity = 65536;

Task<Result<InodeId>> find_parent(Planner& planner, InodeId directory) {
  MetadataService::ParentCache& cache = planner.get_leader().get_service().get_parent_cache();
  if (const auto cached = cache.find(directory); cached != cache.end() && !planner.is_retry()) {
    co_return cached->second;
  }
  const Result<InodeSnapshot> snapshot = co_await planner.get_leader().get_router().call_leader(
      get_home_shard(directory), PeekInodeRequest{directory});
  if (has_error(snapshot, ErrorCode::kStaleInode)) co_return make_error(ErrorCode::kConflict);
  CO_RETURN_IF_ERROR(snapshot);
  if (cache.size() >= kParentCacheCapacity) cache.clear();
  co_return cache[directory] = snapshot->row.parent;
}

}  // namespace

Task<Result<std::array<AncestorPath, 2>>> read_ancestor_paths(Planner& planner,
                                                              std::array<InodeId, 2> directories) {
  std::array<AncestorPath, 2> paths{{{directories[0]}, {directories[1]}}};
  // The paths grow in turn until one reaches a directory of the other, at the latest the root.
  for (size_t side = 0;; side = 1 - side) {
    AncestorPath& path = paths[side];
    AncestorPath& other_path = paths[1 - side];
    if (path.back() != kRootInode) {
      CO_ASSIGN_OR_RETURN(const InodeId parent, co_await find_parent(planner, path.back()));
      // Pointers that were read at different times can form a loop.
      if (std::ranges::count(path, parent) > 0) co_return make_error(ErrorCode::kConflict);
      path.push_back(parent);
    }
    if (const auto common = std::ranges::find(other_path, path.back());
        common != other_path.end()) {
      other_path.erase(common + 1, other_path.end());
      break;
    }
  }
  for (AncestorPath& path : paths) {
    for (size_t index = 0; index + 1 < path.size(); ++index) {
      if (is_bug_planted("metadata.skip_ancestor_intent")) continue;
      planner.get_plan().add_check(get_home_shard(path[index]),
                                   CheckParent{path[index], path[index + 1]});
    }
    path.pop_back();
  }
  co_return paths;
}

}  // namespace reelfs::metadata
