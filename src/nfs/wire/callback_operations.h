// The calls from the server to a client (RFC 8881, section 20).
#pragma once

#include "nfs/wire/session_operations.h"
#include "nfs/wire/state_operations.h"

namespace reelfs::nfs {

inline constexpr uint32_t kCallbackVersion = 1;

// nfs_cb_opnum4
enum class CallbackOpcode : uint32_t { kSequence = 11, kNotifyLock = 13 };

// The start of a CB_COMPOUND with one operation after CB_SEQUENCE, on slot 0.
struct CallbackPrefix {
  std::string_view tag;
  uint32_t minor_version = 0;
  uint32_t callback_identifier = 0;
  uint32_t operation_count = 2;
  CallbackOpcode opcode = CallbackOpcode::kSequence;
  SequenceOperation sequence;
  uint32_t referring_call_count = 0;
};

struct NotifyLockOperation {
  CallbackOpcode opcode = CallbackOpcode::kNotifyLock;
  std::string_view file_handle;
  StateOwner owner;
};

// The reply to a CB_COMPOUND, up to the status of CB_SEQUENCE.
struct CallbackReply {
  AcceptedReplyHeader header;
  NfsStatus status = NfsStatus::kOk;
  std::string_view tag;
  uint32_t result_count = 1;
  CallbackOpcode opcode = CallbackOpcode::kSequence;
  NfsStatus sequence_status = NfsStatus::kOk;
};

}  // namespace reelfs::nfs
