// The operations on holes.
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

Task<Status> change_allocation(Compound& compound, const AllocateOperation& range, bool is_hole) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_regular_file());
  AllocateRequest request{.credentials = compound.get_credentials(),
                          .inode = file.inode,
                          .offset = range.offset,
                          .length = range.length,
                          .keeps_size = is_hole,
                          .zeroes_range = is_hole};
  CO_ASSIGN_OR_RETURN(request.token, co_await authorize_write(compound, range.state));
  CO_RETURN_IF_ERROR(co_await fence_anonymous_write(compound, range.state));
  request.id = compound.make_request_id(OperationPhase::kExecute);
  CO_ASSIGN_OR_RETURN(compound.current_file->attributes,
                      co_await compound.call_gateway(std::move(request)));
  co_return Status();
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
    CO_RETURN_IF_ERROR(compound.check_access(attributes, kAccessRead));
  }
  CO_ASSIGN_OR_RETURN(
      const uint64_t offset,
      co_await compound.call_gateway(SeekRequest{
          file.inode, operation.offset, operation.content == SeekOperation::Content::kHole}));
  compound.get_output().write_values(SeekOperation::Response{
      operation.content == SeekOperation::Content::kHole && offset >= attributes.size, offset});
  co_return Status();
}

}  // namespace reelfs::nfs
