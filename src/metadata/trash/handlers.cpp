#include "metadata/trash/handlers.h"

#include "metadata/inode_allocator.h"
#include "metadata/operations/entry_rules.h"
#include "metadata/trash/messages.h"

namespace reelfs::metadata::trash {
namespace {

// A removal is acknowledged before the inode's shard has resolved its intent.
Task<Status> wait_for_removals(ShardLeader& leader) {
  const auto list_claims_of_intents = [](storage::View& view) -> Result<LockClaims> {
    LockClaims claims;
    const Key table(Table::kIntent);
    for (const storage::Row& row : view.scan_rows(table, table.get_prefix_end(), kNoRowLimit)) {
      for (const Effect& effect : storage::decode_row<IntentRow>(row.value).steps.effects) {
        if (const auto* change = std::get_if<AddToLinkCount>(&effect))
          claims.push_back(make_inode_claim(change->inode));
      }
    }
    return claims;
  };
  CO_ASSIGN_OR_RETURN(LockClaims claims,
                      co_await leader.get_leadership().evaluate_step(list_claims_of_intents));
  co_return co_await leader.get_locks().wait_for_intents(std::move(claims));
}

Task<Result<TrashSummary>> read_trash_summary(ShardLeader& leader,
                                              ReadTrashSummaryRequest request) {
  if (request.awaits_removals) CO_RETURN_IF_ERROR(co_await wait_for_removals(leader));
  co_return co_await leader.get_leadership().execute_step(
      [&leader](storage::View& view) -> Result<TrashSummary> {
        const TrashState state = load_state(view);
        return TrashSummary{state, leader.get_router().get_trash_pressure().level > 0,
                            leader.get_time()};
      });
}

// Fails unless `current` gives nobody a right on a directory that `former` did not. The owner can
// give itself any right.
Status check_no_wider_access(const Permissions& former, const Permissions& current) {
  constexpr uint16_t kSharedRights = S_IRWXG | S_IRWXO;
  const bool is_private = (current.mode & kSharedRights) == 0;
  const bool has_same_classes =
      current.group == former.group && current.acls.masked_entries == former.acls.masked_entries;
  const bool has_added_right = (current.mode & ~former.mode & kSharedRights) != 0;
  // Without the sticky bit, every user with write permission can replace a restored file.
  const bool has_lost_sticky_bit = (former.mode & ~current.mode & S_ISVTX) != 0;
  if (current.user == former.user &&
      (is_private || (has_same_classes && !has_added_right && !has_lost_sticky_bit)))
    return {};
  return make_error(ErrorCode::kNotPermitted,
                    "the directory may give more access than at the removal, when it had owner {}, "
                    "group {}, mode {:04o} and {} further ACL entries",
                    former.user, former.group, former.mode, former.acls.masked_entries.size());
}

Task<Result<InodeId>> plan_file_restoration(Planner& planner, const RestoreRequest& request,
                                            const ObservedEntry& entry) {
  if (entry.state.target) co_return make_error(ErrorCode::kAlreadyExists);
  CO_RETURN_IF_ERROR(check_insertion(planner, {}, entry));
  CO_ASSIGN_OR_RETURN(const InodeSnapshot file, co_await planner.read_inode(request.inode));
  if (file.row.trash_sequence != request.sequence) co_return make_error(ErrorCode::kConflict);
  const LinkId link = assign_replacement_flag(LinkId(get_loop().generate_random()), false);
  const EntryTarget target{request.inode, file.row.type, link};
  planner.add_to_link_count(target, 1, entry.name.directory);
  planner.set_entry(entry, target);
  co_return request.inode;
}

// Kernels and caches take the removal of a directory as final, so its inode is not used again.
Task<Result<InodeId>> plan_directory_restoration(Planner& planner, const Permissions& permissions,
                                                 const ObservedEntry& entry) {
  if (const std::optional<EntryTarget>& target = entry.state.target) {
    if (target->type != FileType::kDirectory) co_return make_error(ErrorCode::kAlreadyExists);
    CO_ASSIGN_OR_RETURN(const InodeSnapshot existing, co_await planner.read_target(*target));
    if (!check_no_wider_access(permissions, existing.row.permissions))
      co_return make_error(ErrorCode::kAlreadyExists);
    co_return target->inode;
  }
  CO_RETURN_IF_ERROR(check_insertion(planner, {}, entry));
  ShardLeader& leader = planner.get_leader();
  CO_ASSIGN_OR_RETURN(const InodeId inode,
                      co_await leader.get_inode_allocator().allocate_inode(leader.get_shard_id()));
  const WallTime now = leader.get_time();
  const InodeRow row{.type = FileType::kDirectory,
                     .permissions = permissions,
                     .access_time = now,
                     .modification_time = now,
                     .change_time = now,
                     .parent = entry.name.directory};
  planner.get_plan().add_effect(leader.get_shard_id(), CreateInode{inode, row});
  planner.set_entry(entry, EntryTarget{inode, FileType::kDirectory});
  co_return inode;
}

Task<Result<InodeId>> plan_restoration(Planner& planner, const RestoreRequest& request) {
  ShardLeader& leader = planner.get_leader();
  // The trash is read first, so that the entry shows an earlier copy of the request that ended it.
  CO_ASSIGN_OR_RETURN(const std::optional<TrashRow> removed,
                      co_await leader.read_inode(request.inode, [&](storage::View& view) {
                        return Result<std::optional<TrashRow>>(
                            view.get_row<TrashRow>(make_trash_key(request.sequence)));
                      }));
  CO_ASSIGN_OR_RETURN(const ObservedEntry entry,
                      co_await planner.read_entry(hash_entry(leader, request.entry)));
  if (entry.state.target && entry.state.target->inode == request.inode) co_return request.inode;
  if (!removed || removed->inode != request.inode)
    co_return make_error(ErrorCode::kNotFound, "it is no longer in the trash");
  CO_RETURN_IF_ERROR(check_no_wider_access(removed->removal.directory_permissions,
                                           entry.state.directory_permissions));
  if (removed->permissions)
    co_return co_await plan_directory_restoration(planner, *removed->permissions, entry);
  co_return co_await plan_file_restoration(planner, request, entry);
}

Task<Result<InodeId>> restore_entry(ShardLeader& leader, RestoreRequest request) {
  CO_RETURN_IF_ERROR(check_name(request.entry.name));
  if (leader.get_router().get_map().awaits_link_repair)
    co_return make_error(ErrorCode::kNotPermitted, "a forced recovery has not finished its repair");
  co_await leader.wait_for_resumption();
  CO_RETURN_IF_ERROR(co_await leader.get_space().wait_for_admission(SpaceUse::kGrowth));
  CO_RETURN_IF_ERROR(leader.get_space().admit_change(SpaceUse::kGrowth, request.inode));
  LockHolder locks(leader.get_locks(), leader.make_age());
  Planner planner(leader, locks.get_age());
  Result<InodeId> inode = co_await plan_restoration(planner, request);
  if (has_transient_error(inode)) co_return inode;
  // A refusal is confirmed by the checks too.
  CO_RETURN_IF_ERROR(co_await leader.get_coordinator().commit_plan(planner.get_plan(), locks));
  co_return inode;
}

}  // namespace

void register_handlers(MetadataService& service) {
  service.register_handler(&read_trash_summary, PeerRole::kAdministrator);
  service.register_handler(&restore_entry, PeerRole::kAdministrator);
}

}  // namespace reelfs::metadata::trash
