#include "nfs_client/operations.h"

#include "nfs/wire/file_operations.h"
#include "nfs/wire/state_operations.h"

namespace reelfs::nfs_client {
namespace {

using nfs::Attribute;
using nfs::GetAttributesOperation;
using nfs::GetHandleOperation;
using nfs::PutHandleOperation;
using nfs::SaveHandleOperation;
using enum Attribute;

constexpr GetAttributesOperation kGetAllAttributes{
    {kType, kChange, kSize, kFileSystemId, kFileId, kMode, kLinkCount, kOwner, kOwnerGroup,
     kRawDevice, kSpaceUsed, kAccessTime, kMetadataTime, kModificationTime, kMountedOnFileId}};
constexpr GetAttributesOperation kGetCacheAttributes{
    {kChange, kSize, kSpaceUsed, kMetadataTime, kModificationTime}};
constexpr nfs::AccessOperation kGetFileAccess{
    nfs::AccessOperation::kRead | nfs::AccessOperation::kModify | nfs::AccessOperation::kExtend |
    nfs::AccessOperation::kExecute};
FileType convert_to_file_type(nfs::ObjectType type) {
  if (type == nfs::ObjectType::kDirectory) return FileType::kDirectory;
  return type == nfs::ObjectType::kSymlink ? FileType::kSymlink : FileType::kRegular;
}

nfs::RangeLockType convert_to_range_lock_type(LockType type, bool is_blocking) {
  using enum nfs::RangeLockType;
  if (type == LockType::kShared) return is_blocking ? kBlockingRead : kRead;
  return is_blocking ? kBlockingWrite : kWrite;
}

// Reads the first values of kGetAllAttributes.
Result<FileAttributes> read_attributes(CompoundReply& reply) {
  ASSIGN_OR_RETURN(const nfs::AttributeList list, reply.read_result<GetAttributesOperation>());
  nfs::ObjectType type{};
  uint64_t ignored = 0;
  uint32_t mode = 0;
  FileAttributes attributes;
  nfs::XdrDecoder decoder(list.values);
  decoder.transfer_values(type, attributes.change_counter, attributes.size, ignored, ignored,
                          attributes.inode, mode, attributes.link_count);
  if (!decoder.is_valid() || list.attributes != kGetAllAttributes.attributes) {
    return make_error(ErrorCode::kCorruptData, "GETATTR did not return the requested attributes");
  }
  attributes.type = convert_to_file_type(type);
  attributes.mode = mode;
  return attributes;
}

// Reads the results of GETFH, `Operations` and GETATTR.
template <typename... Operations>
Result<Object> read_object(CompoundReply& reply) {
  ASSIGN_OR_RETURN(const std::string_view handle, reply.read_result<GetHandleOperation>());
  if (reply.get_status() == NfsStatus::kStale) return make_error(ErrorCode::kConflict);
  RETURN_IF_ERROR(reply.skip_results<Operations...>());
  ASSIGN_OR_RETURN(const FileAttributes attributes, read_attributes(reply));
  return Object{FileHandle(handle), attributes};
}

// Returns the reply positioned after the result of PUTFH.
template <typename... Operations>
Task<Result<CompoundReply>> call_on_handle(Session& session, std::string_view handle,
                                           Operations... operations) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await session.call_operations(PutHandleOperation{handle}, operations...));
  CO_RETURN_IF_ERROR(reply.skip_results<PutHandleOperation>());
  co_return reply;
}

template <typename... Operations>
Task<Status> run_on_handle(Session& session, std::string_view handle, Operations... operations) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply, co_await call_on_handle(session, handle, operations...));
  co_return reply.template skip_results<Operations...>();
}

Task<Result<OpenFile>> send_open(Session& session, std::string_view handle, nfs::OpenOperation open,
                                 std::string_view open_owner = "open owner") {
  open.owner = {session.get_client_id(), open_owner};
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, handle, open, GetHandleOperation{},
                                              kGetFileAccess, kGetAllAttributes));
  CO_ASSIGN_OR_RETURN(const auto opened, reply.read_result<nfs::OpenOperation>());
  CO_ASSIGN_OR_RETURN(Object object, read_object<nfs::AccessOperation>(reply));
  co_return OpenFile{std::move(object), opened.state, opened.change};
}

// The sequence 0 stands for the current one.
NfsStateId get_io_state(const OpenFile& file) {
  NfsStateId state = file.lock_state.value_or(file.state);
  state.sequence = 0;
  return state;
}

}  // namespace

Task<Result<Object>> look_up_root(Session& session) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await session.call_operations(nfs::PutRootHandleOperation{},
                                                       GetHandleOperation{}, kGetAllAttributes));
  CO_RETURN_IF_ERROR(reply.skip_results<nfs::PutRootHandleOperation>());
  co_return read_object(reply);
}

