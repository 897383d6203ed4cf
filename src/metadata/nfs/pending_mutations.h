#pragma once

#include <absl/container/btree_map.h>

#include <utility>
#include <vector>

#include "metadata/nfs/client_table.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata::nfs {

// The destructive mutations that front ends may be sending for the clients whose home is this
// shard. A client abandons a request without notice when its caller is killed. Each mutation is
// therefore fenced after its timeout, and before its client is served on a new connection: unless
// it has a recorded reply, it gets NFS4ERR_DELAY, after which a waiting client sends a new request.
class PendingMutations {
 public:
  PendingMutations(LeaderContext& leader, DirectoryRouter& directory_router, ClientTable& clients)
      : leader_(leader), directory_router_(directory_router), clients_(clients) {}

  Task<Status> load_mutations();
  // Runs for the whole term.
  Task<> run_timeouts();

  // A client's first session counts as a new connection of each possible earlier boot.
  Task<Result<SessionRecord>> handle_request(CreateNfsSessionRequest request);
  Task<Result<ConnectionEpoch>> handle_request(AttachConnectionRequest request);
  Task<Result<ConnectionEpoch>> handle_request(AnnounceMutationRequest request);

 private:
  // The client, and a hash of the request id.
  using MutationKey = std::pair<SessionId, uint64_t>;
  struct Entry {
    RefuseRequest fence;
    TimePoint deadline;
    // Not stored.
    std::optional<CompoundHash> compound;
  };

  // Succeeds when none of these mutations can take effect any more.
  Task<Status> fence_mutations(std::vector<MutationKey> keys);

  LeaderContext& leader_;
  DirectoryRouter& directory_router_;
  ClientTable& clients_;
  // Equal to the rows as proposed.
  absl::btree_map<MutationKey, Entry> entries_;
  WaitList first_entry_waiter_;
};

}  // namespace reelfs::metadata::nfs
