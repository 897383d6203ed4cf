#include "nfs_client/compound_reply.h"

namespace reelfs::nfs_client {
namespace {

ErrorCode convert_to_error_code(NfsStatus status) {
  switch (status) {
    case NfsStatus::kNameTooLong:
      return ErrorCode::kNameTooLong;
    case NfsStatus::kNotEmpty:
      return ErrorCode::kNotEmpty;
    case NfsStatus::kStale:
      return ErrorCode::kStaleInode;
    case NfsStatus::kDelay:
      return ErrorCode::kConflict;
    case NfsStatus::kDenied:
      return ErrorCode::kLockConflict;
    case NfsStatus::kBadSession:
    case NfsStatus::kStaleClientId:
      return ErrorCode::kSessionExpired;
    default:
      // The low values are those of errno.
      return status <= NfsStatus::kTooManyLinks ? convert_from_errno(static_cast<int>(status))
                                                : ErrorCode::kIoError;
  }
}

}  // namespace

Status CompoundReply::read_status(nfs::Opcode opcode) {
  const bool has_opcode = decoder_.read_value<nfs::Opcode>() == opcode;
  const auto status = decoder_.read_value<NfsStatus>();
  const auto operation_number = static_cast<uint32_t>(opcode);
  if (!has_opcode || !decoder_.is_valid()) {
    return make_error(ErrorCode::kCorruptData, "NFS operation {} has no result; the status is {}",
                      operation_number, static_cast<uint32_t>(status_));
  }
  if (status == NfsStatus::kOk) return {};
  return make_error(convert_to_error_code(status), "NFS operation {} returned the status {}",
                    operation_number, static_cast<uint32_t>(status));
}

}  // namespace reelfs::nfs_client