Task<Result<Object>> look_up_entry(Session& session, Entry entry) {
  CO_ASSIGN_OR_RETURN(
      CompoundReply reply,
      co_await call_on_handle(session, entry.directory, nfs::LookupOperation{entry.name},
                              GetHandleOperation{}, kGetAllAttributes));
  CO_RETURN_IF_ERROR(reply.skip_results<nfs::LookupOperation>());
  co_return read_object(reply);
}

Task<Result<Object>> create_object(Session& session, Entry entry, FileType type, uint16_t mode,
                                   std::string_view symlink_target) {
  if (type == FileType::kRegular) {
    CO_ASSIGN_OR_RETURN(OpenFile file, co_await create_file(session, entry, mode));
    CO_RETURN_IF_ERROR(co_await close_file(session, file));
    co_return std::move(file.object);
  }
  const std::string values = nfs::encode_xdr(uint32_t{mode});
  const nfs::CreateOperation create{
      .type = type == FileType::kSymlink ? nfs::ObjectType::kSymlink : nfs::ObjectType::kDirectory,
      .symlink_target = symlink_target,
      .name = entry.name,
      .attributes = {{kMode}, values}};
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, entry.directory, create,
                                              GetHandleOperation{}, kGetAllAttributes));
  CO_RETURN_IF_ERROR(reply.skip_results<nfs::CreateOperation>());
  co_return read_object(reply);
}

Task<Result<FileAttributes>> get_attributes(Session& session, std::string_view handle) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, handle, kGetAllAttributes));
  co_return read_attributes(reply);
}

Task<Result<uint64_t>> query_access(Session& session, std::string_view handle) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply, co_await call_on_handle(session, handle, kGetFileAccess,
                                                                   kGetCacheAttributes));
  CO_RETURN_IF_ERROR(reply.skip_results<nfs::AccessOperation>());
  CO_ASSIGN_OR_RETURN(const nfs::AttributeList list, reply.read_result<GetAttributesOperation>());
  co_return nfs::XdrDecoder(list.values).read_value<uint64_t>();
}

Task<Status> change_mode(Session& session, std::string_view handle, uint16_t mode) {
  const std::string values = nfs::encode_xdr(uint32_t{mode});
  const nfs::SetAttributesOperation change{.attributes = {{kMode}, values}};
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, handle, change, kGetAllAttributes));
  co_return reply.skip_results<nfs::SetAttributesOperation>();
}

Task<Result<std::string>> read_symlink(Session& session, std::string_view handle) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, handle, nfs::ReadLinkOperation{}));
  CO_ASSIGN_OR_RETURN(const std::string_view target, reply.read_result<nfs::ReadLinkOperation>());
  co_return std::string(target);
}

Task<Status> link_object(Session& session, std::string_view handle, Entry entry) {
  CO_ASSIGN_OR_RETURN(
      CompoundReply reply,
      co_await call_on_handle(session, handle, SaveHandleOperation{},
                              PutHandleOperation{entry.directory}, nfs::LinkOperation{entry.name},
                              nfs::RestoreHandleOperation{}, kGetAllAttributes));
  co_return reply.skip_results<SaveHandleOperation, PutHandleOperation, nfs::LinkOperation>();
}

Task<Status> remove_entry(Session& session, Entry entry) {
  return run_on_handle(session, entry.directory, nfs::RemoveOperation{entry.name});
}

Task<Status> rename_entry(Session& session, Entry source, Entry destination,
                          nfs::RenameOperation::Response* changes) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, source.directory, SaveHandleOperation{},
                                              PutHandleOperation{destination.directory},
                                              nfs::RenameOperation{source.name, destination.name}));
  CO_RETURN_IF_ERROR(reply.skip_results<SaveHandleOperation, PutHandleOperation>());
  CO_ASSIGN_OR_RETURN(const auto response, reply.read_result<nfs::RenameOperation>());
  if (changes != nullptr) *changes = response;
  co_return Status();
}

Task<Status> list_directory(Session& session, std::string_view handle,
                            absl::FunctionRef<void(std::string_view name, InodeId inode)> visitor,
                            uint32_t page_size) {
  nfs::ReadDirectoryOperation request{
      .name_bytes_hint = page_size, .maximum_size = page_size, .attributes = {kFileId}};
  while (true) {
    CO_ASSIGN_OR_RETURN(CompoundReply reply, co_await call_on_handle(session, handle, request));
    CO_ASSIGN_OR_RETURN(const auto page, reply.read_result<nfs::ReadDirectoryOperation>());
    for (const auto& entry : page.entries) {
      visitor(entry.name, nfs::XdrDecoder(entry.attributes.values).read_value<InodeId>());
      request.cookie = entry.cookie;
    }
    if (page.is_last_page) co_return Status();
    request.cookie_verifier = page.cookie_verifier;
  }
}

