// What happens between an operation's decision and the sending of its mutation.
#include "nfs/compound.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {

void Compound::defer_refusal(Status status) {
  if (refusal_) refusal_ = std::move(status);
}

Status Compound::refuse_access(Error error) {
  if (!has_later_mutation()) return make_error(std::move(error));
  if (access_refusal_) access_refusal_ = make_error(std::move(error));
  return {};
}

Status Compound::admit_operation(Opcode opcode) {
  using enum Opcode;
  const bool describes_result = is_one_of(opcode, {kGetAttributes, kAccess});
  if (!describes_result && opcode != kGetHandle) has_recorded_success_ = false;
  if (access_refusal_ || (describes_result && has_recorded_success_) ||
      is_one_of(opcode, {kSequence, kPutHandle, kSaveHandle, kRestoreHandle, kGetHandle, kClose,
                         kDowngradeOpen, kUnlock, kFreeStateId})) {
    return {};
  }
  if (!is_mutation(opcode)) return access_refusal_;
  refusal_ = access_refusal_;
  return {};
}

Task<Status> Compound::admit_mutation(RequestId id, metadata::MutationTarget target) {
  Status admission = take_refusal();
  const bool awaits_name_service = has_nfs_status(admission, NfsStatus::kDelay);
  if (admission && needs_announcement()) admission = co_await log_pending_mutation(id, target);
  if (!is_final_refusal(admission) || current_file->handle.is_pseudo_directory())
    co_return admission;
  CO_RETURN_IF_ERROR(co_await retry_transient_errors([&] {
    return services_.gateway.get_authorizer().record_refusal({id, target, admission.error()});
  }));
  record_coverage("nfs.refusal_found_success");
  // The rest of the compound needs the owners and the groups.
  if (awaits_name_service) co_return make_error(ErrorCode::kUnavailable);
  has_recorded_success_ = true;
  co_return Status();
}

// After NFS4ERR_DELAY a client repeats the whole compound, so no mutation may precede it.
bool Compound::is_destructive() const {
  using enum Opcode;
  return is_one_of(get_opcode(call_.operations[first_mutation_index_]),
                   {kRemove, kRename, kSetAttributes, kDeallocate, kSetExtendedAttribute,
                    kRemoveExtendedAttribute});
}

bool Compound::needs_announcement() const {
  return index_ == first_mutation_index_ && is_destructive();
}

Task<Status> Compound::log_pending_mutation(RequestId id, metadata::MutationTarget target) {
  const bool is_rename = get_opcode(call_.operations[index_]) == Opcode::kRename;
  const RaisedTimeouts::Timeouts timeouts = services_.node.raised_timeouts.get_timeouts(
      {get_client(), digest_, arrival_time_}, is_rename);
  const auto is_too_old = [&] {
    const Duration pause = services_.mutation_timeouts.get_pause_since(start_time_);
    return get_age() >= timeouts.total || start_time_ - arrival_time_ + pause >= timeouts.waiting;
  };
  // The announcement and its fence would add to an overload.
  if (is_too_old()) co_return make_error(NfsStatus::kDelay);
  if (claim_->drain_end_time && get_session().is_linux() && !is_rename) {
    co_await sleep_for(std::max(*claim_->drain_end_time - get_loop().get_time(), Duration()));
    // Linux repeats the request at once after this status, and a signal cannot fail the call.
    co_return make_error(NfsStatus::kUncachedReply);
  }
  CO_ASSIGN_OR_RETURN(
      const home::ConnectionEpoch epoch,
      co_await call_home(home::AnnounceMutationRequest{
          id, std::move(target), claim_->connection_epoch, timeouts.total, claim_->compound}));
  reach_crash_point("nfs.mutation_announced");
  claim_->attachment->raise_epoch(claim_->slot_index, static_cast<uint32_t>(claim_->slot->sequence),
                                  epoch);
  if (epoch == claim_->connection_epoch && !is_too_old()) co_return Status();
  record_coverage("nfs.mutation_delayed");
  co_return make_error(NfsStatus::kDelay);
}

}  // namespace reelfs::nfs
