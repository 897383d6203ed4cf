// The arguments and results of the operations on clients and sessions (RFC 8881, section 18).
// `Response` is what follows the status NFS4_OK; an operation without it has an empty result.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "nfs/wire/attribute_types.h"
#include "nfs/wire/onc_rpc.h"
#include "nfs/wire/opcode.h"
#include "protocol/nfs_types.h"

namespace reelfs::nfs {

// NFS4_OPAQUE_LIMIT
inline constexpr size_t kMaximumOwnerLength = 1024;

inline constexpr uint32_t kExchangeUseNonPnfs = 0x00010000;
inline constexpr uint32_t kExchangeUpdateConfirmed = 0x40000000;
inline constexpr uint32_t kExchangeConfirmed = 0x80000000;
// All flags that a client may send.
inline constexpr uint32_t kExchangeRequestFlags = 0x40070103;

inline constexpr uint32_t kSessionPersistent = 1;
inline constexpr uint32_t kSessionBackChannel = 2;
inline constexpr uint32_t kSessionRequestFlags = 7;

// state_protect4_a. The parameters are skipped, because only kNone is supported.
struct StateProtection {
  enum class Kind : uint32_t { kNone, kMachineCredential, kSecretVerifier };

  Kind kind = Kind::kNone;

  template <typename Coder>
  void transfer_fields(Coder& coder) {
    coder.transfer_values(kind);
    coder.require_condition(kind <= Kind::kSecretVerifier);
    Bitmap operations;
    std::vector<std::string_view> algorithms;
    uint64_t limits = 0;
    if (kind != Kind::kNone) coder.transfer_values(operations, operations);
    if (kind == Kind::kSecretVerifier) coder.transfer_values(algorithms, algorithms, limits);
  }
};

// nfs_impl_id4
struct ImplementationId {
  std::string_view domain;
  std::string_view name;
  Timestamp date;
};

struct ExchangeIdOperation {
  static constexpr Opcode kOpcode = Opcode::kExchangeId;
  struct Response {
    SessionId client;
    uint32_t sequence = 0;
    uint32_t flags = 0;
    StateProtection::Kind protection = StateProtection::Kind::kNone;
    uint64_t server_minor_id = 0;
    std::string_view server_major_id;
    std::string_view server_scope;
    std::optional<ImplementationId> implementation;
  };

  uint64_t verifier = 0;
  std::string_view owner;
  uint32_t flags = 0;
  StateProtection protection;
  std::optional<ImplementationId> implementation;
};

// callback_sec_parms4. Those of RPCSEC_GSS are skipped.
struct CallbackSecurity {
  AuthFlavor flavor = AuthFlavor::kNone;
  SystemCredential credential;

  template <typename Coder>
  void transfer_fields(Coder& coder) {
    coder.transfer_values(flavor);
    if (flavor == AuthFlavor::kSystem) {
      coder.transfer_values(credential);
    } else if (flavor == AuthFlavor::kGss) {
      uint32_t service = 0;
      std::string_view handle;
      coder.transfer_values(service, handle, handle);
    } else {
      coder.require_condition(flavor == AuthFlavor::kNone);
    }
  }
};

struct CreateSessionOperation {
  static constexpr Opcode kOpcode = Opcode::kCreateSession;
  struct Response {
    NfsSessionId session;
    uint32_t sequence = 0;
    uint32_t flags = 0;
    NfsChannelAttributes fore_channel;
    NfsChannelAttributes back_channel;
  };

  SessionId client;
  uint32_t sequence = 0;
  uint32_t flags = 0;
  NfsChannelAttributes fore_channel;
  NfsChannelAttributes back_channel;
  uint32_t callback_program = 0;
  std::vector<CallbackSecurity> callback_security;
};

struct SequenceOperation {
  static constexpr Opcode kOpcode = Opcode::kSequence;
  // A bit of status_flags.
  static constexpr uint32_t kBackChannelIsDown = 0x200;
  struct Response {
    NfsSessionId session;
    uint32_t sequence = 0;
    uint32_t slot = 0;
    uint32_t highest_slot = 0;
    uint32_t target_highest_slot = 0;
    uint32_t status_flags = 0;
  };

  NfsSessionId session;
  uint32_t sequence = 0;
  uint32_t slot = 0;
  uint32_t highest_slot = 0;
  bool should_cache_reply = false;
};

struct BindConnectionOperation {
  static constexpr Opcode kOpcode = Opcode::kBindConnection;
  using Response = BindConnectionOperation;
  // In a response, kForeOrBoth means both.
  enum class Direction : uint32_t { kFore = 1, kBack = 2, kForeOrBoth = 3, kBackOrBoth = 7 };

  NfsSessionId session;
  Direction direction = Direction::kFore;
  bool uses_rdma = false;
};

struct ControlBackChannelOperation {
  static constexpr Opcode kOpcode = Opcode::kControlBackChannel;
  uint32_t callback_program = 0;
  std::vector<CallbackSecurity> callback_security;
};

struct DestroySessionOperation {
  static constexpr Opcode kOpcode = Opcode::kDestroySession;
  NfsSessionId session;
};

struct DestroyClientIdOperation {
  static constexpr Opcode kOpcode = Opcode::kDestroyClientId;
  SessionId client;
};

struct ReclaimCompleteOperation {
  static constexpr Opcode kOpcode = Opcode::kReclaimComplete;
  bool is_for_one_file_system = false;
};

}  // namespace reelfs::nfs
