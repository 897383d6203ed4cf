// The mutations of directory entries, other than OPEN.
#include <sys/sysmacros.h>

#include "nfs/attribute_codec.h"
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

// For clients that send no mode.
constexpr uint16_t kDefaultFileMode = 0644;
constexpr uint16_t kDefaultDirectoryMode = 0755;

Result<FileType> convert_created_type(ObjectType type) {
  switch (type) {
    case ObjectType::kDirectory:
      return FileType::kDirectory;
    case ObjectType::kBlockDevice:
      return FileType::kBlockDevice;
    case ObjectType::kCharacterDevice:
      return FileType::kCharacterDevice;
    case ObjectType::kSymlink:
      return FileType::kSymlink;
    case ObjectType::kSocket:
      return FileType::kSocket;
    case ObjectType::kFifo:
      return FileType::kFifo;
    default:
      return make_error(NfsStatus::kBadType);
  }
}

Result<EntryName> make_writable_entry(Compound& compound, std::string_view name) {
  ASSIGN_OR_RETURN(const FileHandle directory, compound.get_current_directory());
  ASSIGN_OR_RETURN(EntryName entry, make_entry_name(directory, name));
  compound.defer_refusal(compound.check_export_is_writable());
  return entry;
}

// Like make_writable_entry. As in Linux, NFS4ERR_EXIST takes precedence over NFS4ERR_ROFS.
Task<Result<EntryName>> make_new_entry(Compound& compound, std::string_view name) {
  CO_ASSIGN_OR_RETURN(EntryName entry, make_writable_entry(compound, name));
  Status refusal = compound.take_refusal();
  if (has_nfs_status(refusal, NfsStatus::kReadOnly)) {
    const std::optional<SelectedFile> directory = compound.current_file;
    const Status lookup = co_await execute_operation(compound, LookupOperation{name});
    compound.current_file = directory;
    if (metadata::has_transient_error(lookup)) co_return make_error(lookup.error());
    if (lookup) refusal = make_error(NfsStatus::kAlreadyExists);
  }
  compound.defer_refusal(std::move(refusal));
  co_return entry;
}

// Returns the saved handle, which must be in the export of the current one.
Result<FileHandle> get_source_handle(Compound& compound) {
  if (!compound.saved_file || !compound.current_file) return make_error(NfsStatus::kNoFileHandle);
  const FileHandle& source = compound.saved_file->handle;
  if (source.is_pseudo_directory() != compound.current_file->handle.is_pseudo_directory())
    return make_error(NfsStatus::kCrossDevice);
  if (!source.is_pseudo_directory() &&
      !compound.saved_file->authorization.has_root(compound.get_export_root()))
    compound.defer_refusal(make_error(NfsStatus::kCrossDevice));
  return source;
}

// Sends `request`, which changes one entry, and appends its change_info4.
template <typename Request>
Task<Result<typename Request::Response>> change_entry(Compound& compound, Request request) {
  const InodeId directory = request.entry.directory;
  request.id = compound.make_request_id(OperationPhase::kExecute);
  request.credentials = compound.get_credentials();
  const std::optional<uint64_t> before = co_await read_counter_before(compound, directory);
  CO_ASSIGN_OR_RETURN(auto response, co_await compound.call_gateway(std::move(request)));
  compound.get_output().write_values(
      co_await compound.get_services().directory_changes.describe_change(directory, before, 1));
  co_return response;
}

}  // namespace

// A counter that is read for a resend may already include the mutation.
Task<std::optional<uint64_t>> read_counter_before(Compound& compound, InodeId directory) {
  if (compound.may_be_resend()) co_return std::nullopt;
  co_return co_await compound.get_services().directory_changes.read_counter_before(
      directory, compound.follows_other_lane());
}

void move_initial_attributes(AttributeChanges& initial, CreateRequest& request) {
  SetAttributesRequest& changes = initial.request;
  request.umasked_bits = initial.umasked_bits;
  const bool is_directory = request.type == FileType::kDirectory;
  request.mode = std::exchange(changes.mode, {})
                     .value_or(is_directory ? kDefaultDirectoryMode : kDefaultFileMode);
  request.access_time = std::exchange(changes.access_time, {}).value_or(TimeUpdate()).time;
  request.modification_time =
      std::exchange(changes.modification_time, {}).value_or(TimeUpdate()).time;
  if (changes.size == 0) changes.size.reset();
}