// Linux uses the guarded mode for O_EXCL if the session is persistent.
Task<Result<OpenFile>> create_file(Session& session, Entry entry, uint16_t mode) {
  const std::string values = nfs::encode_xdr(uint32_t{mode});
  co_return co_await send_open(session, entry.directory,
                               {.share_access = kNfsShareWrite,
                                .should_create = true,
                                .create_mode = nfs::OpenOperation::CreateMode::kGuarded,
                                .attributes = {{kMode}, values},
                                .name = entry.name});
}

Task<Result<OpenFile>> open_file(Session& session, std::string_view handle, uint32_t share_access) {
  return send_open(session, handle,
                   {.share_access = share_access, .claim = nfs::OpenOperation::Claim::kHandle});
}

Task<Result<OpenFile>> open_entry(Session& session, Entry entry, uint32_t share_access,
                                  std::string_view open_owner) {
  return send_open(session, entry.directory, {.share_access = share_access, .name = entry.name},
                   open_owner);
}

Task<Status> close_file(Session& session, const OpenFile& file, FileAttributes* attributes) {
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, file.object.handle, kGetCacheAttributes,
                                              nfs::CloseOperation{.state = file.state}));
  CO_ASSIGN_OR_RETURN(const nfs::AttributeList list, reply.read_result<GetAttributesOperation>());
  if (attributes != nullptr)
    nfs::XdrDecoder(list.values).transfer_values(attributes->change_counter, attributes->size);
  co_return reply.skip_results<nfs::CloseOperation>();
}

Task<Result<Bytes>> read_data(Session& session, const OpenFile& file, uint64_t offset,
                              uint32_t length) {
  const nfs::ReadOperation read{get_io_state(file), offset, length};
  CO_ASSIGN_OR_RETURN(CompoundReply reply,
                      co_await call_on_handle(session, file.object.handle, read));
  CO_ASSIGN_OR_RETURN(const auto response, reply.read_result<nfs::ReadOperation>());
  co_return reply.share_bytes(response.data);
}

// A stable write syncs the whole file in the servers that this client is used with.
Task<Status> write_data(Session& session, const OpenFile& file, uint64_t offset,
                        std::string_view data, bool is_last) {
  const nfs::WriteOperation write{get_io_state(file), offset,
                                  is_last ? nfs::Stability::kFileSync : nfs::Stability::kUnstable,
                                  data};
  CO_ASSIGN_OR_RETURN(CompoundReply reply, co_await call_on_handle(session, file.object.handle,
                                                                   write, kGetCacheAttributes));
  CO_ASSIGN_OR_RETURN(const auto response, reply.read_result<nfs::WriteOperation>());
  if (response.length == data.size() && response.stability >= write.stability) co_return Status();
  co_return make_error(ErrorCode::kIoError, "WRITE of {} bytes stored {} with the stability {}",
                       data.size(), response.length, static_cast<uint32_t>(response.stability));
}

Task<Status> truncate_file(Session& session, const OpenFile& file, uint64_t size) {
  const std::string values = nfs::encode_xdr(size);
  const nfs::SetAttributesOperation change{.state = get_io_state(file),
                                           .attributes = {{kSize}, values}};
  co_return co_await run_on_handle(session, file.object.handle, change, kGetAllAttributes);
}

Task<Status> set_lock(Session& session, OpenFile& file, FileLock lock, bool is_blocking) {
  const std::string_view handle = file.object.handle;
  const uint64_t length = lock.last_byte - lock.first_byte + 1;
  if (lock.type == LockType::kUnlock) {
    if (!file.lock_state) co_return Status();
    const nfs::UnlockOperation unlock{
        .state = *file.lock_state, .offset = lock.first_byte, .length = length};
    CO_ASSIGN_OR_RETURN(CompoundReply reply, co_await call_on_handle(session, handle, unlock));
    CO_ASSIGN_OR_RETURN(file.lock_state, reply.read_result<nfs::UnlockOperation>());
    co_return Status();
  }
  const nfs::LockOperation request{.type = convert_to_range_lock_type(lock.type, is_blocking),
                                   .offset = lock.first_byte,
                                   .length = length,
                                   .is_new_owner = !file.lock_state,
                                   .state = file.lock_state.value_or(file.state),
                                   .owner = {session.get_client_id(), "lock owner"}};
  CO_ASSIGN_OR_RETURN(CompoundReply reply, co_await call_on_handle(session, handle, request));
  CO_ASSIGN_OR_RETURN(file.lock_state, reply.read_result<nfs::LockOperation>());
  co_return Status();
}

}  // namespace reelfs::nfs_client
