// Rename, with the order of checks that Linux uses.
#include <algorithm>

#include "metadata/operations/ancestor_paths.h"
#include "metadata/operations/entry_rules.h"
#include "metadata/operations/operations.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

bool is_directory_target(const std::optional<EntryTarget>& target) {
  return target && target->type == FileType::kDirectory;
}

// Fails if either entry names an ancestor of the other one's directory.
Task<Status> check_ancestry(Planner& planner, const ObservedEntry& source,
                            const ObservedEntry& destination, bool is_exchange) {
  const std::optional<EntryTarget>& moved = source.state.target;
  const std::optional<EntryTarget>& replaced = destination.state.target;
  if (source.name.directory == destination.name.directory ||
      !(is_directory_target(moved) || is_directory_target(replaced))) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(
      const auto paths,
      co_await read_ancestor_paths(planner, {source.name.directory, destination.name.directory}));
  if (moved && std::ranges::count(paths[1], moved->inode) > 0) {
    record_coverage("metadata.loop_refused");
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a directory cannot move into its own subtree");
  }
  if (replaced && std::ranges::count(paths[0], replaced->inode) > 0) {
    co_return make_error(is_exchange ? ErrorCode::kInvalidArgument : ErrorCode::kNotEmpty);
  }
  co_return {};
}

Task<Status> check_destination(Planner& planner, const RenameRequest& request,
                               const EntryTarget& moved, const ObservedEntry& destination) {
  if (!destination.state.target)
    co_return check_insertion(planner, request.credentials, destination);
  CO_RETURN_IF_ERROR(co_await check_removal(planner, request.credentials, destination));
  const bool replaces_directory = is_directory_target(destination.state.target);
  if (request.mode == RenameMode::kExchange || replaces_directory == is_directory_target(moved)) {
    co_return {};
  }
  co_return make_error(replaces_directory ? ErrorCode::kIsDirectory : ErrorCode::kNotDirectory);
}

// Plans that `target`, now at `source`, gets the name of `destination`.
Task<Status> plan_move(Planner& planner, const Credentials& credentials, const EntryTarget& target,
                       const ObservedEntry& source, const ObservedEntry& destination) {
  const LinkId link = assign_replacement_flag(target.link, destination.state.target.has_value());
  planner.set_entry(destination, EntryTarget{target.inode, target.type, link});
  if (!is_directory_target(target) || source.name.directory == destination.name.directory) {
    std::optional<trash::Removal> removal;
    if (trash::is_silly_rename_name(destination.name.name) &&
        !trash::is_silly_rename_name(source.name.name) &&
        planner.get_leader().get_router().get_map().trash_retention > Duration()) {
      removal = {.name = source.name.name};
    }
    planner.add_to_link_count(target, 0, destination.name.directory, /*remover=*/{},
                              std::move(removal));
    co_return {};
  }
  planner.get_plan().add_effect(get_home_shard(target.inode),
                                SetParent{target.inode, destination.name.directory});
  if (credentials.user == kRootUser) co_return {};
  // The move rewrites the directory's "..".
  CO_ASSIGN_OR_RETURN(const InodeSnapshot directory, co_await planner.read_target(target));
  co_return check_access(credentials, directory.row.permissions, FileType::kDirectory,
                         kAccessWrite);
}

Task<Result<ObservedEntry>> read_source(Planner& planner, const RenameRequest& request,
                                        const ObservedEntry& destination) {
  HashedName name = hash_entry(planner.get_leader(), request.source);
  // A replaced inode or an idle partition can add a participant.
  if (request.mode == RenameMode::kExchange || destination.state.target ||
      destination.state.is_partition_idle ||
      !check_insertion(planner, request.credentials, destination)) {
    return planner.read_entry(std::move(name));
  }
  return planner.read_rename_source(std::move(name), request.credentials,
                                    destination.name.directory);
}

