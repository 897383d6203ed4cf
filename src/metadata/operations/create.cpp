#include "metadata/inode_allocator.h"
#include "metadata/operations/entry_rules.h"
#include "metadata/operations/operations.h"
#include "metadata/space_admission.h"
#include "metadata/usage/leader_state.h"
#include "protocol/acl.h"

namespace reelfs::metadata {
namespace {

constexpr int kPlacementAttemptCount = 8;
constexpr uint16_t kSymlinkMode = 0777;

// Directories are spread at random, so that no subtree is confined to one shard.
ShardId choose_directory_shard(const ShardLeader& leader) {
  const ShardRouter& router = leader.get_router();
  const std::vector<ShardInfo>& shards = router.get_map().shards;
  for (int attempt = 0; attempt < kPlacementAttemptCount; ++attempt) {
    const ShardInfo& shard = shards[get_loop().generate_random() % shards.size()];
    if (shard.accepts_directories && router.is_shard_reachable(shard.id)) return shard.id;
  }
  return leader.get_shard_id();
}

Permissions derive_permissions(const CreateRequest& request, const Permissions& directory) {
  const Credentials& credentials = request.credentials;
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  Permissions permissions{request.type == FileType::kSymlink ? kSymlinkMode : request.mode,
                          credentials.user, inherits_group ? directory.group : credentials.group};
  const uint16_t requested_mode = request.mode | request.umasked_bits;
  if (!directory.acls.default_acl.empty() && request.type != FileType::kSymlink) {
    permissions.mode = requested_mode;
    inherit_default_acl(permissions, request.type, directory.acls.default_acl);
  }
  if (request.type == FileType::kDirectory) {
    permissions.mode &= ~(S_ISUID | S_ISGID);
    if (inherits_group) permissions.mode |= S_ISGID;
  } else if ((requested_mode & S_IXGRP) != 0 && credentials.user != kRootUser &&
             !is_group_member(credentials, permissions.group)) {
    permissions.mode &= ~S_ISGID;
  }
  return permissions;
}

Task<Result<CreateResponse>> plan_create(Planner& planner, const CreateRequest& request,
                                         const ObservedEntry& entry) {
  CO_RETURN_IF_ERROR(check_search_access(request.credentials, entry));
  if (const std::optional<EntryTarget>& target = entry.state.target;
      target && !request.is_anonymous) {
    if (request.is_exclusive) co_return make_error(ErrorCode::kAlreadyExists);
    co_return CreateResponse{{.inode = target->inode, .type = target->type}, false};
  }
  CO_RETURN_IF_ERROR(check_insertion(planner, request.credentials, entry));
  const bool is_device =
      request.type == FileType::kBlockDevice || request.type == FileType::kCharacterDevice;
  if (is_device && request.credentials.user != kRootUser)
    co_return make_error(ErrorCode::kNotPermitted);
  ShardLeader& leader = planner.get_leader();
  CO_RETURN_IF_ERROR(leader.get_space().admit_change(SpaceUse::kNewData, entry.name.directory));
  if (auto& quotas = leader.get_usage().quotas;
      quotas.has_quota_at_level(QuotaLevel::kRefusesCreates)) {
    CO_RETURN_IF_ERROR(
        co_await quotas.check_directory(entry.name.directory, QuotaLevel::kRefusesCreates));
  }

  // After one wait for a shard without a leader, the directory stays on this shard.
  const bool may_use_other_shard =
      request.type == FileType::kDirectory && planner.get_retry_time() < kPrepareTimeout;
  const ShardId shard =
      may_use_other_shard ? choose_directory_shard(leader) : leader.get_shard_id();
  CO_ASSIGN_OR_RETURN(const InodeId inode,
                      co_await leader.get_inode_allocator().allocate_inode(shard));
  const WallTime now = leader.get_time();
  InodeRow row{.type = request.type,
               .permissions = derive_permissions(request, entry.state.directory_permissions),
               .access_time = request.access_time.value_or(now),
               .modification_time = request.modification_time.value_or(now),
               .change_time = now,
               .size = request.symlink_target.size(),
               .device_number = is_device ? request.device_number : 0,
               .parent = entry.name.directory,
               .symlink_target = request.symlink_target};
  if (planner.records_links() ? row.type != FileType::kDirectory : row.type == FileType::kRegular)
    row.link_directory = row.parent;
  if (request.is_anonymous) {
    row.link_count = 0;
    row.anonymous_state = AnonymousState::kAwaitsLink;
  }
  if (request.open_slot)
    row.creating_open = {request.id.session, *request.open_slot, request.id.sequence};
  const CreateResponse response{make_attributes(inode, row)};
  planner.get_plan().add_effect(shard, CreateInode{inode, std::move(row)});
  if (!request.is_anonymous) planner.set_entry(entry, EntryTarget{inode, request.type});
  co_return response;
}

}  // namespace

Task<Result<CreateResponse>> create_entry(ShardLeader& leader, CreateRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_create);
}

}  // namespace reelfs::metadata
