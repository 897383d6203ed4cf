#include "metadata/transaction/coordinator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "metadata/leader_context.h"
#include "metadata/lease/lease_table.h"
#include "metadata/messages.h"
#include "metadata/transaction/ancestor_validator.h"
#include "metadata/transaction/invariants.h"
#include "metadata/transaction/recall_wait.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata {
namespace {

constexpr Duration kAbortTimeout = 100ms;
constexpr Duration kMaximumPrepareTimeout = 5s;
constexpr Duration kResolveRetryDelay = 50ms;

// Any failure of a participant is a conflict, except damage. One that names a stale pointer has
// priority.
void merge_failure(Status& status, const Error& failure) {
  if (status.has_value()) status = make_error(ErrorCode::kConflict);
  if (failure.code == ErrorCode::kCorruptData ||
      (failure.code == ErrorCode::kConflict && failure.detail != 0)) {
    status = make_error(failure);
  }
}

// False if a ValidateRequest is enough for the steps of a remote shard.
bool needs_intent(const ParticipantPlan& steps) {
  return !steps.effects.empty() || std::ranges::any_of(steps.checks, [](const Check& check) {
    const auto* parent_check = std::get_if<CheckParent>(&check);
    return parent_check == nullptr || !parent_check->change_counter;
  });
}

}  // namespace

void Plan::discard_effects() {
  local_steps_.effects.clear();
  for (ParticipantPlan& steps : remote_steps_) steps.effects.clear();
  std::erase_if(remote_steps_, [](const ParticipantPlan& steps) { return steps.checks.empty(); });
}

ParticipantPlan& Plan::get_steps(ShardId shard) {
  if (shard == local_steps_.shard) return local_steps_;
  const auto steps = std::ranges::find(remote_steps_, shard, &ParticipantPlan::shard);
  return steps != remote_steps_.end() ? *steps : remote_steps_.emplace_back(ParticipantPlan{shard});
}

std::vector<const ParticipantPlan*> Plan::list_locked_steps() const {
  std::vector<const ParticipantPlan*> locked_steps{&local_steps_};
  for (const ParticipantPlan& steps : remote_steps_) {
    if (needs_intent(steps)) locked_steps.push_back(&steps);
  }
  return locked_steps;
}

void Attempt::abandon_id() {
  if (id_) coordinator_.pending_attempts_.erase(id_->id.counter);
  id_.reset();
}

AttemptId Attempt::get_id() {
  if (!id_) {
    id_ = {coordinator_.leader_.issue_id()};
    coordinator_.pending_attempts_.insert(id_->id.counter);
  }
  return *id_;
}

Task<Status> Coordinator::recover_state() {
  CO_ASSIGN_OR_RETURN(const std::vector<storage::Row> rows,
                      co_await leader_.scan_table(Table::kCommitRecord));
  for (const storage::Row& row : rows) {
    record_coverage("metadata.commit_record_recovered");
    leader_.spawn_task(finish_commit({parse_term_scoped_id(leader_.get_shard_id(), row.key)},
                                     storage::decode_row<CommitRecord>(row.value), {}));
  }
  co_return {};
}

