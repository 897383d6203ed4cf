// The current file of a COMPOUND, and the protocol's errors for files and names.
#include "nfs/compound.h"

namespace reelfs::nfs {
namespace {

constexpr uint16_t kPseudoDirectoryMode = 0555;

}  // namespace

Task<Status> Compound::select_file(FileHandle handle) {
  const Result<SelectedFile> file = co_await resolve_handle(handle);
  if (!file && !is_final_refusal(file)) co_return make_error(file.error());
  if (!file) CO_RETURN_IF_ERROR(refuse_access(file.error()));
  current_file = file.value_or(SelectedFile{handle});
  co_return Status();
}

void Compound::select_export_path(FileHandle handle, HandleVersion version) {
  current_file = {.handle = handle, .authorization = exports_->authorize_root(handle.export_root)};
  current_file->handle.assign_version(version);
}

// An entry inherits the export root of its parent's handle, which is also its file system id. It
// must not depend on the present exports, because a client caches each handle's size separately.
SelectedFile Compound::make_child_file(InodeId inode, FileType type) const {
  const FileHandle& parent = current_file->handle;
  SelectedFile child{.handle = {parent.export_root, inode, type},
                     .authorization = current_file->authorization};
  child.handle.snapshot_epoch = parent.snapshot_epoch;
  if (is_snapshot_directory(parent.inode)) {
    child.handle.export_root = parent.find_export_root().value_or(get_export_root());
    const auto& snapshots = get_map().snapshot_catalog.snapshots;
    const auto snapshot = std::ranges::find(snapshots, get_snapshot_tag(inode), &SnapshotInfo::tag);
    // The handles of a snapshot from before feature version 3 must not change.
    if (snapshot != snapshots.end() && snapshot->shard_count > 0)
      child.handle.snapshot_epoch = snapshot->epoch;
  }
  if (type == FileType::kDirectory) {
    const InodeId root = exports_->is_export_root(inode) ? inode : get_live_inode(inode);
    if (exports_->is_export_root(root)) {
      child.handle.export_root = root;
      child.authorization = exports_->authorize_root(root);
    }
    child.handle.snapshot_origin =
        is_snapshot_directory(inode) ? parent.inode : parent.snapshot_origin;
  }
  child.handle.assign_version(parent.version);
  return child;
}

Result<FileHandle> Compound::get_current_handle() const {
  if (!current_file) return make_error(NfsStatus::kNoFileHandle);
  return current_file->handle;
}

Result<FileHandle> Compound::get_current_directory() const {
  ASSIGN_OR_RETURN(const FileHandle handle, get_current_handle());
  RETURN_IF_ERROR(check_is_directory(handle.type));
  return handle;
}

Result<FileHandle> Compound::get_current_regular_file() const {
  ASSIGN_OR_RETURN(const FileHandle handle, get_current_handle());
  RETURN_IF_ERROR(check_is_regular_file(handle.type));
  return handle;
}

Task<Result<Attributes>> Compound::read_current_attributes() {
  CO_ASSIGN_OR_RETURN(const FileHandle handle, get_current_handle());
  if (handle.is_pseudo_directory()) {
    co_return make_pseudo_attributes(handle.inode, exports_version_);
  }
  std::optional<Attributes>& attributes = current_file->attributes;
  // Linux repeats a system call whose mutation has succeeded if the attributes are then missing.
  const std::optional<Attributes> changed =
      last_mutation_index_ != 0 && index_ > first_mutation_index_ ? attributes : std::nullopt;
  if (!attributes || attributes->has_partial_times) {
    const Result<Attributes> current = co_await call_gateway(GetAttributesRequest{handle.inode});
    if (changed && has_error(current, ErrorCode::kStaleInode)) co_return *changed;
    CO_ASSIGN_OR_RETURN(attributes, current);
  }
  if (handle.type == FileType::kDirectory) {
    // Unlike a file, a directory cannot be held open, so it ends with its removal.
    if (attributes->link_count == 0 && changed) co_return *(attributes = changed);
    if (attributes->link_count == 0) co_return make_error(NfsStatus::kStale);
    services_.directory_changes.record_attributes(*attributes);
  }
  co_return *attributes;
}

Result<NfsStateId> Compound::resolve_state(const NfsStateId& state) const {
  if (state != kCurrentStateId) return state;
  if (!current_file || !current_file->state) return make_error(NfsStatus::kBadStateId);
  return *current_file->state;
}

Result<NfsStateId> Compound::resolve_file_state(const NfsStateId& state) const {
  ASSIGN_OR_RETURN(const FileHandle handle, get_current_handle());
  ASSIGN_OR_RETURN(const NfsStateId resolved, resolve_state(state));
  if (resolved.inode != handle.inode) return make_error(NfsStatus::kBadStateId);
  return resolved;
}

Attributes make_pseudo_attributes(InodeId id, MapVersion version) {
  return {.inode = id,
          .type = FileType::kDirectory,
          .mode = kPseudoDirectoryMode,
          .link_count = 1,
          .change_counter = version.value};
}

Status check_is_directory(FileType type) {
  if (type == FileType::kDirectory) return {};
  return make_error(type == FileType::kSymlink ? NfsStatus::kSymlink : NfsStatus::kNotDirectory);
}

Status check_is_regular_file(FileType type) {
  if (type == FileType::kRegular) return {};
  if (type == FileType::kDirectory) return make_error(NfsStatus::kIsDirectory);
  return make_error(type == FileType::kSymlink ? NfsStatus::kSymlink : NfsStatus::kWrongType);
}

Result<EntryName> make_entry_name(const FileHandle& directory, std::string_view name) {
  const Status status = check_name(name);
  if (status) return EntryName{directory.inode, std::string(name)};
  if (name.empty() || has_error(status, ErrorCode::kNameTooLong)) return make_error(status.error());
  return make_error(name == "." || name == ".." ? NfsStatus::kBadName : NfsStatus::kBadCharacter);
}

NfsStatus convert_to_nfs_status(const Error& error) {
  switch (error.code) {
    case ErrorCode::kNotPermitted:
      return NfsStatus::kNotPermitted;
    case ErrorCode::kNotFound:
      return NfsStatus::kNotFound;
    case ErrorCode::kAccessDenied:
      return NfsStatus::kAccessDenied;
    case ErrorCode::kAlreadyExists:
      return NfsStatus::kAlreadyExists;
    case ErrorCode::kNotDirectory:
      return NfsStatus::kNotDirectory;
    case ErrorCode::kIsDirectory:
      return NfsStatus::kIsDirectory;
    case ErrorCode::kInvalidArgument:
      return NfsStatus::kInvalidArgument;
    case ErrorCode::kFileTooLarge:
      return NfsStatus::kFileTooLarge;
    case ErrorCode::kNoSpace:
    case ErrorCode::kTooManyLocks:
      return NfsStatus::kNoSpace;
    case ErrorCode::kQuotaExceeded:
      return NfsStatus::kQuotaExceeded;
    case ErrorCode::kReadOnly:
      return NfsStatus::kReadOnly;
    case ErrorCode::kTooManyLinks:
      return NfsStatus::kTooManyLinks;
    case ErrorCode::kNameTooLong:
    case ErrorCode::kOutOfRange:
      return NfsStatus::kNameTooLong;
    case ErrorCode::kNotEmpty:
      return NfsStatus::kNotEmpty;
    case ErrorCode::kStaleInode:
      return NfsStatus::kStale;
    case ErrorCode::kNotSupported:
      return NfsStatus::kNotSupported;
    case ErrorCode::kNoAttribute:
      return NfsStatus::kNoExtendedAttribute;
    case ErrorCode::kValueTooLarge:
      return NfsStatus::kExtendedAttributeTooBig;
    case ErrorCode::kBeyondEndOfFile:
      return NfsStatus::kNoSuchDevice;
    default:
      return find_nfs_status(error).value_or(NfsStatus::kIoError);
  }
}

}  // namespace reelfs::nfs
