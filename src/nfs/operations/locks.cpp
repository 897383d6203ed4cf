// Byte-range locks. The inode's shard holds them, together with those of native clients, and the
// client's home shard holds their state ids.
#include "nfs/operations/operations.h"
#include "nfs/wire/callback_operations.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {
namespace {

// The name is stored with each lock state. That of Linux has 20 bytes.
constexpr size_t kMaximumNotifiedOwnerLength = 128;
constexpr uint32_t kMaximumLockAttemptCount = 64;

Result<FileLock> make_file_lock(const Compound& compound, RangeLockType type, uint64_t offset,
                                uint64_t length) {
  RETURN_IF_ERROR(compound.get_current_regular_file());
  const bool is_unlimited = length == kUnlimitedLockLength;
  if (type < RangeLockType::kRead || type > RangeLockType::kBlockingWrite || length == 0 ||
      (!is_unlimited && length > kUnlimitedLockLength - offset)) {
    return make_error(NfsStatus::kInvalidArgument);
  }
  const bool is_shared = type == RangeLockType::kRead || type == RangeLockType::kBlockingRead;
  return FileLock{.session = compound.get_client(),
                  .type = is_shared ? LockType::kShared : LockType::kExclusive,
                  .first_byte = offset,
                  .last_byte = is_unlimited ? kUnlimitedLockLength : offset + length - 1};
}

Status report_conflict(Compound& compound, const FileLock& held) {
  const std::string owner_name = encode_xdr(held.owner);
  compound.get_output().write_values(
      LockConflict{held.first_byte,
                   held.last_byte >= kMaximumFileSize ? kUnlimitedLockLength
                                                      : held.last_byte - held.first_byte + 1,
                   held.type == LockType::kShared ? RangeLockType::kRead : RangeLockType::kWrite,
                   {held.session, owner_name}});
  return make_error(NfsStatus::kDenied);
}

void request_notification(Compound& compound, const FileLock& lock, const StateOwner& owner) {
  const NfsSessionId& session = compound.get_session().get_record().id;
  const FileHandle& file = compound.current_file->handle;
  const std::string handle = encode_file_handle(compound.get_map().token_key, file);
  LaneServices& services = compound.get_services();
  services.lock_waiters.add_waiter(
      session, file.inode, lock,
      encode_xdr(NotifyLockOperation{.file_handle = handle, .owner = owner}));
  if (!services.node.back_channels.find_sender(session)) compound.report_missing_back_channel();
}

// A size refresh stops all calls of a machine until its requests are answered. So while one of them
// waits, as for an unavailable shard, only the lock's caller is made to wait.
bool has_waiting_request(Compound& compound) {
  constexpr Duration kWaitingCompoundAge = 750ms;
  const TimePoint start_time = get_loop().get_time() - compound.get_age();
  return compound.get_session().has_compound_from_before(start_time - kWaitingCompoundAge) ||
         compound.get_services().node.stalled_clients.contains_client(compound.get_client());
}

// Each of the three steps is recorded, so a resend continues where the last execution stopped. A
// blocking lock does not wait here, because its caller may be killed meanwhile. Returns false if
// another change of the owner has overtaken this one.
Task<Result<bool>> try_change_lock(Compound& compound, const home::PrepareLockRequest& preparation,
                                   FileLock lock, bool should_wait, uint32_t attempt_index) {
  const InodeId inode = preparation.state.inode;
  CO_ASSIGN_OR_RETURN(const home::LockTarget target, co_await compound.call_home(preparation));
  lock.owner = target.owner;
  const Result<std::optional<FileLock>> reply = co_await compound.call_gateway(SetLockRequest{
      .id = compound.make_request_id(OperationPhase::kExecute, attempt_index),
      .inode = inode,
      .lock = lock,
      .cached_size = target.cached_size,
      .postpones_size_refresh = target.cached_size && has_waiting_request(compound)});
  if (has_nfs_status(reply, NfsStatus::kNotSame)) {
    record_coverage("nfs.size_refresh_started");
    CO_RETURN_IF_ERROR(co_await compound.call_home(
        home::RefreshSizeRequest{compound.make_request_id(OperationPhase::kSettle, attempt_index),
                                 inode, target.open_number}));
    co_return make_error(NfsStatus::kBadStateId);
  }
  CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict, reply);
  if (conflict && should_wait && !target.owner_name.empty())
    request_notification(compound, lock, {lock.session, target.owner_name});
  if (conflict) co_return make_error(report_conflict(compound, *conflict).error());
  reach_crash_point("nfs.lock_changed");
  const Result<NfsStateId> state = co_await compound.call_home(
      home::RecordLockRequest{compound.make_request_id(OperationPhase::kSettle, attempt_index),
                              inode, target.open_number, lock, target.owner_name, target.version});
  if (has_nfs_status(state, NfsStatus::kOldStateId)) {
    record_coverage("nfs.lock_change_overtaken");
    co_return false;
  }
  // The open was closed meanwhile, so no state id remains with which the client could unlock.
  if (!state && find_nfs_status(state.error())) {
    lock.type = LockType::kUnlock;
    CO_RETURN_IF_ERROR(co_await compound.call_gateway(SetLockRequest{
        compound.make_request_id(OperationPhase::kFinish, attempt_index), inode, lock}));
  }
  CO_ASSIGN_OR_RETURN(compound.current_file->state, state);
  compound.get_output().write_values(*state);
  co_return true;
}

