#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "metadata/transaction/effects.h"
#include "metadata/transaction/rows.h"

namespace reelfs::metadata {

class AncestorValidator;
class Coordinator;
class LeaseTable;

// The steps of one transaction, grouped by shard.
class Plan {
 public:
  explicit Plan(ShardId coordinator_shard, Duration prepare_timeout = kPrepareTimeout)
      : local_steps_{.shard = coordinator_shard}, prepare_timeout_(prepare_timeout) {}

  void add_check(ShardId shard, Check check) {
    get_steps(shard).checks.push_back(std::move(check));
  }
  void add_effect(ShardId shard, Effect effect) {
    get_steps(shard).effects.push_back(std::move(effect));
  }
  // Leaves a read-only transaction, which proves the state that an error reply describes.
  void discard_effects();
  // Returns the steps whose locks are held until the commit.
  [[nodiscard]] std::vector<const ParticipantPlan*> list_locked_steps() const;
  [[nodiscard]] const ParticipantPlan& get_local_steps() const { return local_steps_; }
  [[nodiscard]] const std::vector<ParticipantPlan>& get_remote_steps() const {
    return remote_steps_;
  }

 private:
  friend class Coordinator;

  ParticipantPlan& get_steps(ShardId shard);

  ParticipantPlan local_steps_;
  std::vector<ParticipantPlan> remote_steps_;
  Duration prepare_timeout_;
};

// One try to commit a plan. Its participants are told that it is pending until it is destroyed.
class Attempt {
 public:
  explicit Attempt(Coordinator& coordinator) : coordinator_(coordinator) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { abandon_id(); }

  // The first call issues the id, so an attempt without participants has none.
  AttemptId get_id();
  // The intents with the present id are aborted, unless the attempt has committed.
  void abandon_id();
  // Takes over an intent that was prepared before the plan was complete. The attempt aborts unless
  // the plan has exactly `steps` for that shard.
  void adopt_intent(IntentId intent, ParticipantPlan steps) {
    early_intent_ = {intent, std::move(steps)};
  }

 private:
  friend class Coordinator;

  struct EarlyIntent {
    IntentId id;
    ParticipantPlan steps;
  };

  Coordinator& coordinator_;
  std::optional<AttemptId> id_;
  std::optional<EarlyIntent> early_intent_;
};

// Commits plans. A plan on this shard alone is one log entry. Otherwise the other shards log
// intents in parallel, those with only ancestor checks then validate them, and this shard then logs
// the commit with its own effects.
class Coordinator {
 public:
  using CommitFunction = absl::FunctionRef<Status(storage::View&)>;

  Coordinator(LeaderContext& leader, LeaseTable& leases, AncestorValidator& ancestor_validator,
              EffectObserver& observer)
      : leader_(leader),
        leases_(leases),
        ancestor_validator_(ancestor_validator),
        observer_(observer) {}

  // Resumes the resolution of transactions that earlier leaders committed.
  Task<Status> recover_state();

  // Returns when the commit of `attempt` is proposed; the caller confirms the receipt.
  // `locks` gives the age. Locks that it holds are kept if they include all that the plan needs
  // here; all are released on return. `on_commit` runs in the commit's step, and its error aborts.
  // After kNotLeader the outcome is unknown; after any other error the attempt has aborted.
  Task<Result<storage::StepReceipt>> propose_plan(Attempt& attempt, const Plan& plan,
                                                  LockHolder& locks, CommitFunction on_commit);
  // Proposes `plan` in a new attempt, and confirms it.
  Task<Status> commit_plan(const Plan& plan, LockHolder& locks,
                           std::optional<CommitFunction> on_commit = std::nullopt);

  Task<Result<Outcome>> get_outcome(GetOutcomeRequest request);

 private:
  friend class Attempt;

  Task<Status> wait_for_participants(const Plan& plan);
  // Appends the intents that were logged to `intents`, also if another participant fails.
  Task<Status> prepare_intents(const Plan& plan, Attempt& attempt, Age age,
                               std::vector<IntentId>& intents);
  Task<Status> validate_ancestors(const Plan& plan, Age age);
  Task<> abort_intents(std::vector<IntentId> intents);
  Task<> finish_commit(AttemptId attempt, CommitRecord record, storage::StepReceipt receipt);
  Task<> commit_intent(ResolveRequest request);

  LeaderContext& leader_;
  LeaseTable& leases_;
  AncestorValidator& ancestor_validator_;
  EffectObserver& observer_;
  // The counters of this term's attempts that may still commit.
  absl::flat_hash_set<uint64_t> pending_attempts_;
};

}  // namespace reelfs::metadata