Task<Result<storage::StepReceipt>> Coordinator::propose_plan(Attempt& attempt, const Plan& plan,
                                                             LockHolder& locks,
                                                             CommitFunction on_commit) {
  absl::Cleanup release_locks = [&] { locks.release_locks(); };
  const bool is_distributed =
      attempt.early_intent_ || std::ranges::any_of(plan.remote_steps_, needs_intent);
  CommitRecord record;
  if (attempt.early_intent_) {
    record.intents.push_back(attempt.early_intent_->id);
  } else if (!plan.remote_steps_.empty()) {
    // The participants would refuse. Held locks could block an attempt that the barrier awaits.
    if (is_distributed && leader_.are_intents_suspended() &&
        !locks.holds_claims(list_claims(plan.local_steps_))) {
      co_await leader_.wait_for_resumption(Suspension::kIntents);
    }
    CO_RETURN_IF_ERROR(co_await wait_for_participants(plan));
  }
  Status status;
  RecallWait recalls(leases_);
  // The attempt dies with this term, so the coordinator's own locks need not be logged.
  if (LockClaims claims = list_claims(plan.local_steps_); !locks.holds_claims(claims)) {
    const WaitPolicy policy =
        attempt.early_intent_ ? WaitPolicy::kWaitForYounger : WaitPolicy::kWaitForAny;
    status = co_await locks.acquire_locks(std::move(claims), policy, kLockTimeout);
  }
  if (status.has_value() && is_distributed) {
    // The local recalls run in parallel with those of the participants. The commit waits for them.
    static_cast<void>(co_await leader_.get_leadership().evaluate_step([&](storage::View& view) {
      return recalls.start_recalls(list_changed_leases(view, plan.local_steps_));
    }));
    status = co_await prepare_intents(plan, attempt, locks.get_age(), record.intents);
    reach_crash_point("metadata.before_commit");
  }
  if (status.has_value() && !std::ranges::all_of(plan.remote_steps_, needs_intent)) {
    // A validation leaves nothing that refuses a subtree key. The reads that follow such a grant
    // must therefore wait for this outcome, here as at the participants.
    if (!is_bug_planted("export_cache.reader_ignores_coordinator")) locks.mark_as_intent();
    status = co_await validate_ancestors(plan, locks.get_age());
  }

  storage::StepReceipt receipt;
  for (bool is_due = status.has_value(); is_due;) {
    // Taken after the prepares, so that it is later than every time stored on a participant.
    record.commit_time = leader_.get_time();
    status = co_await leader_.get_leadership().evaluate_step(
        [&](storage::View& view) -> Status {
          // Waiting here would keep intents for which the barrier waits.
          if (leader_.are_changes_suspended()) return make_error(ErrorCode::kConflict);
          RETURN_IF_ERROR(validate_checks(view, plan.local_steps_));
          check_transaction_invariants(plan.local_steps_, plan.remote_steps_, record.intents);
          RETURN_IF_ERROR(recalls.admit_change(list_changed_leases(view, plan.local_steps_)));
          RETURN_IF_ERROR(on_commit(view));
          RETURN_IF_ERROR(
              apply_effects(leader_, observer_, view, plan.local_steps_, record.commit_time));
          if (is_distributed) view.insert_row(make_commit_key(attempt.get_id()), record);
          leases_.resume_grants_after_split(plan.local_steps_);
          return {};
        },
        &receipt);
    is_due = has_error(status, ErrorCode::kConflict) && co_await recalls.wait_for_retry();
  }
  std::move(release_locks).Invoke();
  if (!status.has_value()) {
    if (!has_error(status, ErrorCode::kNotLeader))
      co_await abort_intents(std::move(record.intents));
    co_return make_error(std::move(status.error()));
  }
  if (is_distributed)
    leader_.spawn_task(finish_commit(attempt.get_id(), std::move(record), receipt));
  co_return receipt;
}

Task<Status> Coordinator::commit_plan(const Plan& plan, LockHolder& locks,
                                      std::optional<CommitFunction> on_commit) {
  const auto run_callback = [&](storage::View& view) {
    return on_commit ? (*on_commit)(view) : Status();
  };
  Attempt attempt(*this);
  CO_ASSIGN_OR_RETURN(const storage::StepReceipt receipt,
                      co_await propose_plan(attempt, plan, locks, run_callback));
  co_return co_await leader_.get_leadership().confirm_step(receipt);
}

Task<Result<Outcome>> Coordinator::get_outcome(GetOutcomeRequest request) {
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<Outcome> {
        if (const auto record = view.get_row<CommitRecord>(make_commit_key(request.attempt))) {
          if (std::ranges::count(record->intents, request.intent) == 0) return Outcome{};
          return Outcome{.commit_time = record->commit_time};
        }
        return Outcome{.is_pending =
                           request.attempt.id.term == leader_.get_leadership().get_term() &&
                           pending_attempts_.contains(request.attempt.id.counter)};
      });
}

