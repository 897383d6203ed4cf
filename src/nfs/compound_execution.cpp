// The rules that concern a COMPOUND as a whole (RFC 8881, sections 2.10.6 and 16.2).
#include "gateway/request_validation.h"
#include "nfs/attribute_codec.h"
#include "nfs/operations/operations.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {
namespace {

constexpr uint32_t kPhaseCount = static_cast<uint32_t>(OperationPhase::kFinish) + 1;
constexpr size_t kTypicalReplySize = 512;
static_assert(home::kSlotBankCount * kMaximumSessionSlotCount * kMaximumOperationCount *
                  kPhaseCount <=
              gateway::kRequestSlotLimit);

// The outcome of these decides whether, and on which file, the later operations run.
bool is_resolution(Opcode opcode) {
  using enum Opcode;
  return is_one_of(opcode, {kLookup, kLookupParent, kVerify, kVerifyDifferent});
}

bool is_allowed_without_session(Opcode opcode) {
  using enum Opcode;
  return is_one_of(
      opcode, {kExchangeId, kCreateSession, kDestroySession, kDestroyClientId, kBindConnection});
}

// The result of an operation that needs no suspension, or else its task.
using StartedOperation = std::variant<Status, Task<Status>>;

}  // namespace

std::optional<NfsStatus> find_sequence_status(const Error& error) {
  if (error.code == ErrorCode::kSessionExpired) return NfsStatus::kBadSession;
  if (error.code == ErrorCode::kSupersededRequest) return NfsStatus::kSequenceMisordered;
  if (find_nfs_status(error) == NfsStatus::kFalseRetry) return NfsStatus::kFalseRetry;
  return std::nullopt;
}

Compound::Compound(LaneServices& services, ExportViewCache::Peer& peer, ConnectionId connection,
                   Bytes record, CompoundCall call)
    : services_(services),
      peer_(peer),
      connection_(connection),
      record_(std::move(record)),
      call_(std::move(call)) {
  for (uint32_t index = 0; index < call_.operations.size(); ++index) {
    if (!is_mutation(get_opcode(call_.operations[index]))) continue;
    if (first_mutation_index_ == 0) first_mutation_index_ = index;
    last_mutation_index_ = index;
  }
  if (last_mutation_index_ != 0 && is_destructive())
    earlier_peak_latency_ = services_.node.raised_timeouts.get_peak_latency();
}

Task<Result<std::string>> Compound::execute_operations() {
  if (MapLease& lease = services_.gateway.get_map_lease(); !lease.check_validity())
    CO_RETURN_IF_ERROR(co_await retry_transient_errors([&] { return lease.ensure_validity(); }));
  exports_ = services_.export_views.refresh_view(get_map(), peer_);
  exports_version_ = get_map().version;
  if (exports_->is_empty()) {
    if (!has_session_mutation(call_))
      co_return encode_xdr(DeniedReplyHeader{call_.transaction_id}, AuthStatus::kTooWeak);
    access_refusal_ = make_error(NfsStatus::kAccessDenied);
  }
  reply_.reserve(kTypicalReplySize);
  output_.write_values(AcceptedReplyHeader{call_.transaction_id});
  const size_t status_offset = output_.reserve_integer();
  output_.write_values(call_.tag);
  const size_t count_offset = output_.reserve_integer();
  Status status;
  if (call_.minor_version != kNfsMinorVersion && call_.minor_version != kExtendedMinorVersion) {
    status = make_error(NfsStatus::kMinorVersionMismatch);
  }
  for (; status && index_ < call_.operations.size(); ++index_) {
    status = co_await execute_next_operation();
    if (claim_ && !claim_->slot->cached_reply.empty()) {
      reply_.replace(status_offset, std::string::npos, claim_->slot->cached_reply);
      co_return std::move(reply_);
    }
  }
  if (metadata::has_transient_error(status)) {
    if (claim_) services_.node.stalled_clients.record_stall(get_client());
    co_return make_error(std::move(status.error()));
  }
  NfsStatus final_status = status ? NfsStatus::kOk : convert_to_nfs_status(status.error());
  if (const auto sequence_status = status ? std::nullopt : find_sequence_status(status.error())) {
    if (sequence_status == NfsStatus::kBadSession) services_.sessions.forget_client(get_client());
    output_.truncate_output(count_offset + kXdrUnitSize);
    output_.write_values(Opcode::kSequence, *sequence_status);
    final_status = *sequence_status;
    index_ = 1;
  }
  output_.replace_integer(status_offset, static_cast<uint32_t>(final_status));
  output_.replace_integer(count_offset, index_);
  if (should_cache_reply_) claim_->slot->cached_reply.assign(reply_, status_offset);
  if (claim_) {
    claim_->attachment->slot_epochs->get_reply_times().record_reply(
        claim_->slot_index, static_cast<uint32_t>(claim_->slot->sequence), get_loop().get_time());
  }
  reach_crash_point("nfs.compound_executed");
  co_return std::move(reply_);
}

