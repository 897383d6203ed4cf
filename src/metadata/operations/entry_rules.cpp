#include "metadata/operations/entry_rules.h"

#include "metadata/directory_router.h"
#include "metadata/lane_resources.h"
#include "protocol/limit_error.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata {
namespace {

Status check_write_access(const Credentials& credentials, const ObservedEntry& entry) {
  return check_access(credentials, entry.state.directory_permissions, FileType::kDirectory,
                      kAccessWrite | kAccessExecute);
}

// Returns a shard whose partition of `directory` has entries.
Task<Result<std::optional<ShardId>>> find_occupied_partition(ShardRouter& router, InodeId directory,
                                                             const InodeSnapshot& snapshot) {
  if (!snapshot.is_home_partition_empty) co_return get_home_shard(directory);
  std::vector<ShardId> shards = snapshot.partition_shards;
  std::erase(shards, get_home_shard(directory));
  std::vector<Task<Result<PartitionCounters>>> calls;
  calls.reserve(shards.size());
  for (const ShardId shard : shards) {
    calls.push_back(router.call_leader(shard, ReadCountersRequest{directory}));
  }
  const std::vector<Result<PartitionCounters>> counters = co_await wait_for_all(std::move(calls));
  for (size_t index = 0; index < shards.size(); ++index) {
    if (has_error(counters[index], ErrorCode::kStaleInode))
      co_return make_error(co_await explain_missing_partition(router, directory, shards[index]));
    CO_RETURN_IF_ERROR(counters[index]);
    if (counters[index]->entry_count > 0) co_return shards[index];
  }
  co_return std::nullopt;
}

}  // namespace

Status check_search_access(const Credentials& credentials, const ObservedEntry& entry) {
  return check_access(credentials, entry.state.directory_permissions, FileType::kDirectory,
                      kAccessExecute);
}

Status check_insertion(const Planner& planner, const Credentials& credentials,
                       const ObservedEntry& entry) {
  // A stored entry of this name hides the present and all later snapshots. Root may add one, in
  // order to restore it.
  if (entry.name.name == kSnapshotDirectoryName && credentials.user != kRootUser) {
    const SnapshotCatalog& catalog = planner.get_leader().get_router().get_map().snapshot_catalog;
    return make_error(catalog.snapshots.empty() ? ErrorCode::kNotPermitted
                                                : ErrorCode::kAlreadyExists);
  }
  RETURN_IF_ERROR(check_write_access(credentials, entry));
  if (entry.state.is_bucket_full) {
    return make_inode_limit_error(fmt::format("{} names in directory {} have the same hash",
                                              kBucketCapacity, entry.name.directory));
  }
  return {};
}

Task<Status> check_removal(Planner& planner, const Credentials& credentials,
                           const ObservedEntry& entry) {
  CO_RETURN_IF_ERROR(check_write_access(credentials, entry));
  const Permissions& directory = entry.state.directory_permissions;
  if ((directory.mode & S_ISVTX) == 0 || has_owner_rights(credentials, directory.user))
    co_return {};
  CO_ASSIGN_OR_RETURN(const InodeSnapshot target,
                      co_await planner.read_target(entry.state.target.value()));
  if (target.row.permissions.user != credentials.user)
    co_return make_error(ErrorCode::kNotPermitted);
  co_return {};
}

Task<Status> plan_link_removal(Planner& planner, const Credentials& credentials,
                               const ObservedEntry& entry, SessionId remover) {
  Plan& plan = planner.get_plan();
  const EntryTarget& target = entry.state.target.value();
  std::optional<trash::Removal> removal;
  const auto has_trash = [&router = planner.get_leader().get_router()] {
    return router.get_map().trash_retention > Duration();
  };
  if (!has_trash())
    CO_RETURN_IF_ERROR(co_await planner.get_leader().get_lane().map_lease.ensure_validity());
  if (has_trash()) {
    removal = {entry.name.directory, entry.name.name, credentials.user,
               entry.state.directory_permissions};
    removal->directory_permissions.acls.default_acl.clear();
  }
  planner.add_to_link_count(target, -1, /*directory=*/{}, remover, std::move(removal));
  if (target.type != FileType::kDirectory) co_return {};
  CO_ASSIGN_OR_RETURN(const InodeSnapshot directory, co_await planner.read_target(target));
  CO_ASSIGN_OR_RETURN(
      const std::optional<ShardId> occupied_shard,
      co_await find_occupied_partition(planner.get_leader().get_router(), target.inode, directory));
  if (occupied_shard) {
    plan.add_check(*occupied_shard, CheckEmptiness{target.inode, false});
    co_return make_error(ErrorCode::kNotEmpty);
  }
  if (directory.partition_shards.size() > 1) record_coverage("metadata.split_directory_removed");
  for (const ShardId shard : directory.partition_shards) {
    if (!is_bug_planted("metadata.rmdir_skips_emptiness_check")) {
      plan.add_check(shard, CheckEmptiness{target.inode, true});
    }
    plan.add_effect(shard, RemovePartition{target.inode});
  }
  co_return {};
}

}  // namespace reelfs::metadata
