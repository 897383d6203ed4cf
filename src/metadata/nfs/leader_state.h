#pragma once

#include "metadata/nfs/client_table.h"
#include "metadata/nfs/open_table.h"

namespace reelfs::metadata {
class MetadataService;
}

namespace reelfs::metadata::nfs {

// What the leader of a home shard keeps in memory for NFS clients.
class LeaderState {
 public:
  explicit LeaderState(ShardLeader& leader) : leader_(leader), clients_(leader), opens_(leader) {}

  // Follows the recovery of the sessions.
  Task<Status> recover_state();

  ClientTable& get_clients() { return clients_; }
  OpenTable& get_opens() { return opens_; }

 private:
  Task<Status> run_purges();

  ShardLeader& leader_;
  ClientTable clients_;
  OpenTable opens_;
};

void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata::nfs
