// Clients and sessions. All nodes present one server identity, and every session is persistent.
#include <charconv>

#include "nfs/operations/operations.h"
#include "runtime/record_network.h"

namespace reelfs::nfs {
namespace {

// An RPC header and a COMPOUND with only SEQUENCE, or only CB_SEQUENCE.
constexpr uint32_t kMinimumRequestSize = 88;
constexpr uint32_t kMinimumReplySize = 80;
constexpr uint32_t kMaximumCachedReplySize = 8192;
// macOS implements neither CB_NOTIFY_LOCK nor BIND_CONN_TO_SESSION. It treats the flag
// SEQ4_STATUS_CB_PATH_DOWN_SESSION as a loss of state, and revokes each file that holds a lock.
constexpr std::string_view kMacOsImplementationDomain = "apple.com";

// Linux sends "Linux RELEASE VERSION MACHINE".
constexpr std::string_view kLinuxPrefix = "Linux ";

bool is_linux(const std::optional<ImplementationId>& implementation) {
  return implementation && implementation->name.starts_with(kLinuxPrefix);
}

// An earlier release fails to decode an attribute that it does not know.
bool accepts_change_type(const std::optional<ImplementationId>& implementation) {
  constexpr std::pair kMinimumRelease{5, 14};
  if (!is_linux(implementation)) return false;
  const std::string_view text = implementation->name.substr(kLinuxPrefix.size());
  std::pair release{0, 0};
  const char* const separator = std::from_chars(text.begin(), text.end(), release.first).ptr;
  if (separator == text.end()) return false;
  std::from_chars(separator + 1, text.end(), release.second);
  return release >= kMinimumRelease;
}

home::ClientOwner hash_client_owner(const ClusterMap& map, std::string_view owner) {
  const uint64_t first_half = compute_keyed_hash(map.name_hash_key, owner);
  return {first_half, compute_keyed_hash(map.name_hash_key, encode_xdr(first_half, owner))};
}

std::string make_client_name(std::string_view owner) {
  std::string name = fmt::format("nfs: {}", owner);
  std::ranges::replace_if(name, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return name;
}

Status check_exchange_arguments(const ExchangeIdOperation& operation) {
  if (operation.owner.size() > kMaximumOwnerLength) return make_error(NfsStatus::kBadXdr);
  if (operation.protection.kind == StateProtection::Kind::kSecretVerifier) {
    return make_error(NfsStatus::kEncryptionNotSupported);
  }
  // State protection requires RPCSEC_GSS.
  if (operation.protection.kind != StateProtection::Kind::kNone ||
      (operation.flags & ~kExchangeRequestFlags) != 0) {
    return make_error(NfsStatus::kInvalidArgument);
  }
  return {};
}

Result<NfsChannelAttributes> negotiate_channel(const NfsChannelAttributes& asked) {
  if (asked.maximum_request_size < kMinimumRequestSize ||
      asked.maximum_reply_size < kMinimumReplySize || asked.maximum_operation_count == 0 ||
      asked.slot_count == 0) {
    return make_error(NfsStatus::kTooSmall);
  }
  constexpr auto kSizeLimit = static_cast<uint32_t>(kMaximumRecordSize);
  return NfsChannelAttributes{
      .maximum_request_size = std::min(asked.maximum_request_size, kSizeLimit),
      .maximum_reply_size = std::min(asked.maximum_reply_size, kSizeLimit),
      .maximum_cached_reply_size =
          std::min(asked.maximum_cached_reply_size, kMaximumCachedReplySize),
      .maximum_operation_count = std::min(asked.maximum_operation_count, kMaximumOperationCount),
      .slot_count = std::min(asked.slot_count, kMaximumSessionSlotCount)};
}

// Returns nothing if the client offers no supported security flavor.
std::optional<home::CallbackTarget> choose_callback_target(
    const Compound& compound, uint32_t program, const std::vector<CallbackSecurity>& offers) {
  for (const CallbackSecurity& offer : offers) {
    home::CallbackTarget target{program, compound.get_minor_version()};
    if (offer.flavor == AuthFlavor::kSystem) target.credential = encode_xdr(offer.credential);
    if (offer.flavor != AuthFlavor::kGss && target.credential.size() <= kMaximumAuthenticatorSize)
      return target;
  }
  return std::nullopt;
}

// Sends `request` to the home shard of `client`, which need not be the compound's own.
template <typename Request>
Task<Result<typename Request::Response>> call_home_of(Compound& compound, SessionId client,
                                                      Request request,
                                                      NfsStatus status_if_unknown) {
  if (!has_home_shard(compound.get_map(), client)) co_return make_error(status_if_unknown);
  co_return co_await call_shard(compound.get_services().router, get_home_shard(client),
                                std::move(request));
}

}  // namespace

Task<Status> execute_operation(Compound& compound, const SequenceOperation& operation) {
  return compound.enter_session(operation);
}

Task<Status> execute_operation(Compound& compound, const ExchangeIdOperation& operation) {
  CO_RETURN_IF_ERROR(check_exchange_arguments(operation));
  const bool lacks_callbacks =
      operation.implementation && operation.implementation->domain == kMacOsImplementationDomain;
  home::ExchangeIdRequest request{hash_client_owner(compound.get_map(), operation.owner),
                                  operation.verifier,
                                  compound.get_principal().user,
                                  (operation.flags & kExchangeUpdateConfirmed) != 0,
                                  make_client_name(operation.owner),
                                  lacks_callbacks};
  const std::string& address = compound.get_peer_address();
  request.host = address.substr(0, address.rfind(':'));
  request.accepts_change_type = accepts_change_type(operation.implementation);
  request.is_linux =
      is_linux(operation.implementation) && compound.get_map().feature_version >= kFeatureVersion5;
  const ShardId shard(request.owner.front() % compound.get_map().session_shard_count);
  CO_ASSIGN_OR_RETURN(const home::ExchangeIdResponse response,
                      co_await call_shard(compound.get_services().router, shard, request));
  const std::string identity = fmt::format("reelfs-{:016x}", compound.get_map().cluster_id);
  compound.get_output().write_values(ExchangeIdOperation::Response{
      .client = response.client,
      .sequence = response.next_sequence,
      .flags = kExchangeUseNonPnfs | (response.is_confirmed ? kExchangeConfirmed : 0),
      .server_major_id = identity,
      .server_scope = identity});
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const CreateSessionOperation& operation) {
  if ((operation.flags & ~kSessionRequestFlags) != 0) {
    co_return make_error(NfsStatus::kInvalidArgument);
  }
  home::CreateNfsSessionRequest request{operation.client, operation.sequence,
                                        compound.get_principal().user};
  CO_ASSIGN_OR_RETURN(request.fore_channel, negotiate_channel(operation.fore_channel));
  // Callbacks are small and use one slot, so these attributes only have to be valid.
  CO_RETURN_IF_ERROR(negotiate_channel(operation.back_channel));
  request.back_channel = operation.back_channel;
  request.back_channel.rdma_read_depth.reset();
  request.callback_target =
      choose_callback_target(compound, operation.callback_program, operation.callback_security);
  CO_ASSIGN_OR_RETURN(
      const home::SessionRecord session,
      co_await call_home_of(compound, operation.client, request, NfsStatus::kStaleClientId));
  compound.get_services().sessions.forget_client(session.previous_boot);
  const uint32_t flags =
      operation.flags & (kSessionPersistent | (session.callbacks ? kSessionBackChannel : 0));
  if ((flags & kSessionBackChannel) != 0)
    compound.get_services().back_channels.bind_connection(session.id, compound.get_connection());
  compound.get_output().write_values(CreateSessionOperation::Response{
      session.id, operation.sequence, flags, session.fore_channel, session.back_channel});
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const DestroySessionOperation& operation) {
  const NfsSessionId& session = operation.session;
  CO_RETURN_IF_ERROR(co_await call_home_of(
      compound, session.client, home::DestroyNfsSessionRequest{session}, NfsStatus::kBadSession));
  compound.get_services().sessions.forget_session(session);
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const DestroyClientIdOperation& operation) {
  CO_RETURN_IF_ERROR(co_await call_home_of(compound, operation.client,
                                           home::DestroyClientRequest{operation.client},
                                           NfsStatus::kStaleClientId));
  co_return Status();
}

// Without state protection, any connection is bound to the fore channel of any session.
Task<Status> execute_operation(Compound& compound, const BindConnectionOperation& operation) {
  using Direction = BindConnectionOperation::Direction;
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await compound.get_services().sessions.load_session(operation.session));
  const bool has_callbacks = session->get_record().callbacks.has_value();
  Direction direction = operation.direction;
  if (direction == Direction::kForeOrBoth && !has_callbacks) direction = Direction::kFore;
  if (direction == Direction::kBackOrBoth) direction = Direction::kForeOrBoth;
  if (direction != Direction::kFore) {
    if (!has_callbacks || (direction != Direction::kBack && direction != Direction::kForeOrBoth))
      co_return make_error(NfsStatus::kInvalidArgument);
    compound.get_services().back_channels.bind_connection(operation.session,
                                                          compound.get_connection());
  }
  compound.get_output().write_values(
      BindConnectionOperation::Response{operation.session, direction});
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const ReclaimCompleteOperation& operation) {
  if (operation.is_for_one_file_system) {
    CO_RETURN_IF_ERROR(compound.get_current_handle());
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await compound.call_home(
      home::CompleteReclaimRequest{compound.make_request_id(OperationPhase::kExecute)}));
  compound.get_session().record_completed_reclaim();
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const ControlBackChannelOperation& operation) {
  const home::UpdateCallbackStateRequest request{
      .session = compound.get_session().get_record().id,
      .target = choose_callback_target(compound, operation.callback_program,
                                       operation.callback_security)};
  if (request.target) CO_RETURN_IF_ERROR(co_await compound.call_home(request));
  co_return Status();
}

}  // namespace reelfs::nfs
