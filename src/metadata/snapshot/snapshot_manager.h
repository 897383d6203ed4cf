#pragma once

#include "metadata/inode_allocator.h"
#include "metadata/maintenance/content_maintenance.h"
#include "metadata/snapshot/messages.h"
#include "metadata/transaction/participant.h"

namespace reelfs::metadata::snapshot {

// Adds snapshots to a shard, and removes those that the cluster map no longer has.
class SnapshotManager {
 public:
  SnapshotManager(LeaderContext& leader, const Participant& participant, InodeAllocator& allocator,
                  file::ContentMaintenance& maintenance)
      : leader_(leader),
        participant_(participant),
        allocator_(allocator),
        maintenance_(maintenance) {}

  // Precedes every write of the term.
  Task<Status> recover_state();

  Task<Result<rpc::Empty>> enter_barrier(EnterBarrierRequest request);
  Task<Result<rpc::Empty>> leave_barrier(LeaveBarrierRequest request);
  // See GetSnapshotEpochRequest.
  Task<Result<SnapshotEpoch>> find_epoch(SnapshotTag tag);

 private:
  // Replaces the suspension, and the timeout of the previous one.
  void start_suspension(Suspension suspension, Duration timeout);
  Task<> limit_suspension(uint64_t suspension_number, Duration timeout);
  // Also returns when the present suspension ends or is replaced. True if it still lasts.
  Task<bool> wait_for_intents();
  void store_state(storage::View& view, SnapshotState state);
  Task<Status> run_removals();
  Task<Status> purge_history();

  LeaderContext& leader_;
  const Participant& participant_;
  InodeAllocator& allocator_;
  file::ContentMaintenance& maintenance_;
  uint64_t suspension_number_ = 0;
  // The newest epoch that a request of this term has named, except those with a drain_timeout.
  SnapshotEpoch requested_epoch_;
  // The newest entry of a snapshot that this term has proposed.
  LogIndex snapshot_index_;
  // The newest epoch whose barrier lasted from its log entry until its LeaveBarrierRequest.
  SnapshotEpoch completed_epoch_;
};

}  // namespace reelfs::metadata::snapshot
