#pragma once

#include "metadata/content/write_epochs.h"
#include "metadata/lock/lock_reader.h"
#include "metadata/lock/lock_reservations.h"
#include "metadata/maintenance/background_encoder.h"
#include "metadata/maintenance/chunk_recovery.h"
#include "metadata/maintenance/content_maintenance.h"
#include "metadata/maintenance/release_auditor.h"

namespace reelfs::metadata::file {

// What a shard leader keeps in memory for files.
class LeaderState {
 public:
  LeaderState(LeaderContext& leader, LeaseTable& leases, chunk::ChunkClient& chunk_client)
      : leader_(leader),
        classifier_(leader),
        auditor_(leader, classifier_),
        releaser_(leader, chunk_client, auditor_),
        maintenance_(leader, chunk_client, auditor_, releaser_),
        encoder_(leader, chunk_client.get_options(), maintenance_),
        chunk_recovery_(leader, leases, chunk_client, maintenance_) {}

  Task<Status> recover_state();

  ContentMaintenance& get_maintenance() { return maintenance_; }
  ChunkClassifier& get_classifier() { return classifier_; }
  ReleaseAuditor& get_auditor() { return auditor_; }
  LockReader& get_lock_reader() { return lock_reader_; }
  LockReservations& get_lock_reservations() { return lock_reservations_; }
  LockStore& get_lock_store() { return lock_store_; }
  LockWaiters& get_lock_waiters() { return lock_waiters_; }

 private:
  LeaderContext& leader_;
  ChunkClassifier classifier_;
  ReleaseAuditor auditor_;
  ReplacedChunkReleaser releaser_;
  ContentMaintenance maintenance_;
  BackgroundEncoder encoder_;
  ChunkRecovery chunk_recovery_;
  LockStore lock_store_{leader_};
  LockWaiters lock_waiters_;
  LockReader lock_reader_{leader_, lock_store_};
  LockReservations lock_reservations_{leader_, lock_waiters_};
};

}  // namespace reelfs::metadata::file
