// Holes and server-side copies.
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

Task<Status> change_allocation(Compound& compound, const AllocateOperation& range, bool is_hole) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_regular_file());
  CO_RETURN_IF_ERROR(compound.check_export_is_writable());
  AllocateRequest request{.credentials = compound.get_credentials(),
                          .inode = file.inode,
                          .offset = range.offset,
                          .length = range.length,
                          .keeps_size = is_hole,
                          .zeroes_range = is_hole};
  CO_ASSIGN_OR_RETURN(request.token,
                      co_await authorize_state(compound, range.state, kNfsShareWrite));
  request.id = compound.make_request_id(Step::kExecute);
  CO_ASSIGN_OR_RETURN(compound.current_file->attributes,
                      co_await compound.call_gateway(std::move(request)));
  co_return Status();
}

// Returns a read of the whole range that `operation` copies from the current file.
Task<Result<ReadRequest>> plan_source_read(Compound& compound, const CopyOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_regular_file());
  ReadRequest request{.credentials = compound.get_credentials(),
                      .inode = file.inode,
                      .offset = operation.source_offset};
  CO_ASSIGN_OR_RETURN(request.token, co_await authorize_state(compound, operation.source_state,
                                                              kNfsShareRead, Step::kSettle));
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await compound.read_current_attributes());
  if (request.offset > attributes.size) co_return make_error(NfsStatus::kInvalidArgument);
  request.length = std::min({attributes.size - request.offset, CopyOperation::kMaximumLength,
                             operation.length == 0 ? kMaximumFileSize : operation.length});
  co_return request;
}

// Returns the copied length. A piece that a truncation has shortened is not written, so the reply
// that a resend finds for a write is always that of a whole piece.
Task<Result<uint64_t>> copy_range(Compound& compound, ReadRequest source,
                                  WriteRequest destination) {
  std::vector<Task<Result<ReadResponse>>> reads;
  const auto get_piece_length = [&](uint32_t offset) {
    return std::min(source.length - offset, kMaximumTransferSize);
  };
  for (uint32_t offset = 0; offset < source.length; offset += kMaximumTransferSize) {
    ReadRequest piece = source;
    piece.offset += offset;
    piece.length = get_piece_length(offset);
    reads.push_back(compound.call_gateway(std::move(piece)));
  }
  uint32_t copied_length = 0;
  for (Result<ReadResponse>& piece : co_await wait_for_all(std::move(reads))) {
    CO_RETURN_IF_ERROR(piece);
    const uint32_t length = get_piece_length(copied_length);
    if (piece->data.size() < length) break;
    WriteRequest request = destination;
    request.id = compound.make_request_id(Step::kExecute, copied_length / kMaximumTransferSize);
    request.offset = *destination.offset + copied_length;
    request.data = std::move(piece->data);
    const Result<WriteResponse> response = co_await compound.call_gateway(std::move(request));
    copied_length += length;
    // kSupersededRequest means that an earlier execution wrote a later piece.
    if (copied_length == source.length || !has_error(response, ErrorCode::kSupersededRequest))
      CO_RETURN_IF_ERROR(response);
  }
  if (copied_length == 0 && source.length > 0) co_return make_error(NfsStatus::kDelay);
  co_return copied_length;
}

}  // namespace

Task<Status> execute_operation(Compound& compound, const AllocateOperation& operation) {
  return change_allocation(compound, operation, /*is_hole=*/false);
}

Task<Status> execute_operation(Compound& compound, const DeallocateOperation& operation) {
  return change_allocation(compound, operation.range, /*is_hole=*/true);
}

Task<Status> execute_operation(Compound& compound, const SeekOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_regular_file());
  if (operation.content > SeekOperation::Content::kHole)
    co_return make_error(NfsStatus::kUnionNotSupported);
  CO_RETURN_IF_ERROR(co_await authorize_state(compound, operation.state, kNfsShareRead));
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await compound.read_current_attributes());
  if (operation.state == kAnonymousStateId || operation.state == kBypassStateId) {
    CO_RETURN_IF_ERROR(check_access(compound.get_credentials(), get_permissions(attributes),
                                    file.type, kAccessRead));
  }
  CO_ASSIGN_OR_RETURN(
      const uint64_t offset,
      co_await compound.call_gateway(SeekRequest{
          file.inode, operation.offset, operation.content == SeekOperation::Content::kHole}));
  compound.get_output().write_values(SeekOperation::Response{
      operation.content == SeekOperation::Content::kHole && offset >= attributes.size, offset});
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const CopyOperation& operation) {
  if (operation.source_server_count != 0) co_return make_error(NfsStatus::kNotSupported);
  if (!compound.saved_file) co_return make_error(NfsStatus::kNoFileHandle);
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_regular_file());
  if (file.inode == compound.saved_file->handle.inode)
    co_return make_error(NfsStatus::kInvalidArgument);
  if (operation.destination_offset > kMaximumFileSize)
    co_return make_error(NfsStatus::kFileTooLarge);
  CO_RETURN_IF_ERROR(compound.check_export_is_writable());
  WriteRequest destination{.credentials = compound.get_credentials(),
                           .inode = file.inode,
                           .offset = operation.destination_offset};
  CO_ASSIGN_OR_RETURN(
      destination.token,
      co_await authorize_state(compound, operation.destination_state, kNfsShareWrite));

  std::swap(compound.current_file, compound.saved_file);
  Result<ReadRequest> source = co_await plan_source_read(compound, operation);
  std::swap(compound.current_file, compound.saved_file);
  // The source may grow before a resend, which must not report more than the recorded writes.
  source = co_await compound.pin_result(std::move(source), Step::kFinish);
  CO_RETURN_IF_ERROR(source);
  CO_ASSIGN_OR_RETURN(const uint64_t length,
                      co_await copy_range(compound, std::move(*source), std::move(destination)));
  compound.get_output().write_values(
      CopyOperation::Response{.length = length, .verifier = compound.get_map().cluster_id.value});
  co_return Status();
}

}  // namespace reelfs::nfs
