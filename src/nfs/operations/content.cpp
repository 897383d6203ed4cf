// File data. Every write is stable when it is answered, so the write verifier never changes.
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

// Leaves room for the results that follow the data.
constexpr size_t kReadReplyOverhead = 256;

// A client may read a file that it has opened for writing, to fill a partly written page.
bool allows_access(uint32_t granted_access, uint32_t share_access) {
  return share_access == kNfsShareRead || (granted_access & share_access) != 0;
}

// Asks the home shard for each transfer, because any lane may have closed or downgraded the state.
Task<Result<uint32_t>> fetch_share_access(Compound& compound, NfsStateId state) {
  CO_ASSIGN_OR_RETURN(const auto accesses, co_await compound.call_home(home::CheckStatesRequest{
                                               compound.get_client(), {state}}));
  co_return accesses.at(0);
}

// Reads while the home shard checks `state`, and discards the data unless that allows reading.
Task<Result<ReadResponse>> read_with_state(Compound& compound, ReadRequest request,
                                           NfsStateId state) {
  if (state != kAnonymousStateId && state != kBypassStateId) {
    request.token = gateway::issue_open_token(compound.get_map(), compound.get_client(),
                                              request.inode, kAccessRead);
    const Future<Result<ReadResponse>> response;
    TaskScope read;
    read.spawn_task(complete_future(compound.call_gateway(request), response));
    CO_ASSIGN_OR_RETURN(request.token, co_await authorize_state(compound, state, kNfsShareRead));
    if (request.token) co_return co_await response.take_value();
  }
  co_return co_await compound.call_gateway(std::move(request));
}

}  // namespace

Task<Result<std::optional<OpenToken>>> authorize_state(Compound& compound, NfsStateId state,
                                                       uint32_t share_access) {
  if (state == kAnonymousStateId || state == kBypassStateId) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(state, compound.resolve_file_state(state));
  Result<uint32_t> access = co_await fetch_share_access(compound, state);
  // The compound may go on to close the state.
  if (compound.has_later_mutation())
    access = co_await compound.record_first_result(std::move(access));
  CO_RETURN_IF_ERROR(access);
  if (share_access == kNfsShareWrite && (*access & home::kWritesAreFenced) != 0)
    co_return make_error(NfsStatus::kIoError);
  if (!allows_access(*access, share_access)) co_return make_error(NfsStatus::kOpenMode);
  if ((*access & share_access) == 0) co_return std::nullopt;
  co_return gateway::issue_open_token(compound.get_map(), compound.get_client(), state.inode,
                                      share_access == kNfsShareRead ? kAccessRead : kAccessWrite);
}

Task<Result<std::optional<OpenToken>>> authorize_write(Compound& compound, NfsStateId state) {
  compound.defer_refusal(compound.check_export_is_writable());
  auto token = co_await authorize_state(compound, state, kNfsShareWrite);
  if (!is_final_refusal(token)) co_return token;
  compound.defer_refusal(make_error(std::move(token.error())));
  co_return std::nullopt;
}

Task<Status> fence_anonymous_write(Compound& compound, NfsStateId state, bool is_truncation) {
  if (state != kAnonymousStateId || compound.get_map().feature_version < kFeatureVersion5)
    co_return Status();
  state.inode = compound.current_file->handle.inode;
  const Result<uint32_t> access = co_await fetch_share_access(compound, state);
  if (!access && !is_final_refusal(access)) co_return make_error(access.error());
  if (access ? (*access & home::kWritesAreFenced) != 0
             : !is_truncation && has_nfs_status(access, NfsStatus::kIoError))
    compound.defer_refusal(make_error(NfsStatus::kIoError));
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const ReadOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_regular_file());
  ReadRequest request{.credentials = compound.get_credentials(),
                      .inode = file.inode,
                      .offset = std::min(operation.offset, kMaximumFileSize),
                      .length = std::min(operation.length, kMaximumTransferSize)};
  CO_ASSIGN_OR_RETURN(const ReadResponse response,
                      co_await read_with_state(compound, request, operation.state));
  const bool is_end_of_file = request.offset + response.data.size() >= response.file_size;
  compound.get_output().reserve_space(response.data.size() + kReadReplyOverhead);
  compound.get_output().write_values(
      ReadOperation::Response{is_end_of_file, response.data.get_view()});
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const WriteOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_regular_file());
  if (operation.stability > Stability::kFileSync) co_return make_error(NfsStatus::kBadXdr);
  WriteRequest request{
      .credentials = compound.get_credentials(),
      .inode = file.inode,
      .offset = operation.offset,
      .data = compound.share_bytes(operation.data.substr(0, kMaximumTransferSize))};
  const auto length = static_cast<uint32_t>(request.data.size());
  CO_ASSIGN_OR_RETURN(request.token, co_await authorize_write(compound, operation.state));
  CO_RETURN_IF_ERROR(co_await fence_anonymous_write(compound, operation.state));
  request.id = compound.make_request_id(OperationPhase::kExecute);
  CO_ASSIGN_OR_RETURN(const WriteResponse response,
                      co_await compound.call_gateway(std::move(request)));
  compound.current_file->attributes = response.attributes;
  compound.get_output().write_values(
      WriteOperation::Response{length, Stability::kFileSync, compound.get_map().cluster_id.value});
  co_return Status();
}

Status execute_operation(Compound& compound, const CommitOperation& /*operation*/) {
  RETURN_IF_ERROR(compound.get_current_regular_file());
  compound.get_output().write_values(compound.get_map().cluster_id);
  return {};
}

Task<Status> execute_operation(Compound& compound, const ReadLinkOperation& /*operation*/) {
  CO_ASSIGN_OR_RETURN(const FileHandle handle, compound.get_current_handle());
  if (handle.type != FileType::kSymlink) co_return make_error(NfsStatus::kWrongType);
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await compound.call_gateway(ReadSymlinkRequest{handle.inode}));
  compound.get_output().write_values(target);
  co_return Status();
}

}  // namespace reelfs::nfs
