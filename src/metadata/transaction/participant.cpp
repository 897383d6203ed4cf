#include "metadata/transaction/participant.h"

#include <algorithm>

#include "metadata/damage.h"
#include "metadata/leader_context.h"
#include "metadata/transaction/recall_wait.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata {
namespace {

// A prepare holds locks on other shards while it waits here, so the wait is short.
constexpr Duration kPrepareLockTimeout = 200ms;
constexpr Duration kOutcomeQueryDelay = 100ms;

}  // namespace

Task<Status> Participant::recover_state() {
  CO_ASSIGN_OR_RETURN(const std::vector<storage::Row> rows,
                      co_await leader_.scan_table(Table::kIntent));
  for (const storage::Row& row : rows) {
    record_coverage("metadata.intent_recovered");
    const auto intent = storage::decode_row<IntentRow>(row.value);
    CO_ASSIGN_OR_RETURN(LeaseKeyList lease_keys,
                        co_await leader_.get_leadership().evaluate_step([&](storage::View& view) {
                          return Result<LeaseKeyList>(list_changed_leases(view, intent.steps));
                        }));
    auto change = std::make_unique<LeaseTable::PendingChange>(leases_, std::move(lease_keys));
    auto locks = std::make_unique<LockHolder>(leader_.get_locks(), intent.age);
    locks->restore_locks(list_claims(intent.steps));
    register_intent({parse_term_scoped_id(leader_.get_shard_id(), row.key)},
                    {std::move(locks), std::move(change), intent.attempt, get_loop().get_time()});
  }
  leader_.spawn_task(monitor_intents());
  co_return {};
}

Task<Result<IntentId>> Participant::prepare_intent(PrepareRequest request) {
  const IntentRow& intent = request.intent;
  auto locks = std::make_unique<LockHolder>(leader_.get_locks(), intent.age);
  if (!co_await locks->acquire_locks(list_claims(intent.steps), WaitPolicy::kWaitForYounger,
                                     kPrepareLockTimeout)) {
    co_return co_await confirm_existing_intent(intent);
  }
  const IntentId id{leader_.issue_id()};
  RecallWait recalls(leases_);
  const auto step = [&](storage::View& view) -> Result<IntentId> {
    if (leader_.are_intents_suspended()) return make_error(ErrorCode::kConflict);
    RETURN_IF_ERROR(validate_checks(view, intent.steps));
    LeaseKeyList lease_keys = list_changed_leases(view, intent.steps);
    RETURN_IF_ERROR(recalls.admit_change(lease_keys));
    auto change = std::make_unique<LeaseTable::PendingChange>(leases_, std::move(lease_keys));
    view.insert_row(make_intent_key(id), intent);
    register_intent(id, {std::move(locks), std::move(change), intent.attempt,
                         get_loop().get_time() + kOutcomeQueryDelay});
    reach_crash_point("metadata.after_prepare");
    return id;
  };
  Result<IntentId> result = co_await leader_.get_leadership().execute_step(step);
  while (has_error(result, ErrorCode::kConflict) && co_await recalls.wait_for_retry())
    result = co_await leader_.get_leadership().execute_step(step);
  co_return result;
}

// A prepare that the router has resent conflicts with the intent of its first copy.
Task<Result<IntentId>> Participant::confirm_existing_intent(const IntentRow& row) {
  const auto intent = std::ranges::find(intents_, row.attempt.id,
                                        [](const auto& entry) { return entry.second.attempt.id; });
  if (intent == intents_.end()) co_return make_error(ErrorCode::kConflict);
  record_coverage("metadata.prepare_repeated");
  const IntentId id = intent->first;
  co_return co_await leader_.get_leadership().execute_step(
      [&](storage::View& view) -> Result<IntentId> {
        const auto stored_row = view.get_row<IntentRow>(make_intent_key(id));
        if (!stored_row || encode_value(*stored_row) != encode_value(row))
          return make_error(ErrorCode::kConflict);
        return id;
      });
}

Task<Result<rpc::Empty>> Participant::validate_steps(ValidateRequest request) {
  // The locks exclude a transaction that has validated its own checks and may still commit.
  LockHolder locks(leader_.get_locks(), request.age);
  CO_RETURN_IF_ERROR(co_await locks.acquire_locks(
      list_claims(request.steps), WaitPolicy::kWaitForYounger, kPrepareLockTimeout));
  storage::StepReceipt receipt;
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step(
      [&](storage::View& view) -> Status {
        RETURN_IF_ERROR(validate_checks(view, request.steps));
        return leases_.admit_change(list_changed_leases(view, request.steps));
      },
      &receipt));
  locks.release_locks();
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step(receipt));
  co_return rpc::Empty();
}

Task<Result<rpc::Empty>> Participant::resolve_intent(ResolveRequest request) {
  storage::StepReceipt receipt;
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step(
      [&](storage::View& view) -> Status {
        const Key key = make_intent_key(request.intent);
        const std::optional<IntentRow> intent = view.get_row<IntentRow>(key);
        if (!intent) return {};
        REELFS_CHECK(intents_.contains(request.intent), "intent {}.{} of shard {} holds no locks",
                     request.intent.id.term, request.intent.id.counter, leader_.get_shard_id());
        if (request.commit_time) {
          // A leader that holds the committed intent also holds every row that preceded it.
          const Status status =
              apply_effects(leader_, observer_, view, intent->steps, *request.commit_time);
          if (!status.has_value()) report_damage(describe_error(status.error()));
          leases_.resume_grants_after_split(intent->steps);
        }
        view.erase_row(key);
        intents_.erase(request.intent);
        reach_crash_point("metadata.after_resolve");
        return {};
      },
      &receipt));
  // An abort that is lost is learned again by query_outcome.
  if (request.commit_time)
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step(receipt));
  co_return rpc::Empty();
}

void Participant::register_intent(const IntentId& id, Intent intent) {
  intent.locks->mark_as_intent();
  intents_.emplace(id, std::move(intent));
  monitor_.notify_all();
}

Task<> Participant::monitor_intents() {
  while (true) {
    std::vector<GetOutcomeRequest> queries;
    const TimePoint now = get_loop().get_time();
    for (auto& [id, intent] : intents_) {
      if (intent.query_time > now) continue;
      intent.query_time = TimePoint::max();
      queries.push_back({intent.attempt, id});
    }
    for (const GetOutcomeRequest& query : queries) leader_.spawn_task(query_outcome(query));
    if (intents_.empty()) co_await monitor_.wait();
    co_await sleep_for(kOutcomeQueryDelay / 2);
  }
}

Task<> Participant::query_outcome(GetOutcomeRequest request) {
  const Result<Outcome> outcome =
      co_await leader_.get_router().call_leader(request.attempt.id.shard, request);
  if (outcome.has_value() && !outcome->is_pending) {
    record_coverage(outcome->commit_time ? "metadata.commit_learned_by_query"
                                         : "metadata.abort_learned_by_query");
    static_cast<void>(co_await resolve_intent({request.intent, outcome->commit_time}));
  } else if (is_bug_planted("metadata.participant_aborts_on_timeout")) {
    static_cast<void>(co_await resolve_intent({request.intent, std::nullopt}));
  }
  if (const auto intent = intents_.find(request.intent); intent != intents_.end()) {
    intent->second.query_time = get_loop().get_time() + kOutcomeQueryDelay;
  }
}

}  // namespace reelfs::metadata
