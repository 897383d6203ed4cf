// Applies gateway::Authorizer to file handles and opens.
#include "nfs/compound.h"

namespace reelfs::nfs {
namespace {

using gateway::Authorization;

// Returns the open or lock state without which `operation` fails.
std::optional<NfsStateId> find_required_state(const Operation& operation) {
  std::optional<NfsStateId> state;
  const auto assign_state = [&](const auto* arguments) {
    if (arguments != nullptr) state = arguments->state;
  };
  assign_state(std::get_if<ReadOperation>(&operation));
  assign_state(std::get_if<WriteOperation>(&operation));
  assign_state(std::get_if<LockOperation>(&operation));
  assign_state(std::get_if<UnlockOperation>(&operation));
  assign_state(std::get_if<DowngradeOpenOperation>(&operation));
  assign_state(std::get_if<CloseOperation>(&operation));
  return state == kAnonymousStateId || state == kBypassStateId ? std::nullopt : state;
}

bool is_operation_of_open_file(const Operation& operation) {
  return find_required_state(operation) ||
         is_one_of(get_opcode(operation), {Opcode::kGetAttributes, Opcode::kCommit});
}

// True if `operation` gives access to the content without an earlier open.
bool starts_content_access(const Operation& operation) {
  return is_one_of(get_opcode(operation), {Opcode::kOpen, Opcode::kRead, Opcode::kWrite}) &&
         !find_required_state(operation);
}

gateway::ExportRights find_needed_rights(const Credentials& credentials,
                                         std::span<const Operation> operations) {
  const auto depends_on_rules = [](Opcode opcode) {
    using enum Opcode;
    return !is_one_of(opcode, {kGetAttributes, kGetHandle, kReadLink, kCommit});
  };
  if (std::ranges::none_of(operations, depends_on_rules, get_opcode)) return {};
  return {.allows_changes = true, .allows_root = is_affected_by_squashing(credentials)};
}

}  // namespace

Task<Result<SelectedFile>> Compound::resolve_handle(FileHandle handle) {
  SelectedFile file{handle};
  if (handle.is_pseudo_directory()) {
    if (exports_->find_pseudo_directory(handle.inode) == nullptr)
      co_return make_error(NfsStatus::kStale);
    co_return file;
  }
  if (handle.snapshot_epoch != SnapshotEpoch() &&
      get_map().snapshot_catalog.has_epoch_ended(handle.snapshot_epoch))
    co_return make_error(ErrorCode::kStaleInode);
  if (exports_->has_only_root_export()) {
    file.authorization = exports_->authorize_root(kRootInode);
  } else if (is_snapshot_inode(handle.inode) && !is_snapshot_directory(handle.inode) &&
             exports_->has_only_export(handle.export_root)) {
    // Nothing moves inside a snapshot.
    file.authorization = exports_->authorize_root(handle.export_root);
  } else if (handle.type == FileType::kDirectory) {
    CO_ASSIGN_OR_RETURN(file.authorization, co_await authorize_directory(handle));
  } else {
    CO_ASSIGN_OR_RETURN(file.authorization, co_await authorize_file(handle));
  }
  if (file.authorization.is_empty()) co_return make_error(NfsStatus::kStale);
  co_return file;
}

Task<Result<Authorization>> Compound::authorize_former_root(InodeId export_root) {
  Result<Authorization> authorization = co_await search_exports(export_root);
  if (has_error(authorization, ErrorCode::kNotDirectory)) co_return Authorization();
  co_return authorization;
}

Task<Result<Authorization>> Compound::search_exports(InodeId directory) {
  return retry_transient_errors([this, directory] {
    return services_.gateway.get_authorizer().authorize_directory(*exports_, directory,
                                                                  start_time_);
  });
}

Task<Result<Authorization>> Compound::authorize_directory(FileHandle handle) {
  const std::optional<InodeId> root = handle.find_export_root();
  Result<Authorization> authorization = co_await search_exports(handle.inode);
  if (has_error(authorization, ErrorCode::kNotDirectory)) {
    if (!root) co_return Authorization();
    co_return co_await authorize_former_root(*root);
  }
  const bool files_may_use_root =
      is_snapshot_inode(handle.inode) || !get_map().has_link_directories;
  if (!authorization || !root || !files_may_use_root) co_return authorization;
  // Otherwise OPEN could truncate a file that the client then cannot write.
  CO_ASSIGN_OR_RETURN(const Authorization file_authorization,
                      co_await authorize_former_root(*root));
  if (file_authorization.is_empty()) co_return file_authorization;
  authorization->restrict_grants(file_authorization.select_grant(/*is_change=*/false).rules);
  co_return authorization;
}

// The exports around the file's links apply. An open file also keeps the export of its handle,
// because the client discards its buffered data after a refused WRITE.
Task<Result<Authorization>> Compound::authorize_file(FileHandle handle) {
  const auto operations = std::span(call_.operations).subspan(index_ + 1);
  if (std::ranges::all_of(operations, is_operation_of_open_file)) {
    CO_ASSIGN_OR_RETURN(Authorization opened, co_await authorize_transfer(handle, operations));
    if (opened.has_rights({.allows_changes = has_later_operation(Opcode::kWrite)}))
      co_return opened;
  }
  const gateway::LinkSearchGoal goal{
      handle.find_export_root(),
      exports_->limit_rights(find_needed_rights(call_.credentials, operations))};
  const Result<Authorization> linked = co_await retry_transient_errors([&] {
    return services_.gateway.get_authorizer().authorize_file(*exports_, handle.inode, goal,
                                                             start_time_);
  });
  if (!has_error(linked, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(linked);
  Authorization authorization = linked.value_or(Authorization());
  const bool refuses_change = goal.rights.allows_changes &&
                              !authorization.has_rights({.allows_changes = true}) &&
                              std::ranges::any_of(operations, is_mutation, get_opcode);
  // A link or a further open must not prolong what only an open allows.
  if ((goal.is_reached(authorization) && !refuses_change) || has_later_operation(Opcode::kLink) ||
      (!authorization.is_empty() && std::ranges::any_of(operations, starts_content_access))) {
    co_return authorization;
  }
  CO_ASSIGN_OR_RETURN(const Authorization opened, co_await authorize_opens(handle));
  authorization.add_grants(opened.get_grants());
  co_return authorization;
}

Task<Result<Authorization>> Compound::authorize_transfer(FileHandle handle,
                                                         std::span<const Operation> operations) {
  if (const auto root = handle.find_export_root()) co_return co_await authorize_former_root(*root);
  std::optional<NfsStateId> state;
  for (const Operation& operation : operations) {
    if (!state) state = find_required_state(operation);
  }
  if (!state || state->inode != handle.inode) co_return Authorization();
  OpenExportCache& cache = services_.node.open_exports;
  std::optional<InodeId> root = cache.find_root(get_client(), *state);
  if (!root) {
    CO_ASSIGN_OR_RETURN(const auto opens, co_await call_home(home::ListOpensRequest{
                                              get_client(), handle.inode, state->number}));
    if (opens.empty() || opens.front().authorizing_roots.empty()) co_return Authorization();
    root = opens.front().authorizing_roots.back();
    cache.store_root(get_client(), *state, *root);
  }
  co_return co_await authorize_former_root(*root);
}

Task<Result<Authorization>> Compound::authorize_opens(FileHandle handle) {
  const bool has_root = handle.find_export_root().has_value();
  const bool has_feature_version_5 = get_map().feature_version >= kFeatureVersion5;
  Authorization authorization;
  if (has_root) {
    home::HasOpenRequest request{get_client(), handle.inode, kNfsShareWrite};
    if (has_feature_version_5) request.export_root = handle.export_root;
    CO_ASSIGN_OR_RETURN(const bool is_writer, co_await call_home(request));
    if (!is_writer) {
      request.share_access = kNfsShareRead;
      CO_ASSIGN_OR_RETURN(const bool is_reader, co_await call_home(request));
      if (!is_reader) co_return authorization;
    }
    CO_ASSIGN_OR_RETURN(authorization, co_await authorize_former_root(handle.export_root));
    ExportRules restrictions = kUnrestrictedRules;
    restrictions.is_read_only = !is_writer;
    authorization.restrict_grants(restrictions);
    if (!is_writer || !has_feature_version_5 || authorization.has_rights({.allows_changes = true}))
      co_return authorization;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<home::OpenState> opens,
                      co_await call_home(home::ListOpensRequest{get_client(), handle.inode}));
  for (const home::OpenState& open : opens) {
    if (!has_root || open.export_root == handle.export_root)
      CO_RETURN_IF_ERROR(co_await add_open_rights(open, authorization));
  }
  co_return authorization;
}

Task<Status> Compound::add_open_rights(const home::OpenState& open, Authorization& authorization) {
  ExportRules restrictions = kUnrestrictedRules;
  restrictions.is_read_only = (open.mode.access & kNfsShareWrite) == 0;
  for (const InodeId root : open.authorizing_roots) {
    CO_ASSIGN_OR_RETURN(Authorization opened, co_await authorize_former_root(root));
    opened.restrict_grants(restrictions);
    authorization.add_grants(opened.get_grants());
  }
  co_return Status();
}

void Compound::record_child_name(const Attributes& child, std::string_view name) const {
  if (child.link_count <= kMaximumUnhintedLinkCount || exports_->has_only_root_export()) return;
  const FileHandle& directory = current_file->handle;
  services_.gateway.get_authorizer().get_link_hints().record_entry(
      child, directory.find_export_root(), {directory.inode, std::string(name)});
}

InodeId Compound::get_export_root() const {
  return current_file->authorization.select_grant(/*is_change=*/false).root;
}

Credentials Compound::get_credentials() const {
  return current_file->authorization.map_credentials(
      call_.credentials, resolved_groups_, is_mutation(get_opcode(call_.operations[index_])));
}

Status Compound::check_export_is_writable() const {
  return current_file->authorization.check_writable(current_file->handle.inode);
}

Status Compound::check_access(const Attributes& attributes, uint8_t access_mask) const {
  return current_file->authorization.check_access(call_.credentials, resolved_groups_, attributes,
                                                  access_mask);
}

}  // namespace reelfs::nfs
