// The current file of a COMPOUND, and the protocol's errors for files and names.
#include "metadata/links/messages.h"
#include "nfs/compound.h"

namespace reelfs::nfs {
namespace {

constexpr uint16_t kPseudoDirectoryMode = 0555;

bool is_operation_of_open_file(const Operation& operation) {
  using enum Opcode;
  const auto requires_open = [](const NfsStateId& state) {
    return state != kAnonymousStateId && state != kBypassStateId;
  };
  if (const auto* const read = std::get_if<ReadOperation>(&operation))
    return requires_open(read->state);
  if (const auto* const write = std::get_if<WriteOperation>(&operation))
    return requires_open(write->state);
  return is_one_of(get_opcode(operation),
                   {kGetAttributes, kCommit, kLock, kUnlock, kDowngradeOpen, kClose});
}

// Linux sends no state id for fchmod, futimens or fsetxattr.
bool is_operation_of_writable_descriptor(const Operation& operation) {
  using enum Opcode;
  return is_operation_of_open_file(operation) ||
         is_one_of(get_opcode(operation), {kSetAttributes, kAllocate, kDeallocate,
                                           kSetExtendedAttribute, kRemoveExtendedAttribute});
}

}  // namespace

Task<Result<InodeId>> Compound::find_export_root(InodeId directory) {
  const auto find_ancestor = [this, directory] {
    return services_.gateway.get_ancestor_finder().find_ancestor(
        directory, [this](InodeId ancestor) { return exports_->is_export_root(ancestor); });
  };
  CO_ASSIGN_OR_RETURN(const std::optional<InodeId> root,
                      co_await retry_transient_errors(find_ancestor));
  if (!root || exports_->find_rules(*root) == nullptr) co_return make_error(NfsStatus::kStale);
  co_return *root;
}

// An inode other than an existing directory is taken to be below the export root in its handle.
Task<Result<InodeId>> Compound::find_covering_root(FileHandle handle) {
  if (exports_->has_only_root_export()) co_return kRootInode;
  // Nothing moves inside an exported snapshot.
  if (is_snapshot_inode(handle.export_root) && exports_->find_rules(handle.export_root) != nullptr)
    co_return handle.export_root;
  auto root = co_await find_export_root(handle.type == FileType::kDirectory ? handle.inode
                                                                            : handle.export_root);
  if (has_error(root, ErrorCode::kNotDirectory))
    root = co_await find_export_root(handle.export_root);
  if (has_error(root, ErrorCode::kNotDirectory)) co_return make_error(NfsStatus::kStale);
  co_return root;
}

Task<Result<std::optional<InodeId>>> Compound::find_link_root(FileHandle handle) {
  const auto read_directory = [&] {
    return call_shard(services_.router, get_home_shard(handle.inode),
                      metadata::ReadLinkDirectoryRequest{handle.inode});
  };
  CO_ASSIGN_OR_RETURN(InodeId directory, co_await read_directory());
  Result<InodeId> root;
  for (InodeId previous_directory; directory != InodeId() && directory != previous_directory;) {
    const InodeId previous_root = root.value_or(InodeId());
    root = co_await find_export_root(directory);
    if (root == handle.export_root || root == previous_root || metadata::has_transient_error(root))
      co_return root;
    // The file may have left `directory` before that was moved or removed.
    previous_directory = directory;
    CO_ASSIGN_OR_RETURN(directory, co_await read_directory());
  }
  if (directory == InodeId() || has_error(root, ErrorCode::kNotDirectory)) co_return std::nullopt;
  if (root) co_return root;
  CO_ASSIGN_OR_RETURN(const bool is_open,
                      co_await call_home(home::HasOpenRequest{get_client(), handle.inode}));
  if (is_open) co_return std::nullopt;
  co_return root;
}

// The export around the file applies. An open file also keeps the rights of its handle's export,
// because the client discards its buffered data after a refused WRITE.
Task<Result<SelectedFile>> Compound::resolve_regular_file(FileHandle handle) {
  Result<InodeId> root = co_await find_covering_root(handle);
  if (metadata::has_transient_error(root)) co_return make_error(root.error());
  const auto later_operations = std::span(call_.operations).subspan(index_ + 1);
  const bool is_handle_writable = root && !exports_->find_rules(*root)->is_read_only;
  const bool is_allowed_by_handle =
      root && std::ranges::all_of(later_operations, is_operation_of_open_file) &&
      (is_handle_writable || !has_later_operation(Opcode::kWrite));
  std::optional<InodeId> link_root;
  if (!is_allowed_by_handle) {
    CO_ASSIGN_OR_RETURN(link_root, co_await find_link_root(handle));
  }
  if (is_handle_writable && link_root && exports_->find_rules(*link_root)->is_read_only &&
      std::ranges::all_of(later_operations, is_operation_of_writable_descriptor)) {
    CO_ASSIGN_OR_RETURN(
        const bool is_open_for_writing,
        co_await call_home(home::HasOpenRequest{get_client(), handle.inode, kNfsShareWrite}));
    if (is_open_for_writing) link_root.reset();
  }
  if (link_root) root = *link_root;
  CO_RETURN_IF_ERROR(root);
  co_return SelectedFile{.handle = handle,
                         .covering_root = *root,
                         .handle_root = *root,
                         .has_link_directory = link_root.has_value()};
}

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
  if (handle.type == FileType::kRegular && !is_snapshot_inode(handle.inode) &&
      !exports_->has_only_root_export()) {
    co_return co_await resolve_regular_file(handle);
  }
  CO_ASSIGN_OR_RETURN(file.covering_root, co_await find_covering_root(handle));
  if (handle.type != FileType::kDirectory) {
    file.handle_root = file.covering_root;
  } else if (file.covering_root != handle.export_root) {
    const FileHandle root{handle.export_root, handle.export_root};
    CO_ASSIGN_OR_RETURN(file.handle_root, co_await find_covering_root(root));
  }
  co_return file;
}