Task<Status> Compound::execute_next_operation() {
  const Operation& operation = call_.operations[index_];
  const Opcode opcode = get_opcode(operation);
  output_.write_values(opcode);
  const size_t status_offset = output_.reserve_integer();
  StartedOperation started = check_position(opcode);
  // Not in SEQUENCE, whose failure must leave the slot unchanged.
  if (claim_ && index_ == 1 && exports_->get_strictest_rules().resolves_groups) {
    if (Status resolved = co_await resolve_groups(); !resolved) started = std::move(resolved);
  }
  if (std::get<Status>(started)) started = admit_operation(opcode);
  if (std::get<Status>(started)) {
    start_following_close();
    started = std::visit(
        [this](const auto& arguments) -> StartedOperation {
          return execute_operation(*this, arguments);
        },
        operation);
  }
  Status status;
  if (auto* const task = std::get_if<Task<Status>>(&started)) {
    status = co_await *task;
  } else {
    status = std::move(std::get<Status>(started));
  }
  // The operation has ended before its mutation, for a reason that is the same in every execution.
  if (Status refusal = take_refusal(); !refusal && (status || is_final_refusal(status)))
    status = std::move(refusal);
  // The open must end even if its file or its export is gone.
  if (find_following_close() != nullptr && is_final_refusal(status) &&
      (!access_refusal_ || has_nfs_status(status, NfsStatus::kStale))) {
    output_.write_values(AttributeList());
    status = {};
  }
  if (claim_ && needs_announcement() && !metadata::has_transient_error(status)) {
    services_.node.raised_timeouts.record_reply(
        {get_client(), digest_, arrival_time_}, has_nfs_status(status, NfsStatus::kDelay),
        get_loop().get_time() - start_time_, earlier_peak_latency_);
  }
  if (claim_ && has_later_mutation() && is_resolution(opcode)) {
    status = co_await pin_resolution(std::move(status));
  }
  if (status) status = check_reply_size();
  if (status) co_return status;

  const NfsStatus failure = convert_to_nfs_status(status.error());
  if (failure != NfsStatus::kDenied) output_.truncate_output(status_offset + kXdrUnitSize);
  if (opcode == Opcode::kSetAttributes) output_.write_values(Bitmap());
  output_.replace_integer(status_offset, static_cast<uint32_t>(failure));
  co_return status;
}

Task<Status> Compound::resolve_groups() {
  auto groups = co_await services_.groups.resolve_caller(call_.credentials.user);
  if (groups) {
    resolved_groups_ = std::move(*groups);
    co_return Status();
  }
  // After NFS4ERR_DELAY the client sends a new request, although this one may have been applied.
  if (may_be_resend() && last_mutation_index_ > 0) co_return make_error(ErrorCode::kUnavailable);
  co_return refuse_access(make_error(NfsStatus::kDelay).value());
}

const CloseOperation* Compound::find_following_close() const {
  if (index_ + 1 == call_.operations.size() ||
      !std::holds_alternative<GetAttributesOperation>(call_.operations[index_])) {
    return nullptr;
  }
  return std::get_if<CloseOperation>(&call_.operations[index_ + 1]);
}

// Linux sends GETATTR before each CLOSE. The two concern different shards, and a valid GETATTR of
// an open file does not fail, so the CLOSE need not wait for it.
void Compound::start_following_close() {
  constexpr size_t kMaximumAttributeListSize = 1024;
  const CloseOperation* const close = find_following_close();
  if (close == nullptr ||
      std::get<GetAttributesOperation>(call_.operations[index_])
          .attributes.has_any_of(kWriteOnlyAttributes) ||
      !check_reply_size(kMaximumAttributeListSize)) {
    return;
  }
  if (const Result<NfsStateId> state = resolve_file_state(close->state)) {
    const RequestId id = compute_request_id(index_ + 1, OperationPhase::kExecute, 0);
    tasks_.spawn_task(
        complete_future(call_home(home::CloseOpenRequest{id, *state}), started_close_.emplace()));
  }
}

Task<Result<home::CloseOpenResponse>> Compound::log_close(const NfsStateId& state) {
  if (started_close_) return std::exchange(started_close_, {}).value().take_value();
  return call_home(home::CloseOpenRequest{make_request_id(OperationPhase::kExecute), state});
}

bool Compound::has_later_operation(Opcode opcode) const {
  return std::any_of(call_.operations.begin() + index_ + 1, call_.operations.end(),
                     [&](const Operation& operation) { return get_opcode(operation) == opcode; });
}