Task<Status> apply_remaining_attributes(Compound& compound, SetAttributesRequest changes,
                                        Attributes& created, Bitmap& set_attributes) {
  if (!has_attribute_changes(changes)) co_return Status();
  const Result<Attributes> changed =
      co_await finish_attribute_changes(compound, std::move(changes), created.inode);
  if (is_final_refusal(changed)) {
    set_attributes =
        set_attributes & ~Bitmap{Attribute::kSize, Attribute::kOwner, Attribute::kOwnerGroup};
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(created, changed);
  co_return Status();
}

Task<Result<Attributes>> finish_attribute_changes(Compound& compound, SetAttributesRequest changes,
                                                  InodeId inode) {
  changes.id = compound.make_request_id(OperationPhase::kFinish);
  changes.credentials = compound.get_credentials();
  changes.inode = inode;
  if (changes.size) {
    changes.token =
        gateway::issue_open_token(compound.get_map(), compound.get_client(), inode, kAccessWrite);
  }
  return compound.call_gateway(std::move(changes));
}

Task<Status> execute_operation(Compound& compound, const CreateOperation& operation) {
  CreateRequest request{
      .device_number = makedev(operation.device.major_number, operation.device.minor_number),
      .symlink_target = std::string(operation.symlink_target)};
  CO_ASSIGN_OR_RETURN(request.entry, co_await make_new_entry(compound, operation.name));
  CO_ASSIGN_OR_RETURN(request.type, convert_created_type(operation.type));
  CO_ASSIGN_OR_RETURN(AttributeChanges initial,
                      co_await resolve_initial_attributes(compound, operation.attributes));
  move_initial_attributes(initial, request);
  SetAttributesRequest& changes = initial.request;
  if (changes.size || (request.type == FileType::kSymlink && request.symlink_target.empty())) {
    co_return make_error(NfsStatus::kInvalidArgument);
  }
  CO_ASSIGN_OR_RETURN(CreateResponse created, co_await change_entry(compound, std::move(request)));
  Attributes& attributes = created.attributes;
  Bitmap set_attributes = operation.attributes.attributes;
  CO_RETURN_IF_ERROR(co_await apply_remaining_attributes(compound, std::move(changes), attributes,
                                                         set_attributes));
  // The link count, size and change counter of a directory come from its partition.
  attributes.has_partial_times = attributes.type == FileType::kDirectory;
  compound.current_file = compound.make_child_file(attributes.inode, attributes.type);
  compound.current_file->attributes = attributes;
  compound.get_output().write_values(set_attributes);
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const LinkOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle source, get_source_handle(compound));
  LinkRequest request{.inode = source.inode};
  CO_ASSIGN_OR_RETURN(request.entry, co_await make_new_entry(compound, operation.name));
  if (source.type == FileType::kDirectory) co_return make_error(NfsStatus::kIsDirectory);
  CO_RETURN_IF_ERROR(co_await change_entry(compound, std::move(request)));
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const RemoveOperation& operation) {
  RemoveRequest request{.kind = RemoveKind::kAny};
  CO_ASSIGN_OR_RETURN(request.entry, make_writable_entry(compound, operation.name));
  CO_RETURN_IF_ERROR(co_await change_entry(compound, std::move(request)));
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const RenameOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle source_directory, get_source_handle(compound));
  CO_RETURN_IF_ERROR(check_is_directory(source_directory.type));
  RenameRequest request{compound.make_request_id(OperationPhase::kExecute),
                        compound.get_credentials()};
  CO_ASSIGN_OR_RETURN(request.entry, make_writable_entry(compound, operation.destination_name));
  CO_ASSIGN_OR_RETURN(request.source, make_entry_name(source_directory, operation.source_name));

  std::vector<InodeId> directories{request.source.directory};
  if (request.entry.directory != directories.front())
    directories.push_back(request.entry.directory);
  std::vector<std::optional<uint64_t>> counters;
  for (const InodeId directory : directories) {
    counters.push_back(co_await read_counter_before(compound, directory));
  }
  CO_RETURN_IF_ERROR(co_await compound.call_gateway(std::move(request)));
  // A rename changes two entries.
  const uint64_t change_count = 2 / directories.size();
  std::vector<Task<ChangeInfo>> reads;
  for (size_t index = 0; index < directories.size(); ++index) {
    reads.push_back(compound.get_services().directory_changes.describe_change(
        directories[index], counters[index], change_count));
  }
  const std::vector<ChangeInfo> changes = co_await wait_for_all(std::move(reads));
  compound.get_output().write_values(RenameOperation::Response{changes.front(), changes.back()});
  co_return Status();
}

}  // namespace reelfs::nfs