Task<Status> Compound::select_file(FileHandle handle) {
  const Result<SelectedFile> file = co_await resolve_handle(handle);
  if (metadata::has_transient_error(file)) co_return make_error(file.error());
  if (!file) CO_RETURN_IF_ERROR(refuse_access(file.error()));
  current_file = file.value_or(SelectedFile{handle});
  co_return Status();
}

// An entry inherits the export root of its parent's handle, which is also its file system id. The
// handle of a file must not depend on the exports: a client caches each handle's size separately,
// so appends through two handles overwrite each other.
SelectedFile Compound::make_child_file(InodeId inode, FileType type) const {
  const FileHandle& parent = current_file->handle;
  SelectedFile child{.handle = {parent.export_root, inode, type},
                     .covering_root = current_file->covering_root,
                     .handle_root = current_file->handle_root};
  child.handle.snapshot_epoch = parent.snapshot_epoch;
  if (is_snapshot_directory(parent.inode)) {
    const auto& snapshots = get_map().snapshot_catalog.snapshots;
    const auto snapshot = std::ranges::find(snapshots, get_snapshot_tag(inode), &SnapshotInfo::tag);
    // The handles of a snapshot from before feature version 3 must not change.
    if (snapshot != snapshots.end() && snapshot->shard_count > 0)
      child.handle.snapshot_epoch = snapshot->epoch;
  }
  if (type != FileType::kDirectory) return child;
  if (exports_->is_export_root(get_live_inode(inode)))
    child.covering_root = child.handle_root = child.handle.export_root = get_live_inode(inode);
  child.handle.snapshot_origin =
      is_snapshot_directory(inode) ? parent.inode : parent.snapshot_origin;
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

// A directory allows no more than the handles of its files, or else OPEN could truncate a file that
// the client then cannot write.
ExportRules Compound::get_export_rules() const {
  const ExportRules* const covering_rules = exports_->find_rules(current_file->covering_root);
  const ExportRules* const handle_rules = exports_->find_rules(current_file->handle_root);
  if (covering_rules == nullptr || handle_rules == nullptr) return {};
  ExportRules rules = *handle_rules;
  rules.is_read_only |= covering_rules->is_read_only;
  rules.squashes_root |= covering_rules->squashes_root;
  rules.resolves_groups |= covering_rules->resolves_groups;
  return rules;
}

Credentials Compound::get_credentials() const {
  Credentials credentials = call_.credentials;
  const ExportRules rules = get_export_rules();
  const auto& groups = rules.squashes_root ? squashed_groups_ : resolved_groups_;
  if (rules.resolves_groups && groups) credentials.supplementary_groups = *groups;
  if (rules.squashes_root) squash_root(credentials);
  return credentials;
}

Status Compound::check_export_is_writable() const {
  return get_export_rules().is_read_only || is_snapshot_inode(current_file->handle.inode)
             ? make_error(NfsStatus::kReadOnly)
             : Status();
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
