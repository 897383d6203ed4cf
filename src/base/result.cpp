#include "base/result.h"

#include <array>
#include <cerrno>
#include <system_error>

namespace reelfs {
namespace {

// Indexed by ErrorCode value minus 1.
constexpr std::array kErrnoByCode = {
    EPERM,   ENOENT, EIO,    EACCES,       EEXIST,    ENOTDIR, EISDIR,     EINVAL, EFBIG,
    ENOSPC,  EROFS,  EMLINK, ENAMETOOLONG, ENOTEMPTY, ESTALE,  EOPNOTSUPP, EAGAIN, ENOLCK,
    ENODATA, ERANGE, E2BIG,  ENXIO,        EBADF,     EINTR,   EDQUOT,     ENFILE};
static_assert(kErrnoByCode.size() == static_cast<size_t>(ErrorCode::kTooManyOpenFiles));

}  // namespace

int convert_to_errno(ErrorCode code) {
  const size_t index = static_cast<size_t>(code) - 1;
  return index < kErrnoByCode.size() ? kErrnoByCode[index] : EIO;
}

ErrorCode convert_from_errno(int error_number) {
  for (size_t index = 0; index < kErrnoByCode.size(); ++index) {
    if (kErrnoByCode[index] == error_number) return static_cast<ErrorCode>(index + 1);
  }
  return ErrorCode::kIoError;
}

std::string describe_error(const Error& error) {
  if (!error.message.empty()) return error.message;
  switch (error.code) {
    case ErrorCode::kSessionExpired:
      return "the session has expired";
    case ErrorCode::kCorruptData:
      return "corrupt data";
    case ErrorCode::kUnauthenticated:
      return "the credential does not allow this request";
    case ErrorCode::kSupersededRequest:
      return "a later request has used the slot";
    case ErrorCode::kUnavailable:
      return "the service is unavailable";
    case ErrorCode::kTimeout:
      return "the request timed out";
    case ErrorCode::kNotLeader:
      return "the replica is not the shard's leader";
    case ErrorCode::kWrongShard:
      return "the shard does not own the directory entry";
    case ErrorCode::kConflict:
      return "conflict with a concurrent operation";
    default:
      return std::generic_category().message(convert_to_errno(error.code));
  }
}

}  // namespace reelfs