Task<Result<rpc::Empty>> plan_rename(Planner& planner, const RenameRequest& request,
                                     const ObservedEntry& destination) {
  const Credentials& credentials = request.credentials;
  CO_ASSIGN_OR_RETURN(const ObservedEntry source,
                      co_await read_source(planner, request, destination));
  CO_RETURN_IF_ERROR(check_search_access(credentials, source));
  CO_RETURN_IF_ERROR(check_search_access(credentials, destination));
  const std::optional<EntryTarget>& moved = source.state.target;
  const std::optional<EntryTarget>& replaced = destination.state.target;
  const bool is_exchange = request.mode == RenameMode::kExchange;
  if (!moved || (is_exchange && !replaced)) co_return make_error(ErrorCode::kNotFound);
  if (replaced && request.mode == RenameMode::kNoReplace)
    co_return make_error(ErrorCode::kAlreadyExists);
  CO_RETURN_IF_ERROR(co_await check_ancestry(planner, source, destination, is_exchange));
  if (replaced && replaced->inode == moved->inode) co_return rpc::Empty();
  CO_RETURN_IF_ERROR(co_await check_removal(planner, credentials, source));
  CO_RETURN_IF_ERROR(co_await check_destination(planner, request, *moved, destination));
  if (replaced) CO_RETURN_IF_ERROR(co_await planner.check_no_loss_mark(*moved));
  if (replaced && is_exchange) CO_RETURN_IF_ERROR(co_await planner.check_no_loss_mark(*replaced));
  SpaceAdmission& space = planner.get_leader().get_space();
  const bool is_name_longer = !replaced && destination.name.name.size() > source.name.name.size();
  CO_RETURN_IF_ERROR(co_await space.admit_entry_change(
      is_name_longer ? SpaceUse::kGrowth : SpaceUse::kRewrite, moved->inode));
  if (replaced) {
    CO_RETURN_IF_ERROR(co_await space.admit_entry_change(
        is_exchange ? SpaceUse::kRewrite : SpaceUse::kRelease, replaced->inode));
  }

  CO_RETURN_IF_ERROR(co_await plan_move(planner, credentials, *moved, source, destination));
  if (replaced && is_exchange) {
    CO_RETURN_IF_ERROR(co_await plan_move(planner, credentials, *replaced, destination, source));
    co_return rpc::Empty();
  }
  planner.set_entry(source, std::nullopt);
  if (replaced) CO_RETURN_IF_ERROR(co_await plan_link_removal(planner, credentials, destination));
  co_return rpc::Empty();
}

Task<Result<rpc::Empty>> plan_expected_replacement(Planner& planner,
                                                   const ReplaceExpectedDirectoryRequest& request,
                                                   const ObservedEntry& destination) {
  CO_RETURN_IF_ERROR(check_search_access(request.credentials, destination));
  if (!destination.state.target || destination.state.target->inode != request.expected_directory) {
    co_return make_error(ErrorCode::kAlreadyExists);
  }
  const RenameRequest rename{request.id, request.credentials, request.entry, request.source};
  co_return co_await plan_rename(planner, rename, destination);
}

Task<Result<rpc::Empty>> plan_file_replacement(Planner& planner,
                                               const ReplaceExpectedFileRequest& request,
                                               const ObservedEntry& destination) {
  CO_RETURN_IF_ERROR(check_search_access(request.credentials, destination));
  const std::optional<EntryTarget>& replaced = destination.state.target;
  if (!replaced || replaced->inode != request.expected_file)
    co_return make_error(ErrorCode::kAlreadyExists);
  CO_ASSIGN_OR_RETURN(const InodeSnapshot file, co_await planner.read_target(*replaced));
  // This refusal has no check of the time, which a file that is being written would never pass.
  if (file.row.modification_time != request.expected_modification_time)
    co_return make_error(ErrorCode::kAlreadyExists);
  planner.get_plan().add_check(get_home_shard(replaced->inode),
                               CheckModificationTime{replaced->inode, file.row.modification_time});
  const RenameRequest rename{request.id, request.credentials, request.entry, request.source};
  co_return co_await plan_rename(planner, rename, destination);
}

}  // namespace

Task<Result<rpc::Empty>> replace_expected_file(ShardLeader& leader,
                                               ReplaceExpectedFileRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_file_replacement);
}

Task<Result<rpc::Empty>> replace_expected_directory(ShardLeader& leader,
                                                    ReplaceExpectedDirectoryRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_expected_replacement);
}

Task<Result<rpc::Empty>> rename_entry(ShardLeader& leader, RenameRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_rename);
}

}  // namespace reelfs::metadata
