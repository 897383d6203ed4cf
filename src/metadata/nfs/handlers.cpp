#include "metadata/nfs/handlers.h"

#include "metadata/nfs/client_step.h"
#include "metadata/nfs/leader_state.h"
#include "metadata/service.h"
#include "metadata/session/leader_state.h"

namespace reelfs::metadata::nfs {
namespace {

template <auto kGetTable, typename... Requests>
void register_table_handlers(MetadataService& service) {
  (service.register_handler<Requests>([](ShardLeader& leader, Requests request) {
    return (leader.get_nfs().*kGetTable)().handle_request(std::move(request));
  }),
   ...);
}

Task<Result<Bytes>> record_first_result(ShardLeader& leader, PinResultRequest request) {
  co_return co_await mutate_client_state(leader, leader.get_sessions().get_registry(), request.id,
                                         [&](storage::View& /*view*/) { return request.result; });
}

Task<Result<InodeId>> read_link_directory(ShardLeader& leader, ReadLinkDirectoryRequest request) {
  CO_RETURN_IF_ERROR(
      co_await leader.get_locks().wait_for_intents({make_inode_claim(request.inode)}));
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) -> Result<InodeId> {
        return load_inode(view, request.inode).value_or(InodeRow()).link_directory;
      });
}

}  // namespace

void register_handlers(MetadataService& service) {
  register_table_handlers<&LeaderState::get_clients, ExchangeIdRequest, CreateNfsSessionRequest,
                          LoadSessionRequest, RenewSessionsRequest, CheckpointSlotRequest,
                          UpdateCallbackStateRequest, DestroyNfsSessionRequest,
                          DestroyClientRequest, CompleteReclaimRequest>(service);
  register_table_handlers<&LeaderState::get_opens, AddOpenRequest, FailOpenRequest,
                          CheckShareRequest, ResolveShareCheckRequest, ReleaseShareRequest,
                          DowngradeOpenRequest, CloseOpenRequest, CheckStatesRequest,
                          PrepareLockRequest, RecordLockRequest, UndoLockRequest, FreeStateRequest,
                          FindHeldInodesRequest, HasOpenRequest>(service);
  register_table_handlers<&LeaderState::get_pending_mutations, AttachConnectionRequest,
                          AnnounceMutationRequest>(service);
  service.register_handler(&record_first_result);
  service.register_handler(&read_link_directory);
}

}  // namespace reelfs::metadata::nfs
