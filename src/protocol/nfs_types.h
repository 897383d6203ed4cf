// The NFSv4 values (RFC 8881, 7862, 8276) that both the NFS front end and the home shards use. The
// fields of each aggregate are in the order of its XDR encoding.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace reelfs {

// What clients are told. Their state is kept for longer; see session::Options.
inline constexpr Duration kNfsLeaseDuration = 30s;

// nfsstat4
enum class NfsStatus : uint32_t {
  kOk = 0,
  kNotPermitted = 1,
  kNotFound = 2,
  kIoError = 5,
  kNoSuchDevice = 6,
  kAccessDenied = 13,
  kAlreadyExists = 17,
  kCrossDevice = 18,
  kNotDirectory = 20,
  kIsDirectory = 21,
  kInvalidArgument = 22,
  kFileTooLarge = 27,
  kNoSpace = 28,
  kReadOnly = 30,
  kTooManyLinks = 31,
  kNameTooLong = 63,
  kNotEmpty = 66,
  kQuotaExceeded = 69,
  kStale = 70,
  kBadHandle = 10001,
  kBadCookie = 10003,
  kNotSupported = 10004,
  kTooSmall = 10005,
  kBadType = 10007,
  kDelay = 10008,
  kSame = 10009,
  kDenied = 10010,
  kGrace = 10013,
  kShareDenied = 10015,
  kClientIdInUse = 10017,
  kNoFileHandle = 10020,
  kMinorVersionMismatch = 10021,
  kStaleClientId = 10022,
  kOldStateId = 10024,
  kBadStateId = 10025,
  kNotSame = 10027,
  kSymlink = 10029,
  kAttributeNotSupported = 10032,
  kNoGrace = 10033,
  kBadReclaim = 10034,
  kBadXdr = 10036,
  kLocksHeld = 10037,
  kOpenMode = 10038,
  kBadOwner = 10039,
  kBadCharacter = 10040,
  kBadName = 10041,
  kIllegalOperation = 10044,
  kFileOpen = 10046,
  kBadSession = 10052,
  kBadSlot = 10053,
  kCompleteAlready = 10054,
  kSequenceMisordered = 10063,
  kSequencePosition = 10064,
  kRequestTooBig = 10065,
  kReplyTooBig = 10066,
  kReplyTooBigToCache = 10067,
  kUncachedReply = 10068,
  kTooManyOperations = 10070,
  kOperationNotInSession = 10071,
  kClientIdBusy = 10074,
  kFalseRetry = 10076,
  kEncryptionNotSupported = 10079,
  kNotOnlyOperation = 10081,
  kWrongType = 10083,
  kUnionNotSupported = 10090,
  kNoExtendedAttribute = 10095,
  kExtendedAttributeTooBig = 10096,
};

// Returns a final error that carries `status`.
inline tl::unexpected<Error> make_error(NfsStatus status) {
  return make_error(Error{.code = ErrorCode::kIoError, .detail = static_cast<uint32_t>(status)});
}

// Returns the status of an error from make_error(NfsStatus).
inline std::optional<NfsStatus> find_nfs_status(const Error& error) {
  if (error.code != ErrorCode::kIoError || error.detail == 0) return std::nullopt;
  return static_cast<NfsStatus>(error.detail);
}

// sessionid4. A client id is the SessionId of the client's record.
struct NfsSessionId {
  SessionId client;
  // Counts the sessions of `client`, from 1.
  uint32_t generation = 0;
  uint32_t nonce = 0;

  friend auto operator<=>(const NfsSessionId&, const NfsSessionId&) = default;

  template <typename State>
  // NOLINTNEXTLINE(readability-identifier-naming)
  friend State AbslHashValue(State state, const NfsSessionId& id) {
    return State::combine(std::move(state), id.client, id.generation);
  }
};

// stateid4
struct NfsStateId {
  // In a request, 0 stands for the current value.
  uint32_t sequence = 0;
  InodeId inode;
  // Random, and unique among the states of one client on `inode`.
  uint32_t number = 0;

  friend bool operator==(const NfsStateId&, const NfsStateId&) = default;
};

// channel_attrs4
struct NfsChannelAttributes {
  uint32_t header_padding = 0;
  uint32_t maximum_request_size = 0;
  uint32_t maximum_reply_size = 0;
  uint32_t maximum_cached_reply_size = 0;
  uint32_t maximum_operation_count = 0;
  uint32_t slot_count = 0;
  std::optional<uint32_t> rdma_read_depth;
};

// Bits of share_access and share_deny.
inline constexpr uint32_t kNfsShareRead = 1;
inline constexpr uint32_t kNfsShareWrite = 2;
inline constexpr uint32_t kNfsShareBoth = kNfsShareRead | kNfsShareWrite;

}  // namespace reelfs
