#include "metadata/operations/entry_rules.h"
#include "metadata/operations/operations.h"

namespace reelfs::metadata {
namespace {

Task<Result<rpc::Empty>> plan_remove(Planner& planner, const RemoveRequest& request,
                                     const ObservedEntry& entry) {
  CO_RETURN_IF_ERROR(check_search_access(request.credentials, entry));
  const std::optional<EntryTarget>& target = entry.state.target;
  if (!target) co_return make_error(ErrorCode::kNotFound);
  CO_RETURN_IF_ERROR(co_await check_removal(planner, request.credentials, entry));
  const bool is_directory = target->type == FileType::kDirectory;
  if (is_directory && request.kind == RemoveKind::kFile)
    co_return make_error(ErrorCode::kIsDirectory);
  if (!is_directory && request.kind == RemoveKind::kDirectory)
    co_return make_error(ErrorCode::kNotDirectory);
  CO_RETURN_IF_ERROR(
      co_await plan_link_removal(planner, request.credentials, entry, request.id.session));
  CO_RETURN_IF_ERROR(co_await planner.get_leader().get_space().admit_entry_change(
      SpaceUse::kRelease, target->inode));
  planner.set_entry(entry, std::nullopt);
  co_return rpc::Empty();
}

Task<Result<rpc::Empty>> plan_expected_removal(Planner& planner,
                                               const RemoveExpectedDirectoryRequest& request,
                                               const ObservedEntry& entry) {
  CO_RETURN_IF_ERROR(check_search_access(request.credentials, entry));
  if (entry.state.target && entry.state.target->inode != request.expected_directory) {
    co_return make_error(ErrorCode::kAlreadyExists);
  }
  const RemoveRequest removal{request.id, request.credentials, request.entry,
                              RemoveKind::kDirectory};
  co_return co_await plan_remove(planner, removal, entry);
}

}  // namespace

Task<Result<rpc::Empty>> remove_expected_directory(ShardLeader& leader,
                                                   RemoveExpectedDirectoryRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_expected_removal);
}

Task<Result<rpc::Empty>> remove_entry(ShardLeader& leader, RemoveRequest request) {
  return run_entry_mutation(leader, std::move(request), plan_remove);
}

}  // namespace reelfs::metadata
