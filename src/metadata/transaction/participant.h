#pragma once

#include <map>
#include <memory>

#include "metadata/lease/lease_table.h"
#include "metadata/transaction/effects.h"
#include "metadata/transaction/rows.h"

namespace reelfs::metadata {

// The intents of one shard leader. An intent holds its locks until its coordinator decides; the
// participant never aborts on its own.
class Participant {
 public:
  Participant(LeaderContext& leader, LeaseTable& leases, EffectObserver& observer)
      : leader_(leader), leases_(leases), observer_(observer) {}

  // Locks the intents that earlier leaders logged.
  Task<Status> recover_state();
  // Releases the locks after a step-down, so that their waiters fail without delay.
  void release_intents() { intents_.clear(); }

  Task<Result<IntentId>> prepare_intent(PrepareRequest request);
  Task<Result<rpc::Empty>> validate_steps(ValidateRequest request);
  Task<Result<rpc::Empty>> resolve_intent(ResolveRequest request);
  [[nodiscard]] bool has_intents() const { return !intents_.empty(); }

 private:
  struct Intent {
    std::unique_ptr<LockHolder> locks;
    std::unique_ptr<LeaseTable::PendingChange> pending_change;
    AttemptId attempt;
    TimePoint query_time;
  };

  Task<Result<IntentId>> confirm_existing_intent(const IntentRow& row);
  void register_intent(const IntentId& id, Intent intent);
  Task<> monitor_intents();
  // Asks the coordinator for the outcome, in case that its ResolveRequest never arrives.
  Task<> query_outcome(GetOutcomeRequest request);

  LeaderContext& leader_;
  LeaseTable& leases_;
  EffectObserver& observer_;
  std::map<IntentId, Intent> intents_;
  WaitList monitor_;
};

}  // namespace reelfs::metadata
