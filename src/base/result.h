// Expected failures as values.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace reelfs {

// The numeric values are stored and sent, so new codes are appended to their range.
enum class ErrorCode : uint8_t {
  // File system errors. The operation had no effect. Each maps to one errno.
  kNotPermitted = 1,  // EPERM
  kNotFound,          // ENOENT
  kIoError,           // EIO
  kAccessDenied,      // EACCES
  kAlreadyExists,     // EEXIST
  kNotDirectory,      // ENOTDIR
  kIsDirectory,       // EISDIR
  kInvalidArgument,   // EINVAL
  kFileTooLarge,      // EFBIG
  kNoSpace,           // ENOSPC
  kReadOnly,          // EROFS
  kTooManyLinks,      // EMLINK
  kNameTooLong,       // ENAMETOOLONG
  kNotEmpty,          // ENOTEMPTY
  kStaleInode,        // ESTALE
  kNotSupported,      // EOPNOTSUPP
  kLockConflict,      // EAGAIN
  kTooManyLocks,      // ENOLCK
  kNoAttribute,       // ENODATA
  kOutOfRange,        // ERANGE
  kValueTooLarge,     // E2BIG
  kBeyondEndOfFile,   // ENXIO
  kBadHandle,         // EBADF
  kInterrupted,       // EINTR
  kQuotaExceeded,     // EDQUOT. Releases before 0.5.0 convert it to EIO.
  kTooManyOpenFiles,  // ENFILE. No server returns it.

  // Final errors without an errno of their own. Applications see EIO.
  kSessionExpired = 64,
  kCorruptData,        // A checksum or a decoder rejected the input.
  kUnauthenticated,    // The peer's credential does not allow the request.
  kSupersededRequest,  // The slot has advanced, so no caller is waiting for this reply.

  // Transient errors. A mutation's outcome is unknown; resend it with the same RequestId.
  kUnavailable = 128,  // No connection, no quorum, or overload.
  kTimeout,
  kNotLeader,   // Error::detail is 1 + the NodeId of the probable leader, or 0.
  kWrongShard,  // The shard does not own the directory entry; refresh the layout.
  kConflict,    // State that the caller read earlier has changed; read it again.
};

struct Error {
  ErrorCode code = ErrorCode::kIoError;
  std::string message;
  uint64_t detail = 0;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

constexpr bool is_transient(ErrorCode code) { return code >= ErrorCode::kUnavailable; }
[[nodiscard]] int convert_to_errno(ErrorCode code);
// Returns kIoError for an `error_number` that has no ErrorCode.
[[nodiscard]] ErrorCode convert_from_errno(int error_number);
// Returns the error's message, or a description of its code if the message is empty.
[[nodiscard]] std::string describe_error(const Error& error);

inline tl::unexpected<Error> make_error(ErrorCode code) { return tl::unexpected(Error{code}); }
inline tl::unexpected<Error> make_error(Error error) { return tl::unexpected(std::move(error)); }
template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result.has_value() && result.error().code == code;
}

}  // namespace reelfs

// NOLINTBEGIN(bugprone-macro-parentheses)
#define REELFS_CONCATENATE_TOKENS(left, right) left##right
#define REELFS_CONCATENATE(left, right) REELFS_CONCATENATE_TOKENS(left, right)
#define REELFS_PROPAGATE(return_keyword, result, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result.has_value()) return_keyword ::reelfs::make_error(std::move(result.error()))
#define REELFS_ASSIGN(return_keyword, result, target, ...) \
  REELFS_PROPAGATE(return_keyword, result, __VA_ARGS__);   \
  target = std::move(*result)

// Each macro returns the error of a Result expression to the caller. The CO_ forms are for
// coroutines. `target` is an lvalue or a declaration.
#define RETURN_IF_ERROR(...)                                  \
  do {                                                        \
    REELFS_PROPAGATE(return, propagated_result, __VA_ARGS__); \
  } while (false)
#define CO_RETURN_IF_ERROR(...)                                  \
  do {                                                           \
    REELFS_PROPAGATE(co_return, propagated_result, __VA_ARGS__); \
  } while (false)
#define ASSIGN_OR_RETURN(target, ...) \
  REELFS_ASSIGN(return, REELFS_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  REELFS_ASSIGN(co_return, REELFS_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
