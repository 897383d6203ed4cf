// The operations on existing opens and state ids.
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

Task<Status> release_locks(Compound& compound, InodeId inode,
                           const std::vector<LockOwnerId>& owners) {
  for (uint32_t index = 0; index < owners.size(); ++index) {
    const SetLockRequest request{compound.make_request_id(OperationPhase::kFinish, index), inode,
                                 FileLock{compound.get_client(), owners[index]}};
    const auto reply = co_await compound.call_gateway(request);
    // kSupersededRequest means that an earlier execution came further.
    if (!has_error(reply, ErrorCode::kSupersededRequest) &&
        !has_error(reply, ErrorCode::kStaleInode)) {
      CO_RETURN_IF_ERROR(reply);
    }
  }
  co_return Status();
}

}  // namespace

LockOwnerId hash_state_owner(const ClusterMap& map, const StateOwner& owner) {
  return LockOwnerId(compute_keyed_hash(map.name_hash_key, owner.name));
}

Task<Status> execute_operation(Compound& compound, const CloseOperation& operation) {
  CO_ASSIGN_OR_RETURN(const NfsStateId state, compound.resolve_file_state(operation.state));
  CO_ASSIGN_OR_RETURN(const home::CloseOpenResponse response, co_await compound.log_close(state));
  CO_RETURN_IF_ERROR(co_await release_locks(compound, state.inode, response.lock_owners));
  // A mark that remains only makes opens slower, until the client ends.
  if (response.had_reservation) {
    co_await call_home_shards(compound, home::ReleaseShareRequest{state});
  }
  compound.current_file->state.reset();
  compound.get_output().write_values(kInvalidStateId);
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const DowngradeOpenOperation& operation) {
  home::DowngradeOpenRequest request{
      .id = compound.make_request_id(OperationPhase::kExecute),
      .mode = {operation.share_access & ~OpenOperation::kDelegationPreferenceMask,
               operation.share_deny}};
  CO_ASSIGN_OR_RETURN(request.state, compound.resolve_file_state(operation.state));
  CO_ASSIGN_OR_RETURN(const NfsStateId state, co_await compound.call_home(request));
  compound.current_file->state = state;
  compound.get_output().write_values(state);
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const FreeStateIdOperation& operation) {
  CO_ASSIGN_OR_RETURN(const NfsStateId state, compound.resolve_state(operation.state));
  CO_RETURN_IF_ERROR(co_await compound.call_home(
      home::FreeStateRequest{compound.make_request_id(OperationPhase::kExecute), state}));
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const TestStateIdsOperation& operation) {
  CO_ASSIGN_OR_RETURN(const auto accesses, co_await compound.call_home(home::CheckStatesRequest{
                                               compound.get_client(), operation.states}));
  TestStateIdsOperation::Response statuses;
  bool has_advanced_refresh = false;
  for (size_t index = 0; index < accesses.size(); ++index) {
    const Result<uint32_t>& access = accesses[index];
    NfsStatus status = access ? NfsStatus::kOk : convert_to_nfs_status(access.error());
    // Linux tests one state at a time.
    if (access && (*access & home::kNeedsSizeRefresh) != 0 &&
        !std::exchange(has_advanced_refresh, true)) {
      const NfsStateId& state = operation.states.at(index);
      CO_RETURN_IF_ERROR(co_await compound.call_home(
          home::RefreshSizeRequest{compound.make_request_id(OperationPhase::kExecute), state.inode,
                                   state.number, /*is_tested=*/true}));
      status = NfsStatus::kBadStateId;
    }
    // The status of a fenced state is not among those of TEST_STATEID.
    statuses.push_back(status == NfsStatus::kIoError ? NfsStatus::kBadStateId : status);
  }
  compound.get_output().write_values(statuses);
  co_return Status();
}

}  // namespace reelfs::nfs
