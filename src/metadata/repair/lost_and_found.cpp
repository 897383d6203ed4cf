#include "metadata/repair/lost_and_found.h"

#include <sys/stat.h>

#include "metadata/inode_allocator.h"

namespace reelfs::metadata::repair {
namespace {

Task<Status> create_private_directory(ShardLeader& leader, HashedName name) {
  LockHolder locks(leader.get_locks(), leader.make_age());
  Planner planner(leader, locks.get_age());
  CO_ASSIGN_OR_RETURN(const ObservedEntry entry, co_await planner.read_entry(std::move(name)));
  if (entry.state.target) co_return {};
  const ShardId shard = leader.get_shard_id();
  CO_ASSIGN_OR_RETURN(const InodeId inode,
                      co_await leader.get_inode_allocator().allocate_inode(shard));
  const WallTime now = leader.get_time();
  const InodeRow row{.type = FileType::kDirectory,
                     .permissions = {.mode = S_IRWXU},
                     .access_time = now,
                     .modification_time = now,
                     .change_time = now,
                     .parent = entry.name.directory};
  planner.get_plan().add_effect(shard, CreateInode{inode, row});
  planner.set_entry(entry, EntryTarget{inode, FileType::kDirectory});
  co_return co_await leader.get_coordinator().commit_plan(planner.get_plan(), locks);
}

}  // namespace

Task<Result<InodeId>> find_lost_and_found(Planner& planner) {
  ShardLeader& leader = planner.get_leader();
  for (size_t index = 0;; ++index) {
    const std::string name = index == 0 ? "lost+found" : fmt::format("lost+found.{}", index);
    CO_ASSIGN_OR_RETURN(const ObservedEntry entry,
                        co_await planner.read_entry(hash_entry(leader, {kRootInode, name})));
    const std::optional<EntryTarget>& target = entry.state.target;
    if (!target && !entry.state.is_bucket_full) {
      CO_RETURN_IF_ERROR(co_await create_private_directory(leader, entry.name));
      co_return make_error(ErrorCode::kConflict);
    }
    if (!target || target->type != FileType::kDirectory) continue;
    CO_ASSIGN_OR_RETURN(const InodeSnapshot directory, co_await planner.read_target(*target));
    const Permissions& permissions = directory.row.permissions;
    if (permissions.user == kRootUser && is_private_to_owner(permissions)) {
      co_return target->inode;
    }
  }
}

}  // namespace reelfs::metadata::repair
