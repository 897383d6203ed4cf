#pragma once

#include "metadata/nfs/client_table.h"
#include "metadata/nfs/open_table.h"
#include "metadata/nfs/pending_mutations.h"
#include "metadata/nfs/reclaim_table.h"
#include "runtime/semaphore.h"

namespace reelfs::metadata::nfs {

// What the leader of a home shard keeps in memory for NFS clients.
class LeaderState {
 public:
  LeaderState(LeaderContext& leader, DirectoryRouter& directory_router,
              session::SessionRegistry& registry)
      : leader_(leader),
        registry_(registry),
        opens_(leader, registry, reclaims_, ended_boots_,
               [this](SessionId id) { return clients_.find_boot(id); }),
        clients_(leader, registry, opens_, ended_boots_),
        pending_mutations_(leader, directory_router, clients_) {}

  // Follows the recovery of the sessions.
  Task<Status> recover_state();

  // Answers when the ReclaimTable includes the opens of the machine's ended clients.
  Task<Result<ExchangeIdResponse>> handle_request(ExchangeIdRequest request);

  ClientTable& get_clients() { return clients_; }
  OpenTable& get_opens() { return opens_; }
  PendingMutations& get_pending_mutations() { return pending_mutations_; }

 private:
  Task<Status> run_purges();
  Task<Status> purge_ended_clients();
  void update_reclaim_table(storage::View& view, SessionId client, InodeId inode,
                            const FileStates& states);

  LeaderContext& leader_;
  const session::SessionRegistry& registry_;
  ReclaimTable reclaims_{leader_};
  EndedBootTable ended_boots_{leader_, reclaims_};
  OpenTable opens_;
  ClientTable clients_;
  PendingMutations pending_mutations_;
  Semaphore purge_mutex_{1};
  uint64_t purged_expiry_version_ = 0;
};

}  // namespace reelfs::metadata::nfs