bool Compound::follows_content_change() const {
  using enum Opcode;
  return is_one_of(get_opcode(call_.operations[index_ - 1]), {kWrite, kAllocate, kDeallocate});
}

Status Compound::check_position(Opcode opcode) const {
  if (opcode == Opcode::kSequence) {
    return index_ == 0 ? Status() : make_error(NfsStatus::kSequencePosition);
  }
  if (claim_) {
    return opcode == Opcode::kBindConnection ? make_error(NfsStatus::kNotOnlyOperation) : Status();
  }
  if (opcode == Opcode::kIllegal) return {};
  if (!is_allowed_without_session(opcode)) return make_error(NfsStatus::kOperationNotInSession);
  return call_.operation_count == 1 ? Status() : make_error(NfsStatus::kNotOnlyOperation);
}

Status Compound::check_reply_size(size_t added_size) const {
  if (!claim_) return {};
  const NfsChannelAttributes& channel = get_session().get_record().fore_channel;
  const size_t size = reply_.size() + added_size;
  if (size > channel.maximum_reply_size) return make_error(NfsStatus::kReplyTooBig);
  if (should_cache_reply_ && size > channel.maximum_cached_reply_size) {
    return make_error(NfsStatus::kReplyTooBigToCache);
  }
  return {};
}

size_t Compound::get_remaining_reply_size() const {
  const size_t limit = get_session().get_record().fore_channel.maximum_reply_size;
  return limit - std::min(limit, reply_.size());
}

Task<Status> Compound::pin_resolution(Status status) {
  const Result<FileHandle> resolved = status.map([this] { return current_file->handle; });
  CO_ASSIGN_OR_RETURN(const FileHandle pinned, co_await record_first_result(resolved));
  if (!resolved || *resolved != pinned) {
    record_coverage("nfs.resolution_pinned");
    co_return co_await select_file(pinned);
  }
  co_return Status();
}

Task<Status> Compound::enter_session(SequenceOperation operation) {
  const CompoundProperties properties{record_.size(), call_.operation_count, digest_,
                                      is_destructive(), call_.transaction_id};
  CO_ASSIGN_OR_RETURN(claim_,
                      co_await services_.sessions.claim_slot(operation, properties, connection_));
  claim_->slot->start_time = get_loop().get_time();
  // Linux repeats a killed rename anyway.
  if (properties.is_destructive &&
      get_opcode(call_.operations[first_mutation_index_]) != Opcode::kRename)
    arrival_time_ = std::min(arrival_time_, claim_->earliest_send_time);
  should_cache_reply_ = operation.should_cache_reply;
  const uint32_t highest_slot = get_session().get_record().fore_channel.slot_count - 1;
  output_.write_values(SequenceOperation::Response{operation.session, operation.sequence,
                                                   operation.slot, highest_slot, highest_slot});
  sequence_flags_offset_ = output_.get_size() - kXdrUnitSize;
  co_return Status();
}

RequestId Compound::make_request_id(OperationPhase phase, uint32_t index) {
  for (std::optional<SelectedFile>* file : {&current_file, &saved_file}) {
    if (*file) (*file)->attributes.reset();
  }
  return compute_request_id(index_, phase, index);
}

std::optional<RequestId> Compound::find_spare_request_id(uint32_t number) const {
  const uint32_t slot_number = number >> home::kLockStateIndexBits;
  const uint32_t operation_index = call_.operation_count + (slot_number / kPhaseCount);
  if (operation_index >= kMaximumOperationCount) return std::nullopt;
  return compute_request_id(operation_index, static_cast<OperationPhase>(slot_number % kPhaseCount),
                            number % (1U << home::kLockStateIndexBits));
}

RequestId Compound::compute_request_id(uint32_t operation_index, OperationPhase phase,
                                       uint32_t index) const {
  const home::SessionRecord& session = get_session().get_record();
  const uint32_t client_slot = (session.slot_bank * kMaximumSessionSlotCount) + claim_->slot_index;
  if (is_bug_planted("nfs.new_identity_on_resend") && may_be_resend()) ++index;
  const uint32_t operation_slot = (client_slot * kMaximumOperationCount) + operation_index;
  const uint64_t generation = uint64_t{session.id.generation} << (64 - home::kGenerationBits);
  return {.session = session.id.client,
          .slot = SlotIndex((operation_slot * kPhaseCount) + static_cast<uint32_t>(phase)),
          .sequence = SequenceNumber(generation |
                                     (claim_->slot->sequence << home::kLockStateIndexBits) | index),
          .digest = digest_};
}

}  // namespace reelfs::nfs
