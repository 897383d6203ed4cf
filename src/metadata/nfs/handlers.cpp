#include "metadata/nfs/handlers.h"

#include "metadata/nfs/client_step.h"
#include "metadata/nfs/leader_state.h"
#include "metadata/orphan_row.h"
#include "metadata/service.h"
#include "metadata/session/leader_state.h"
#include "metadata/trash/rows.h"

namespace reelfs::metadata::nfs {
namespace {

template <auto kGetTable, typename... Requests>
void register_table_handlers(MetadataService& service) {
  (service.register_handler<Requests>([](ShardLeader& leader, Requests request) {
    return (leader.get_nfs().*kGetTable)().handle_request(std::move(request));
  }),
   ...);
}

template <typename Request>
Task<Result<typename Request::Response>> call_leader_state(ShardLeader& leader, Request request) {
  return leader.get_nfs().handle_request(std::move(request));
}

Task<Result<SessionId>> read_remover(ShardLeader& leader, ReadRemoverRequest request) {
  co_return co_await leader.read_inode(
      request.inode, [&](storage::View& view) -> Result<SessionId> {
        if (const Result<InodeRow> row = load_inode(view, request.inode);
            row.has_value() && row->trash_sequence != TrashSequence()) {
          return view.get_row<trash::TrashRow>(trash::make_trash_key(row->trash_sequence))
              .value_or(trash::TrashRow())
              .remover;
        }
        return view.get_row<OrphanRow>(Key(Table::kOrphan, request.inode.value))
            .value_or(OrphanRow())
            .remover;
      });
}

Task<Result<Bytes>> record_first_result(ShardLeader& leader, PinResultRequest request) {
  co_return co_await mutate_client_state(leader, leader.get_sessions().get_registry(), request.id,
                                         [&](storage::View& /*view*/) { return request.result; });
}

}  // namespace

void register_handlers(MetadataService& service) {
  register_table_handlers<&LeaderState::get_clients, LoadSessionRequest, RenewSessionsRequest,
                          CheckpointSlotRequest, UpdateCallbackStateRequest,
                          DestroyNfsSessionRequest, DestroyClientRequest, CompleteReclaimRequest,
                          CheckReclaimRequest>(service);
  register_table_handlers<
      &LeaderState::get_opens, AddOpenRequest, FailOpenRequest, FenceOpensRequest,
      RefreshSizeRequest, IsRefreshingOpenRequest, AdmitReopeningRequest, CheckShareRequest,
      ResolveShareCheckRequest, ReleaseShareRequest, DowngradeOpenRequest, CloseOpenRequest,
      CheckStatesRequest, PrepareLockRequest, RecordLockRequest, UndoLockRequest, FreeStateRequest,
      FindHeldInodesRequest, HasOpenRequest, ListOpensRequest>(service);
  register_table_handlers<&LeaderState::get_pending_mutations, CreateNfsSessionRequest,
                          AttachConnectionRequest, AnnounceMutationRequest>(service);
  service.register_handler(&call_leader_state<ExchangeIdRequest>);
  service.register_handler(&read_remover);
  service.register_handler(&record_first_result);
}

}  // namespace reelfs::metadata::nfs
