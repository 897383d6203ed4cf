#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/leader_context.h"
#include "metadata/lease/changed_leases.h"
#include "metadata/lease/messages.h"
#include "runtime/wait_list.h"

namespace reelfs::metadata {

// The keys that one shard leader has granted. Which broker has which key is volatile. Logged rows
// list the brokers, which a new leader asks for their keys, and mark the directories whose changes
// have to wait for the answers.
//
// A change of a key without a name also changes the named keys of its directory and scope.
class LeaseTable {
 public:
  // Refuses its keys while it exists. An intent has one until it is resolved.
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

  explicit LeaseTable(LeaderContext& leader) : leader_(leader) {}

  Task<Status> recover_state();

  // Called in the step that reads what the key covers.
  GrantOutcome grant_key(storage::View& view, const LeaseKey& key, const BrokerId& broker);
  GrantOutcome grant_miss(storage::View& view, const EntryName& name, const KeyRequest& request);
  GrantOutcome grant_inode(storage::View& view, const Attributes& attributes,
                           const KeyRequest& request);

  // Called in the step that changes what `keys` cover. If one is granted, this starts its recall
  // and returns kConflict.
  Status admit_change(const LeaseKeyList& keys);
  // Called after `steps` were applied. A split predicts no further change of the permissions, and
  // without their key each create of a mount needs four more requests.
  void resume_grants_after_split(const ParticipantPlan& steps);
  // Yields false if no recall finishes within `timeout`, by default the time that one can take.
  Waiter wait_for_recall(Duration timeout = 2 * kLeaseExpiryWait) {
    return recall_completions_.wait_for(timeout);
  }
  [[nodiscard]] uint64_t get_started_recall_count() const { return started_recall_count_; }

  void wake_waiters() { recall_completions_.notify_all(); }

 private:
  struct GrantedKey {
    absl::btree_set<BrokerIncarnation> brokers;
    bool is_recalling = false;
  };

  // Keeps a key that is changed now and then from being granted before each change.
  struct GrantBackoff {
    Duration duration{};
    TimePoint end_time;
  };

  [[nodiscard]] bool is_changing(const LeaseKey& key);
  [[nodiscard]] bool is_mark_used(const LeaseKey& mark) const;
  void expire_recent_changes(TimePoint now);
  void extend_grant_backoff(const LeaseKey& key);
  void evict_key();
  // `keys` have one mark, and GrantedKey::is_recalling has just been set for each.
  void start_recall(std::vector<LeaseKey> keys);
  Task<> run_recall(std::vector<LeaseKey> keys);
  Task<> recall_from_broker(BrokerId broker, LeaseKey key, bool includes_named_keys = false);
  // Returns an empty response if the broker was fenced instead, and its leases have ended. With
  // `awaits_only_holders`, the gateway itself may use its keys while it is in drained_brokers_.
  template <typename Request>
  Task<typename Request::Response> call_or_fence_broker(BrokerId broker, Request request,
                                                        bool awaits_only_holders);
  // Repeats `fence`, which has returned `remaining_time`, in case that holders release earlier.
  Task<> wait_for_fenced_leases(FenceBrokerRequest fence, Duration remaining_time);
  Task<> forget_drained_broker(BrokerId broker);
  Task<> adopt_keys_of_broker(BrokerId broker);
  Task<> adopt_inherited_keys(std::vector<BrokerId> brokers, Duration minimum_duration);
  Task<> erase_unused_broker_row(BrokerIncarnation broker);

  LeaderContext& leader_;
  absl::btree_map<LeaseKey, GrantedKey> granted_keys_;
  LeaseKey last_evicted_key_;
  // Those that have held a key in this term, and were not fenced since.
  absl::flat_hash_map<BrokerIncarnation, BrokerId> brokers_;
  // Fenced, and without a holder whose lease is valid, but their last confirmation is recent.
  absl::flat_hash_set<BrokerIncarnation> drained_brokers_;
  // The marks of earlier leaders, until their keys are adopted.
  absl::btree_set<LeaseKey> inherited_marks_;
  absl::flat_hash_map<LeaseKey, GrantBackoff> grant_backoffs_;
  absl::flat_hash_map<LeaseKey, uint32_t> pending_change_counts_;
  // The keys that changed in the current and in the previous window.
  absl::flat_hash_set<LeaseKey> current_changes_;
  absl::flat_hash_set<LeaseKey> previous_changes_;
  TimePoint window_end_;
  uint64_t started_recall_count_ = 0;
  WaitList recall_completions_;
};

}  // namespace reelfs::metadata
