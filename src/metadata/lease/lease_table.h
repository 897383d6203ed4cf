#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "metadata/lease/changed_leases.h"
#include "metadata/lease/messages.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {

// The leases that one shard leader has granted. Holders are volatile. A logged row marks each
// leased directory, so that a new leader delays the changes of those directories and no others.
class LeaseTable {
 public:
  // Refuses leases for its keys while it exists. An intent has one until it is resolved.
  class PendingChange {
   public:
    PendingChange(LeaseTable& table, LeaseKeyList keys);
    PendingChange(const PendingChange&) = delete;
    PendingChange& operator=(const PendingChange&) = delete;
    ~PendingChange();

   private:
    LeaseTable& table_;
    LeaseKeyList keys_;
  };

  explicit LeaseTable(ShardLeader& leader) : leader_(leader) {}

  Task<Status> recover_state();
  Task<Result<std::optional<PartitionLease>>> grant_lease(LeaseKey key, LeaseBrokerAddress broker);

  // Called in the step that changes what `keys` cover. If one is leased, this starts its recall and
  // returns kConflict.
  Status admit_change(const LeaseKeyList& keys);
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

  [[nodiscard]] bool is_leasable(LeaseKey key);
  void expire_recent_changes(TimePoint now);
  LeasedDirectory& add_directory(LeaseKey key);
  void start_recall(LeaseKey key);
  Task<> run_recall(LeaseKey key);
  Task<> recall_from_broker(LeaseKey key, LeaseBrokerAddress broker, TimePoint expiry);
  Task<> remove_unused_state();

  ShardLeader& leader_;
  absl::flat_hash_map<LeaseKey, LeasedDirectory> leased_directories_;
  absl::flat_hash_map<LeaseKey, Penalty> penalties_;
  absl::flat_hash_map<LeaseKey, uint32_t> pending_change_counts_;
  // The directories that changed in the current and in the previous window.
  absl::flat_hash_set<LeaseKey> current_changes_;
  absl::flat_hash_set<LeaseKey> previous_changes_;
  TimePoint window_end_;
  WaitList recall_completions_;
  WaitList cleanup_;
};

}  // namespace reelfs::metadata
