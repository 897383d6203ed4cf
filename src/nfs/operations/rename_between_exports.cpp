#include "nfs/operations/rename_between_exports.h"

#include "runtime/wait_for_all.h"

namespace reelfs::nfs {
namespace {

// Returns the caller's credentials in the current export, with `restrictions` added to its rules.
Credentials get_restricted_credentials(Compound& compound, const ExportRules& restrictions) {
  gateway::Authorization& authorization = compound.current_file->authorization;
  const gateway::Authorization original = authorization;
  authorization.restrict_grants(restrictions);
  Credentials credentials = compound.get_credentials();
  authorization = original;
  return credentials;
}

// True if the root of one of the peer's exports is `directory` or a descendant of it.
Task<Result<bool>> contains_export_root(Compound& compound, InodeId directory) {
  gateway::ExportSet subtree;
  subtree.add_export({.root = directory});
  gateway::Authorizer& authorizer = compound.get_services().gateway.get_authorizer();
  std::vector<Task<Result<gateway::Authorization>>> searches;
  for (const Export& exported : compound.get_map().exports) {
    if (!compound.get_exports().is_export_root(exported.root)) continue;
    searches.push_back(retry_transient_errors([&, root = get_live_inode(exported.root)] {
      return authorizer.authorize_directory(subtree, root);
    }));
  }
  const auto results = co_await wait_for_all(std::move(searches));
  for (const Result<gateway::Authorization>& result : results) {
    if (has_error(result, ErrorCode::kNotDirectory)) continue;
    CO_RETURN_IF_ERROR(result);
    if (!result->is_empty()) co_return true;
  }
  co_return false;
}

Task<Status> check_rename_between_exports(Compound& compound, const RenameRequest& request,
                                          ExportRules source_rules) {
  const bool ends_squashing =
      source_rules.squashes_root &&
      !compound.current_file->authorization.select_grant(/*is_change=*/true).rules.squashes_root;
  if (source_rules.is_read_only ||
      (ends_squashing && is_affected_by_squashing(compound.get_credentials()))) {
    co_return make_error(NfsStatus::kCrossDevice);
  }
  LookupRequest lookup{request.credentials, request.source};
  CO_ASSIGN_OR_RETURN(const Attributes source, co_await compound.call_gateway(std::move(lookup)));
  const bool is_directory = source.type == FileType::kDirectory;
  // The client's root can act as any other user, so no user may move root's files to where it is
  // not squashed. A directory may contain such files.
  if (ends_squashing && (is_directory || source.user == kRootUser))
    co_return make_error(NfsStatus::kCrossDevice);
  if (!is_directory) co_return Status();
  CO_ASSIGN_OR_RETURN(const bool has_root, co_await contains_export_root(compound, source.inode));
  if (has_root) co_return make_error(NfsStatus::kCrossDevice);
  co_return Status();
}

}  // namespace

Task<Status> rename_between_exports(Compound& compound, RenameRequest request) {
  const ExportRules source_rules =
      compound.saved_file->authorization.select_grant(/*is_change=*/true).rules;
  request.credentials = get_restricted_credentials(compound, source_rules);
  Status admission = compound.take_refusal();
  if (admission) admission = co_await check_rename_between_exports(compound, request, source_rules);
  // A resend does not find the source, but the shard has its reply.
  compound.defer_refusal(std::move(admission));
  const auto result = co_await compound.call_gateway(std::move(request));
  using enum NfsStatus;
  for (const NfsStatus status : {kAccessDenied, kNotPermitted, kReadOnly}) {
    if (has_nfs_status(result, status)) co_return make_error(kCrossDevice);
  }
  CO_RETURN_IF_ERROR(result);
  co_return Status();
}

}  // namespace reelfs::nfs
