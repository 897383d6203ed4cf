#include "metadata/nfs/leader_state.h"

#include "metadata/nfs/client_step.h"
#include "metadata/service.h"

namespace reelfs::metadata::nfs {
namespace {

template <auto kGetTable, typename... Requests>
void register_table_handlers(MetadataService& service) {
  (service.register_handler<Requests>([](ShardLeader& leader, Requests request) {
    return (leader.get_nfs().*kGetTable)().handle_request(std::move(request));
  }),
   ...);
}

Task<Result<Bytes>> pin_result(ShardLeader& leader, PinResultRequest request) {
  co_return co_await mutate_client_state(leader, request.id,
                                         [&](storage::View& /*view*/) { return request.result; });
}

}  // namespace

Task<Status> LeaderState::recover_state() {
  if (leader_.get_shard_id().value >= leader_.get_router().get_map().session_shard_count) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await clients_.load_clients());
  CO_RETURN_IF_ERROR(co_await opens_.load_indexes());
  leader_.spawn_task(run_purges());
  co_return Status();
}

Task<Status> LeaderState::run_purges() {
  uint64_t purged_version = 0;
  while (true) {
    co_await sleep_for(leader_.get_options().sessions.tick_interval);
    CO_RETURN_IF_ERROR(co_await opens_.purge_reservations());
    const uint64_t version = get_session_registry(leader_).get_expiry_version();
    if (std::exchange(purged_version, version) == version) continue;
    CO_RETURN_IF_ERROR(co_await opens_.purge_opens());
    CO_RETURN_IF_ERROR(co_await clients_.purge_ended_clients());
  }
}

void register_handlers(MetadataService& service) {
  register_table_handlers<&LeaderState::get_clients, ExchangeIdRequest, CreateNfsSessionRequest,
                          LoadSessionRequest, RenewSessionsRequest, CheckpointSlotRequest,
                          DestroyNfsSessionRequest, DestroyClientRequest, CompleteReclaimRequest>(
      service);
  register_table_handlers<&LeaderState::get_opens, AddOpenRequest, FailOpenRequest,
                          CheckShareRequest, SettleOpenRequest, ReleaseShareRequest,
                          DowngradeOpenRequest, CloseOpenRequest, CheckStatesRequest,
                          PrepareLockRequest, RecordLockRequest, FreeStateRequest>(service);
  service.register_handler(&pin_result);
}

}  // namespace reelfs::metadata::nfs
