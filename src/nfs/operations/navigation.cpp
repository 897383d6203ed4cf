// The operations that select the current file. PUTFH accepts an inode that is gone, because a
// resent mutation must find its record.
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

Task<Status> select_parent(Compound& compound, FileHandle parent) {
  const FileHandle child = compound.current_file->handle;
  parent.assign_version(child.version);
  Result<SelectedFile> file = co_await compound.resolve_handle(parent);
  if (has_nfs_status(file, NfsStatus::kStale) && compound.get_exports().is_export_root(child.inode))
    co_return make_error(NfsStatus::kNotFound);
  CO_ASSIGN_OR_RETURN(compound.current_file, std::move(file));
  co_return Status();
}

void answer_security_query(Compound& compound) {
  compound.get_output().write_values(SecurityInfoOperation::Response{AuthFlavor::kSystem});
  compound.current_file.reset();
}

}  // namespace

Task<Status> execute_operation(Compound& compound, const PutHandleOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle handle,
                      decode_file_handle(compound.get_map().token_key, operation.handle));
  co_return co_await compound.select_file(handle);
}

Status execute_operation(Compound& compound, const PutRootHandleOperation& /*operation*/) {
  // Nodes of feature version 4 give these handles, and do not refuse a writer of a second handle.
  const ClusterMap& map = compound.get_map();
  const bool is_per_inode = map.feature_version == kFeatureVersion4 && map.has_link_directories;
  compound.select_export_path(compound.get_exports().get_root(),
                              is_per_inode ? HandleVersion::kPerInode : HandleVersion::kPerExport);
  return {};
}

Status execute_operation(Compound& compound, const PutPublicHandleOperation& /*operation*/) {
  return execute_operation(compound, PutRootHandleOperation());
}

Status execute_operation(Compound& compound, const GetHandleOperation& /*operation*/) {
  ASSIGN_OR_RETURN(const FileHandle handle, compound.get_current_handle());
  compound.get_output().write_values(encode_file_handle(compound.get_map().token_key, handle));
  return {};
}

Status execute_operation(Compound& compound, const SaveHandleOperation& /*operation*/) {
  RETURN_IF_ERROR(compound.get_current_handle());
  compound.saved_file = compound.current_file;
  return {};
}

Status execute_operation(Compound& compound, const RestoreHandleOperation& /*operation*/) {
  if (!compound.saved_file) return make_error(NfsStatus::kNoFileHandle);
  compound.current_file = compound.saved_file;
  return {};
}

Task<Status> execute_operation(Compound& compound, const LookupOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle directory, compound.get_current_directory());
  CO_ASSIGN_OR_RETURN(EntryName entry, make_entry_name(directory, operation.name));
  const ExportView& exports = compound.get_exports();
  if (directory.is_pseudo_directory()) {
    const PseudoDirectory* const pseudo = exports.find_pseudo_directory(directory.inode);
    if (pseudo == nullptr || !pseudo->entries.contains(entry.name)) {
      co_return make_error(NfsStatus::kNotFound);
    }
    compound.select_export_path(pseudo->entries.at(entry.name), directory.version);
    co_return Status();
  }
  LookupRequest request{compound.get_credentials(), std::move(entry)};
  Task<Result<Attributes>> lookup =
      is_snapshot_directory(directory.inode)
          ? compound.call_gateway(
                gateway::ConfinedRequest<LookupRequest>{request, compound.get_export_root()})
          : compound.call_gateway(std::move(request));
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await lookup);
  SelectedFile child = compound.make_child_file(attributes.inode, attributes.type);
  if (child.authorization.is_empty()) co_return make_error(NfsStatus::kAccessDenied);
  child.attributes = attributes;
  compound.record_child_name(attributes, operation.name);
  compound.current_file = child;
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const LookupParentOperation& /*operation*/) {
  CO_ASSIGN_OR_RETURN(const FileHandle directory, compound.get_current_directory());
  if (directory.is_pseudo_directory()) {
    const auto* const pseudo = compound.get_exports().find_pseudo_directory(directory.inode);
    if (pseudo == nullptr || pseudo->parent == InodeId())
      co_return make_error(NfsStatus::kNotFound);
    compound.current_file = {FileHandle{.inode = pseudo->parent}};
    co_return Status();
  }
  if (directory.inode == directory.find_export_root().value_or(kRootInode))
    co_return make_error(NfsStatus::kNotFound);
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await compound.read_current_attributes());
  CO_RETURN_IF_ERROR(compound.check_access(attributes, kAccessExecute));
  if (const InodeId origin = directory.snapshot_origin;
      origin != InodeId() && !is_snapshot_directory(directory.inode)) {
    const bool is_top = get_live_inode(directory.inode) == origin;
    if (!is_top && get_live_inode(directory.inode) == directory.export_root)
      co_return make_error(NfsStatus::kNotFound);
    co_return co_await select_parent(
        compound,
        {directory.export_root,
         is_top ? assign_snapshot_tag(origin, kSnapshotDirectoryTag) : attributes.parent,
         FileType::kDirectory, origin, is_top ? SnapshotEpoch() : directory.snapshot_epoch});
  }
  co_return co_await select_parent(compound, {directory.export_root, attributes.parent});
}

Task<Status> execute_operation(Compound& compound, const SecurityInfoOperation& operation) {
  CO_RETURN_IF_ERROR(co_await execute_operation(compound, LookupOperation{operation.name}));
  answer_security_query(compound);
  co_return Status();
}

Status execute_operation(Compound& compound, const SecurityInfoNoNameOperation& operation) {
  ASSIGN_OR_RETURN(const FileHandle handle, compound.get_current_handle());
  if (operation.is_for_parent) {
    RETURN_IF_ERROR(check_is_directory(handle.type));
    if (handle == compound.get_exports().get_root()) return make_error(NfsStatus::kNotFound);
  }
  answer_security_query(compound);
  return {};
}

}  // namespace reelfs::nfs
