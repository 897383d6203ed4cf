#pragma once

#include "metadata/nfs/client_table.h"
#include "metadata/nfs/open_table.h"
#include "metadata/nfs/pending_mutations.h"

namespace reelfs::metadata::nfs {

// What the leader of a home shard keeps in memory for NFS clients.
class LeaderState {
 public:
  LeaderState(LeaderContext& leader, DirectoryRouter& directory_router,
              session::SessionRegistry& registry)
      : leader_(leader),
        registry_(registry),
        opens_(leader, registry),
        clients_(leader, registry, opens_),
        pending_mutations_(leader, directory_router, clients_) {}

  // Follows the recovery of the sessions.
  Task<Status> recover_state();

  ClientTable& get_clients() { return clients_; }
  OpenTable& get_opens() { return opens_; }
  PendingMutations& get_pending_mutations() { return pending_mutations_; }

 private:
  Task<Status> run_purges();

  LeaderContext& leader_;
  const session::SessionRegistry& registry_;
  OpenTable opens_;
  ClientTable clients_;
  PendingMutations pending_mutations_;
};

}  // namespace reelfs::metadata::nfs
