#include "metadata/session/handlers.h"

#include "metadata/nfs/leader_state.h"
#include "metadata/service.h"
#include "metadata/session/leader_state.h"

namespace reelfs::metadata::session {
namespace {

SessionRegistry& get_registry(ShardLeader& leader) { return leader.get_sessions().get_registry(); }

Task<Result<CreateSessionResponse>> create_session(ShardLeader& leader,
                                                   CreateSessionRequest request) {
  return get_registry(leader).create_session(std::move(request));
}

Task<Result<ReportRound>> renew_session(ShardLeader& leader, KeepAliveRequest request) {
  return get_registry(leader).renew_session(std::move(request));
}

Task<Result<rpc::Empty>> adopt_session(ShardLeader& leader, AdoptSessionRequest request) {
  return get_registry(leader).adopt_session(std::move(request));
}

Task<Result<rpc::Empty>> close_session(ShardLeader& leader, CloseSessionRequest request) {
  return get_registry(leader).close_session(request.session);
}

Task<Result<ReportRound>> begin_round(ShardLeader& leader, BeginReportRoundRequest /*request*/) {
  return get_registry(leader).begin_round();
}

Task<Result<CollectReportsRequest::Response>> collect_reports(ShardLeader& leader,
                                                              CollectReportsRequest request) {
  return get_registry(leader).collect_reports(
      std::move(request),
      std::bind_front(&nfs::OpenTable::list_held_inodes, &leader.get_nfs().get_opens()));
}

Task<Result<std::vector<SessionSummary>>> list_sessions(ShardLeader& leader,
                                                        ListSessionsRequest request) {
  return get_registry(leader).list_sessions(request.after);
}

Task<Result<rpc::Empty>> retain_inode(ShardLeader& leader, RetainInodeRequest request) {
  return leader.get_sessions().get_reclaimer().retain_inode(request.inode);
}

Task<Result<rpc::Empty>> fence_sessions(ShardLeader& leader, FenceSessionsRequest request) {
  return leader.get_sessions().get_fence().fence_sessions({std::move(request)});
}

Task<Result<rpc::Empty>> fence_batch(ShardLeader& leader, FenceBatchRequest request) {
  return leader.get_sessions().get_fence().fence_sessions(std::move(request.fences));
}

Task<Result<IntervalSet>> relay_fence(ShardLeader& leader, RelayFenceRequest request) {
  return leader.get_sessions().get_relay().relay_fence(std::move(request.fence));
}

Task<Result<IntervalSet>> confirm_fences(ShardLeader& leader, ConfirmFencesRequest request) {
  return leader.get_sessions().get_broadcaster().confirm_fences(std::move(request.sessions));
}

Task<Result<IntervalSet>> end_sessions(ShardLeader& leader, EndSessionsRequest request) {
  CO_RETURN_IF_ERROR(co_await get_registry(leader).end_all_sessions(request.recovery_nonce));
  co_return get_registry(leader).list_expired_sessions();
}

Task<Result<IntervalSet>> list_expired_sessions(ShardLeader& leader,
                                                ListExpiredSessionsRequest /*request*/) {
  // A forced recovery can discard the end of a session, and then ends all sessions again.
  if (leader.get_expired_sessions().get_unfenced_home_shards().contains(leader.get_shard_id())) {
    co_return make_error(ErrorCode::kUnavailable,
                         "shard {} has not ended its sessions after a forced recovery",
                         leader.get_shard_id());
  }
  IntervalSet sessions = get_registry(leader).list_expired_sessions();
  // A deposed leader would not know the sessions that its successor has ended.
  CO_RETURN_IF_ERROR(co_await leader.get_leadership().confirm_step({}));
  co_return sessions;
}

}  // namespace

void register_handlers(MetadataService& service) {
  service.register_handler(&create_session);
  service.register_handler(&renew_session);
  service.register_handler(&adopt_session);
  service.register_handler(&close_session, PeerRole::kAdministrator);
  service.register_handler(&begin_round);
  service.register_handler(&collect_reports);
  service.register_handler(&list_sessions, PeerRole::kAdministrator);
  service.register_handler(&retain_inode);
  service.register_handler(&fence_sessions);
  service.register_handler(&fence_batch);
  service.register_handler(&relay_fence);
  service.register_handler(&confirm_fences);
  service.register_handler(&end_sessions);
  service.register_handler(&list_expired_sessions);
}

}  // namespace reelfs::metadata::session
