#include "metadata/operations/ancestor_paths.h"

#include <algorithm>

#include "metadata/lane_resources.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

constexpr size_t kParentCacheCapacity = 65536;
// Twice the depth that a path of PATH_MAX bytes can have. The walk takes quadratic time.
constexpr size_t kMaximumAncestorCount = 4096;

Task<Result<ParentPointer>> find_parent(ShardLeader& leader, InodeId directory) {
  ParentCache& cache = leader.get_lane().parent_cache;
  if (const auto cached = cache.find(directory); cached != cache.end()) co_return cached->second;
  const Result<ParentPointer> pointer = co_await leader.get_router().call_leader(
      get_home_shard(directory), ReadParentRequest{directory});
  if (pointer.has_value() && pointer->change_counter) {
    if (cache.size() >= kParentCacheCapacity) cache.clear();
    cache[directory] = *pointer;
  }
  co_return pointer;
}

Task<> fetch_parent(ShardLeader& leader, InodeId directory, Future<Result<ParentPointer>> pointer) {
  pointer.set_value(co_await find_parent(leader, directory));
}

void add_parent_checks(Plan& plan, const std::vector<CheckParent>& checks) {
  for (const CheckParent& check : checks) plan.add_check(get_home_shard(check.directory), check);
}

// Ends a walk that may have followed stale pointers. The checks keep `error` from committing in
// that case, and the next attempt reads every pointer again.
tl::unexpected<Error> abandon_walk(Planner& planner,
                                   const std::array<std::vector<CheckParent>, 2>& checks,
                                   tl::unexpected<Error> error) {
  for (const std::vector<CheckParent>& side_checks : checks) {
    add_parent_checks(planner.get_plan(), side_checks);
    for (const CheckParent& check : side_checks) {
      planner.get_leader().get_lane().parent_cache.erase(check.directory);
    }
  }
  return error;
}

}  // namespace

Task<Result<std::array<AncestorPath, 2>>> read_ancestor_paths(Planner& planner,
                                                              std::array<InodeId, 2> directories) {
  std::array<AncestorPath, 2> paths{{{directories[0]}, {directories[1]}}};
  // checks[side][index] covers the pointer of paths[side][index].
  std::array<std::vector<CheckParent>, 2> checks;
  // The pointer of paths[side].back() is read while the other side's is awaited.
  std::array<Future<Result<ParentPointer>>, 2> next_pointers;
  TaskScope reads;
  const auto start_reads = [&] {
    for (size_t side = 0; side < paths.size(); ++side) {
      if (paths[side].back() == kRootInode) continue;
      next_pointers[side] = {};
      reads.spawn_task(fetch_parent(planner.get_leader(), paths[side].back(), next_pointers[side]));
    }
  };
  // The paths grow in turn until one reaches a directory of the other, at the latest the root.
  for (size_t side = 0;; side = 1 - side) {
    AncestorPath& path = paths[side];
    AncestorPath& other_path = paths[1 - side];
    if (side == 0) start_reads();
    if (path.back() != kRootInode) {
      const Result<ParentPointer> pointer = co_await next_pointers[side].get_value();
      // Pointers that were read at different times can lead to a removed directory or form a loop.
      if (has_error(pointer, ErrorCode::kStaleInode)) {
        co_return abandon_walk(planner, checks, make_error(ErrorCode::kConflict));
      }
      CO_RETURN_IF_ERROR(pointer);
      checks[side].push_back({path.back(), pointer->parent, pointer->change_counter});
      if (std::ranges::count(path, pointer->parent) > 0) {
        co_return abandon_walk(planner, checks, make_error(ErrorCode::kConflict));
      }
      path.push_back(pointer->parent);
      if (checks[side].size() > kMaximumAncestorCount) {
        co_return abandon_walk(
            planner, checks,
            make_error(ErrorCode::kNameTooLong, "a directory may move across at most {} levels",
                       kMaximumAncestorCount));
      }
    }
    if (const auto common = std::ranges::find(other_path, path.back());
        common != other_path.end()) {
      other_path.erase(common + 1, other_path.end());
      break;
    }
  }
  for (size_t side = 0; side < paths.size(); ++side) {
    paths[side].pop_back();
    if (is_bug_planted("metadata.skip_ancestor_intent")) continue;
    checks[side].resize(paths[side].size());
    add_parent_checks(planner.get_plan(), checks[side]);
  }
  co_return paths;
}

Task<Status> check_all_ancestors(Planner& planner, InodeId directory) {
  absl::flat_hash_set<InodeId> visited{kRootInode};
  while (visited.insert(directory).second) {
    const ShardId shard = get_home_shard(directory);
    const Result<ParentPointer> pointer =
        co_await planner.get_leader().get_router().call_leader(shard, ReadParentRequest{directory});
    if (has_transient_error(pointer)) co_return make_error(pointer.error());
    if (!pointer) break;
    planner.get_plan().add_check(shard, CheckParent{directory, pointer->parent});
    directory = pointer->parent;
  }
  co_return {};
}

}  // namespace reelfs::metadata