// Restores the range of a LOCK that has failed after the inode's shard granted an overtaken
// attempt. The request indexes follow those of the attempts. Fails only with a transient error.
Task<Status> undo_lock(Compound& compound, home::UndoLockRequest request) {
  constexpr uint32_t kLastIndex = (1 << home::kLockStateIndexBits) - 1;
  const auto ignore_refusal = [](const auto& result) {
    return metadata::has_transient_error(result) ? make_error(result.error()) : Status();
  };
  const auto set_lock = [&](RequestId id, const FileLock& lock) {
    return compound.call_gateway(SetLockRequest{id, request.state.inode, lock});
  };
  request.id = compound.make_request_id(OperationPhase::kSettle, kMaximumLockAttemptCount);
  const auto changes = co_await compound.call_home(request);
  // The open is closed, or another execution has finished.
  if (!changes) co_return ignore_refusal(changes);
  reach_crash_point("nfs.lock_undo_started");
  uint32_t index = kMaximumLockAttemptCount;
  for (const FileLock& change : *changes) {
    const std::optional<RequestId> id =
        index < kLastIndex ? compound.make_request_id(OperationPhase::kFinish, index)
                           : compound.find_spare_request_id(index - kLastIndex);
    if (!id) break;
    ++index;
    CO_RETURN_IF_ERROR(ignore_refusal(co_await set_lock(*id, change)));
  }
  request.id = compound.make_request_id(OperationPhase::kSettle, kMaximumLockAttemptCount + 1);
  request.is_finished = true;
  const auto finished = co_await compound.call_home(request);
  if (!has_nfs_status(finished, NfsStatus::kBadStateId)) co_return ignore_refusal(finished);
  // The open was closed meanwhile, perhaps before its locks were restored.
  co_return ignore_refusal(
      co_await set_lock(compound.make_request_id(OperationPhase::kFinish, kLastIndex),
                        {compound.get_client(), changes->front().owner}));
}

// See home::SizeRefresh. The holder's own writes have given its client the size at the unlock. That
// is read first, so that a resend cannot record a size that the next holder has set.
Task<Status> prepare_size_check(Compound& compound, const FileLock& lock,
                                home::PrepareLockRequest& preparation) {
  if (!compound.refreshes_sizes()) co_return Status();
  preparation.checks_size = lock.type == LockType::kExclusive;
  if (lock.type != LockType::kUnlock || !lock.covers_whole_file()) co_return Status();
  const Result<Attributes> attributes = co_await compound.read_current_attributes();
  if (metadata::has_transient_error(attributes)) co_return make_error(attributes.error());
  if (attributes) preparation.unlocked_size = {attributes->size, attributes->change_counter};
  co_return Status();
}