// Waits without locks for shards that are known to be down, so that they block no other operation.
Task<Status> Coordinator::wait_for_participants(const Plan& plan) {
  ShardRouter& router = leader_.get_router();
  for (const ParticipantPlan& steps : plan.remote_steps_) {
    if (router.is_shard_reachable(steps.shard)) continue;
    CO_RETURN_IF_ERROR(co_await router.call_leader(steps.shard, ProbeShardRequest()));
  }
  co_return {};
}

Task<Status> Coordinator::prepare_intents(const Plan& plan, Attempt& attempt, Age age,
                                          std::vector<IntentId>& intents) {
  const auto& early_intent = attempt.early_intent_;
  const auto is_prepared = [&](const ParticipantPlan& steps) {
    return early_intent && encode_value(steps) == encode_value(early_intent->steps);
  };
  if (early_intent && std::ranges::none_of(plan.remote_steps_, is_prepared)) {
    co_return make_error(ErrorCode::kConflict);
  }
  // The timeout grows with each attempt, because a commit on slow disks can exceed any fixed one.
  const Duration timeout = std::clamp(leader_.get_time() - age.start_time, plan.prepare_timeout_,
                                      kMaximumPrepareTimeout);
  std::vector<Task<Result<IntentId>>> calls;
  calls.reserve(plan.remote_steps_.size());
  for (const ParticipantPlan& steps : plan.remote_steps_) {
    if (!needs_intent(steps) || is_prepared(steps)) continue;
    calls.push_back(leader_.get_router().call_leader(
        steps.shard, PrepareRequest{{attempt.get_id(), age, steps}}, timeout));
  }
  Status status;
  for (const Result<IntentId>& intent : co_await wait_for_all(std::move(calls))) {
    if (intent.has_value()) {
      intents.push_back(*intent);
    } else {
      merge_failure(status, intent.error());
    }
  }
  co_return status;
}

Task<Status> Coordinator::validate_ancestors(const Plan& plan, Age age) {
  record_coverage("metadata.ancestors_validated");
  std::vector<Task<Result<rpc::Empty>>> calls;
  calls.reserve(plan.remote_steps_.size());
  for (const ParticipantPlan& steps : plan.remote_steps_) {
    if (needs_intent(steps)) continue;
    calls.push_back(ancestor_validator_.validate_steps(steps, age));
  }
  Status status;
  for (const Result<rpc::Empty>& result : co_await wait_for_all(std::move(calls))) {
    if (!result.has_value()) merge_failure(status, result.error());
  }
  co_return status;
}

Task<> Coordinator::abort_intents(std::vector<IntentId> intents) {
  std::vector<Task<Result<rpc::Empty>>> calls;
  calls.reserve(intents.size());
  for (const IntentId& intent : intents) {
    record_coverage("metadata.intent_aborted");
    calls.push_back(
        leader_.get_router().call_leader(intent.id.shard, ResolveRequest{intent}, kAbortTimeout));
  }
  co_await wait_for_all(std::move(calls));
}

Task<> Coordinator::finish_commit(AttemptId attempt, CommitRecord record,
                                  storage::StepReceipt receipt) {
  storage::Leadership& leadership = leader_.get_leadership();
  if (!is_bug_planted("metadata.resolve_before_commit") &&
      !co_await leadership.confirm_step(receipt)) {
    co_return;
  }
  reach_crash_point("metadata.after_commit");
  if (should_force_path("metadata.delay_resolution")) co_await sleep_for(kResolveRetryDelay);
  std::vector<Task<>> calls;
  calls.reserve(record.intents.size());
  for (const IntentId& intent : record.intents) {
    calls.push_back(commit_intent({intent, record.commit_time}));
  }
  co_await wait_for_all(std::move(calls));
  static_cast<void>(co_await leadership.evaluate_step([&](storage::View& view) -> Status {
    view.erase_row(make_commit_key(attempt));
    return {};
  }));
}

Task<> Coordinator::commit_intent(ResolveRequest request) {
  while (leader_.get_leadership().is_active() &&
         !co_await leader_.get_router().call_leader(request.intent.id.shard, request)) {
    co_await sleep_for(kResolveRetryDelay);
  }
}

}  // namespace reelfs::metadata
