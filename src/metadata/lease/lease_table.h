#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "metadata/lease/messages.h"
#include "metadata/transaction/steps.h"

namespace reelfs::metadata {

using DirectoryList = absl::InlinedVector<InodeId, 4>;

// Returns the directory whose lease covers `inode`.
[[nodiscard]] InodeId get_lease_directory(InodeId inode, const InodeRow& row);
// Returns the directories whose leases cover what the effects of `steps` change.
[[nodiscard]] DirectoryList list_changed_directories(storage::View& view, const ShardSteps& steps);

// The leases that one shard leader has granted. Holders are volatile. A logged row marks each
// leased directory, so that a new leader delays the changes of those directories and no others.
class LeaseTable {
 public:
  // Refuses leases on its directories while it exists. An intent has one until it is resolved.
  class PendingChange {
   public:
    PendingChange(LeaseTable& table, DirectoryList directories);
    PendingChange(const PendingChange&) = delete;
    PendingChange& operator=(const PendingChange&) = delete;
    ~PendingChange();

   private:
    LeaseTable& table_;
    DirectoryList directories_;
  };

  explicit LeaseTable(ShardLeader& leader) : leader_(leader) {}

  Task<Status> recover_state();
  Task<Result<std::optional<PartitionLease>>> grant_lease(LeasePartitionRequest request);

  // Called in the step that changes `directories`. If one is leased, this starts its recall and
  // returns kConflict.
  Status admit_change(const DirectoryList& directories);
  // Yields false if no recall finishes within the time that a recall can take.
  Waiter wait_for_recall() { return recall_completions_.wait_for(2 * kLeaseExpiryWait); }

  void wake_waiters() { recall_completions_.notify_all(); }

 private:
  struct LeasedDirectory {
    LeaseEpoch epoch;
    // The time until which each gateway may have a client with a lease.
    std::map<LeaseBrokerAddress, TimePoint> brokers;
    // The time until which a lease of an earlier leader may last.
    TimePoint inherited_expiry;
    TimePoint first_grant_time;
    TimePoint last_grant_time;
    bool is_recalling = false;
  };

  // Keeps a directory that is changed now and then from being leased before each change.
  struct Penalty {
    Duration duration{};
    TimePoint end_time;
  };

  [[nodiscard]] bool is_leasable(InodeId directory);
  void expire_recent_changes(TimePoint now);
  LeasedDirectory& add_directory(InodeId directory);
  void start_recall(InodeId directory);
  Task<> run_recall(InodeId directory);
  Task<> recall_from_broker(InodeId directory, LeaseBrokerAddress broker, TimePoint expiry);
  Task<> remove_unused_state();

  ShardLeader& leader_;
  absl::flat_hash_map<InodeId, LeasedDirectory> leased_directories_;
  absl::flat_hash_map<InodeId, Penalty> penalties_;
  absl::flat_hash_map<InodeId, uint32_t> pending_change_counts_;
  // The directories that changed in the current and in the previous window.
  absl::flat_hash_set<InodeId> current_changes_;
  absl::flat_hash_set<InodeId> previous_changes_;
  TimePoint window_end_;
  WaitList recall_completions_;
  WaitList cleanup_;
};

}  // namespace reelfs::metadata