// Repeats an overtaken change. An error would leave its lock held, because Linux neither repeats
// the LOCK of a killed thread nor undoes one that has failed.
Task<Status> change_lock(Compound& compound, home::PrepareLockRequest preparation, FileLock lock,
                         bool should_wait) {
  CO_ASSIGN_OR_RETURN(preparation.state, compound.resolve_file_state(preparation.state));
  preparation.type = lock.type;
  preparation.returns_version = true;
  CO_RETURN_IF_ERROR(co_await prepare_size_check(compound, lock, preparation));
  Result<bool> is_recorded = false;
  uint32_t index = 0;
  for (; index < kMaximumLockAttemptCount; ++index) {
    preparation.id = compound.make_request_id(OperationPhase::kPrepare, index);
    is_recorded = co_await try_change_lock(compound, preparation, lock, should_wait, index);
    if (has_error(is_recorded, ErrorCode::kSupersededRequest)) {
      // Another execution has started a later attempt only if it has superseded the first phase.
      const Result<home::LockTarget> target = co_await compound.call_home(preparation);
      if (metadata::has_transient_error(target)) co_return make_error(target.error());
      if (!has_error(target, ErrorCode::kSupersededRequest)) break;
    } else if (!is_recorded || *is_recorded) {
      break;
    }
    preparation.state.sequence = 0;
    preparation.unlocked_size.reset();
  }
  if (is_recorded && *is_recorded) co_return Status();
  if (index > 0 && lock.type != LockType::kUnlock && !metadata::has_transient_error(is_recorded))
    CO_RETURN_IF_ERROR(
        co_await undo_lock(compound, {{}, preparation.state, preparation.new_owner, lock}));
  CO_RETURN_IF_ERROR(is_recorded);
  co_return make_error(NfsStatus::kDelay);
}

}  // namespace

Task<Status> execute_operation(Compound& compound, const LockOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileLock lock,
                      make_file_lock(compound, operation.type, operation.offset, operation.length));
  // The locks of an ended client are lost. After NFS4ERR_NO_GRACE, Linux would stop reclaiming, and
  // open its remaining files anew, also those that it must not write.
  if (operation.is_reclaim) {
    // The home shard may have no row of this lock. Linux writes nothing before its last reclaim.
    if (compound.get_map().feature_version >= kFeatureVersion5) {
      CO_RETURN_IF_ERROR(co_await compound.call_home(
          home::FenceOpensRequest{compound.make_request_id(OperationPhase::kPrepare),
                                  compound.current_file->handle.inode}));
    }
    co_return make_error(NfsStatus::kBadReclaim);
  }
  home::PrepareLockRequest preparation{.state = operation.state};
  if (operation.is_new_owner) {
    preparation.new_owner = hash_state_owner(compound.get_map(), operation.owner);
    // Linux reuses an owner's name for another open, and CLOSE must release only its own locks.
    CO_ASSIGN_OR_RETURN(const NfsStateId open, compound.resolve_file_state(operation.state));
    preparation.new_owner->value ^= open.number;
    if (compound.get_session().get_record().callbacks &&
        operation.owner.name.size() <= kMaximumNotifiedOwnerLength) {
      preparation.new_owner_name = operation.owner.name;
    }
  }
  co_return co_await change_lock(compound, preparation, lock,
                                 operation.type >= RangeLockType::kBlockingRead);
}

Task<Status> execute_operation(Compound& compound, const UnlockOperation& operation) {
  CO_ASSIGN_OR_RETURN(FileLock lock,
                      make_file_lock(compound, operation.type, operation.offset, operation.length));
  lock.type = LockType::kUnlock;
  co_return co_await change_lock(compound, {.state = operation.state}, lock, false);
}

Task<Status> execute_operation(Compound& compound, const TestLockOperation& operation) {
  CO_ASSIGN_OR_RETURN(FileLock lock,
                      make_file_lock(compound, operation.type, operation.offset, operation.length));
  lock.owner = hash_state_owner(compound.get_map(), operation.owner);
  const InodeId inode = compound.current_file->handle.inode;
  CO_ASSIGN_OR_RETURN(std::optional<FileLock> conflict,
                      co_await compound.call_gateway(TestLockRequest{inode, lock}));
  // The id of the owner's own locks differs from the hash by the number of their open.
  if (conflict && conflict->session == lock.session &&
      (conflict->owner.value ^ lock.owner.value) <= std::numeric_limits<uint32_t>::max()) {
    lock.owner = conflict->owner;
    CO_ASSIGN_OR_RETURN(conflict, co_await compound.call_gateway(TestLockRequest{inode, lock}));
  }
  co_return conflict ? report_conflict(compound, *conflict) : Status();
}

}  // namespace reelfs::nfs
