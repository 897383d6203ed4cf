#include "nfs/wire/call.h"

#include <algorithm>

#include "base/hash.h"

namespace reelfs::nfs {
namespace {

constexpr size_t kMaximumTagLength = 1024;

std::optional<Credentials> decode_credentials(const Authenticator& authenticator) {
  if (authenticator.flavor == AuthFlavor::kNone) {
    return Credentials{UserId(kAnonymousId), GroupId(kAnonymousId)};
  }
  XdrDecoder decoder(authenticator.body);
  const auto credential = decoder.read_value<SystemCredential>();
  if (authenticator.flavor != AuthFlavor::kSystem || !decoder.is_valid() ||
      authenticator.body.size() > kMaximumAuthenticatorSize ||
      credential.machine_name.size() > SystemCredential::kMaximumMachineNameLength ||
      credential.groups.size() > SystemCredential::kMaximumGroupCount) {
    return std::nullopt;
  }
  return Credentials{UserId(credential.user),
                     GroupId(credential.group),
                     {credential.groups.begin(), credential.groups.end()}};
}

// Returns the reply to a call that is not an NFSv4 COMPOUND.
std::optional<std::string> answer_other_call(const CallHeader& header) {
  AcceptedReplyHeader reply{header.transaction_id};
  if (header.program != kNfsProgram) {
    reply.status = AcceptStatus::kProgramUnavailable;
  } else if (header.version != kNfsVersion) {
    reply.status = AcceptStatus::kProgramMismatch;
    return encode_xdr(reply, kNfsVersion, kNfsVersion);
  } else if (header.procedure == Procedure::kCompound) {
    return std::nullopt;
  } else if (header.procedure != Procedure::kNull) {
    reply.status = AcceptStatus::kProcedureUnavailable;
  }
  return encode_xdr(reply);
}

// Tries the alternatives of Operation from `kIndex` on.
template <size_t kIndex = 1>
void decode_arguments(Opcode opcode, XdrDecoder& decoder, Operation& operation) {
  if constexpr (kIndex == std::variant_size_v<Operation>) {
    operation = RefusedOperation{opcode, NfsStatus::kNotSupported};
  } else if (opcode == std::variant_alternative_t<kIndex, Operation>::kOpcode) {
    decoder.transfer_values(operation.emplace<kIndex>());
    if (!decoder.is_valid()) operation = RefusedOperation{opcode, NfsStatus::kBadXdr};
  } else {
    decode_arguments<kIndex + 1>(opcode, decoder, operation);
  }
}

// Returns false if the input ends before an operation.
bool decode_compound(XdrDecoder& decoder, CompoundCall& call) {
  decoder.transfer_values(call.tag, call.minor_version, call.operation_count);
  if (!decoder.is_valid() || call.tag.size() > kMaximumTagLength) return false;
  if (call.minor_version != kNfsMinorVersion && call.minor_version != kExtendedMinorVersion)
    return true;
  const Opcode last_opcode = call.minor_version == kNfsMinorVersion
                                 ? Opcode::kReclaimComplete
                                 : Opcode::kRemoveExtendedAttribute;
  const uint32_t count = std::min(call.operation_count, kMaximumOperationCount);
  call.operations.reserve(count);
  while (call.operations.size() < count) {
    const auto opcode = decoder.read_value<Opcode>();
    if (!decoder.is_valid()) return false;
    Operation& operation = call.operations.emplace_back();
    if (opcode >= Opcode::kAccess && opcode <= last_opcode)
      decode_arguments(opcode, decoder, operation);
    if (std::holds_alternative<RefusedOperation>(operation)) break;
    if (call.operations.size() == 1) call.arguments = decoder.get_remaining_input();
  }
  return true;
}

}  // namespace

Opcode get_opcode(const Operation& operation) {
  return std::visit(
      []<typename Arguments>(const Arguments& arguments) {
        if constexpr (std::is_same_v<Arguments, RefusedOperation>) {
          return arguments.opcode;
        } else {
          return Arguments::kOpcode;
        }
      },
      operation);
}

bool is_one_of(Opcode opcode, std::initializer_list<Opcode> opcodes) {
  return std::ranges::find(opcodes, opcode) != opcodes.end();
}

bool is_mutation(Opcode opcode) {
  using enum Opcode;
  return is_one_of(opcode, {kOpen, kClose, kWrite, kRename, kRemove, kCreate, kLink, kSetAttributes,
                            kLock, kUnlock, kDowngradeOpen, kFreeStateId, kAllocate, kDeallocate,
                            kSetExtendedAttribute, kRemoveExtendedAttribute});
}

bool has_session_mutation(const CompoundCall& call) {
  return std::ranges::any_of(call.operations, is_mutation, get_opcode) &&
         std::holds_alternative<SequenceOperation>(call.operations.front());
}

// Only file data and attribute values exceed kHashedSize, and a checksum of them is much faster.
RequestDigest compute_digest(const CompoundCall& call) {
  constexpr size_t kHashedSize = 1024;
  const std::string summary = encode_xdr(call.credentials.user, compute_crc32c(call.arguments),
                                         call.arguments.substr(0, kHashedSize));
  return RequestDigest(compute_keyed_hash({}, summary) | 1);
}

bool is_rpc_reply(std::string_view record) {
  XdrDecoder decoder(record);
  decoder.read_value<uint32_t>();
  return decoder.read_value<MessageType>() == MessageType::kReply;
}

tl::expected<CompoundCall, std::string> decode_call(std::string_view record) {
  XdrDecoder decoder(record);
  const auto header = decoder.read_value<CallHeader>();
  const uint32_t id = header.transaction_id;
  if (!decoder.is_valid() || header.type != MessageType::kCall) {
    return tl::unexpected(std::string());
  }
  if (header.rpc_version != kRpcVersion) {
    const DeniedReplyHeader reply{.transaction_id = id, .status = RejectStatus::kRpcMismatch};
    return tl::unexpected(encode_xdr(reply, kRpcVersion, kRpcVersion));
  }
  std::optional<Credentials> credentials = decode_credentials(header.credential);
  if (!credentials) {
    return tl::unexpected(encode_xdr(DeniedReplyHeader{id}, AuthStatus::kBadCredential));
  }
  if (std::optional<std::string> reply = answer_other_call(header)) {
    return tl::unexpected(std::move(*reply));
  }
  CompoundCall call{id, std::move(*credentials)};
  if (decode_compound(decoder, call)) return call;
  return tl::unexpected(encode_xdr(
      AcceptedReplyHeader{.transaction_id = id, .status = AcceptStatus::kGarbageArguments}));
}

}  // namespace reelfs::nfs
