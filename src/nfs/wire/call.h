// Decoding of a whole call from untrusted input.
#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <variant>
#include <vector>

#include "nfs/wire/extension_operations.h"
#include "nfs/wire/session_operations.h"
#include "nfs/wire/state_operations.h"
#include "protocol/permissions.h"

namespace reelfs::nfs {

inline constexpr uint32_t kMaximumOperationCount = 32;

// An operation that is illegal, unsupported or malformed. Decoding stops at it.
struct RefusedOperation {
  Opcode opcode = Opcode::kIllegal;
  NfsStatus status = NfsStatus::kIllegalOperation;
};

using Operation = std::variant<
    RefusedOperation, SequenceOperation, PutHandleOperation, GetAttributesOperation,
    GetHandleOperation, AccessOperation, LookupOperation, OpenOperation, CloseOperation,
    ReadOperation, WriteOperation, SaveHandleOperation, RestoreHandleOperation, RenameOperation,
    RemoveOperation, CreateOperation, LinkOperation, SetAttributesOperation, ReadDirectoryOperation,
    ReadLinkOperation, CommitOperation, LockOperation, TestLockOperation, UnlockOperation,
    DowngradeOpenOperation, FreeStateIdOperation, TestStateIdsOperation, LookupParentOperation,
    PutRootHandleOperation, PutPublicHandleOperation, SecurityInfoOperation,
    SecurityInfoNoNameOperation, VerifyOperation, VerifyDifferentOperation, ExchangeIdOperation,
    CreateSessionOperation, DestroySessionOperation, DestroyClientIdOperation,
    BindConnectionOperation, ControlBackChannelOperation, ReclaimCompleteOperation,
    AllocateOperation, DeallocateOperation, SeekOperation, GetExtendedAttributeOperation,
    SetExtendedAttributeOperation, ListExtendedAttributesOperation,
    RemoveExtendedAttributeOperation>;

// Its views point into the record.
struct CompoundCall {
  uint32_t transaction_id = 0;
  Credentials credentials;
  std::string_view tag;
  uint32_t minor_version = 0;
  // As the client stated it. `operations` may be shorter.
  uint32_t operation_count = 0;
  std::vector<Operation> operations;
  // The encoded operations after the first. They are the same in each resend, unlike SEQUENCE.
  std::string_view arguments;
};

[[nodiscard]] Opcode get_opcode(const Operation& operation);
[[nodiscard]] bool is_one_of(Opcode opcode, std::initializer_list<Opcode> opcodes);
[[nodiscard]] bool is_mutation(Opcode opcode);
// True if `call` starts with SEQUENCE and may change something.
[[nodiscard]] bool has_session_mutation(const CompoundCall& call);
// Returns a hash of the caller and call.arguments, which is never 0.
[[nodiscard]] RequestDigest compute_digest(const CompoundCall& call);
[[nodiscard]] bool is_rpc_reply(std::string_view record);

// Returns the COMPOUND call in `record`. For any other record it returns the complete reply, or an
// empty string if the record is not an RPC call and the connection must be closed.
tl::expected<CompoundCall, std::string> decode_call(std::string_view record);

}  // namespace reelfs::nfs
