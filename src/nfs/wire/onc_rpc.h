// The headers of ONC RPC version 2 (RFC 5531).
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "nfs/wire/xdr.h"

namespace reelfs::nfs {

inline constexpr uint32_t kRpcVersion = 2;
inline constexpr uint32_t kNfsProgram = 100003;
inline constexpr uint32_t kNfsVersion = 4;
inline constexpr uint32_t kNfsMinorVersion = 1;
inline constexpr uint32_t kExtendedMinorVersion = 2;
inline constexpr size_t kMaximumAuthenticatorSize = 400;

enum class MessageType : uint32_t { kCall, kReply };
enum class Procedure : uint32_t { kNull, kCompound };
enum class AuthFlavor : uint32_t { kNone = 0, kSystem = 1, kGss = 6 };
enum class ReplyStatus : uint32_t { kAccepted, kDenied };
enum class AcceptStatus : uint32_t {
  kSuccess,
  kProgramUnavailable,
  kProgramMismatch,
  kProcedureUnavailable,
  kGarbageArguments,
};
enum class RejectStatus : uint32_t { kRpcMismatch, kAuthError };
enum class AuthStatus : uint32_t { kBadCredential = 1, kTooWeak = 5 };

// opaque_auth
struct Authenticator {
  AuthFlavor flavor = AuthFlavor::kNone;
  std::string_view body;
};

// authsys_parms
struct SystemCredential {
  static constexpr size_t kMaximumMachineNameLength = 255;
  static constexpr size_t kMaximumGroupCount = 16;

  uint32_t stamp = 0;
  std::string_view machine_name;
  uint32_t user = 0;
  uint32_t group = 0;
  std::vector<uint32_t> groups;
};

struct CallHeader {
  uint32_t transaction_id = 0;
  MessageType type = MessageType::kCall;
  uint32_t rpc_version = kRpcVersion;
  uint32_t program = kNfsProgram;
  uint32_t version = kNfsVersion;
  Procedure procedure = Procedure::kCompound;
  Authenticator credential;
  Authenticator verifier;
};

// Results, or the lowest and highest version after a mismatch, follow the header.
struct AcceptedReplyHeader {
  uint32_t transaction_id = 0;
  MessageType type = MessageType::kReply;
  ReplyStatus reply_status = ReplyStatus::kAccepted;
  Authenticator verifier;
  AcceptStatus status = AcceptStatus::kSuccess;
};

// An AuthStatus, or the lowest and highest RPC version, follows the header.
struct DeniedReplyHeader {
  uint32_t transaction_id = 0;
  MessageType type = MessageType::kReply;
  ReplyStatus reply_status = ReplyStatus::kDenied;
  RejectStatus status = RejectStatus::kAuthError;
};

}  // namespace reelfs::nfs
