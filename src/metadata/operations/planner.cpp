#include "metadata/operations/planner.h"

#include <algorithm>

#include "metadata/directory/entry_reads.h"
#include "metadata/directory/partition_manager.h"
#include "metadata/lane_resources.h"
#include "metadata/operations/rename_source.h"
#include "runtime/backoff.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata {
namespace {

// A mutation keeps its age, and so its priority, for this long. Then its sender has to resend it.
constexpr Duration kMutationTimeout = 10s;
constexpr Duration kFirstRetryDelay = 200us;
constexpr Duration kMaximumRetryDelay = 20ms;

struct OwnEntryState {
  Result<EntryState> state;
  // The shards that may have run the request.
  std::vector<ShardId> previous_owners;
};

OwnEntryState load_own_entry(storage::View& view, ShardId shard, const HashedName& name,
                             const RequestId& id, AdoptionNumber known_adoption) {
  Result<PartitionRow> partition = load_partition(view, shard, name.directory, name.hash);
  if (!partition.has_value()) {
    OwnEntryState own{make_error(partition.error())};
    if (!has_error(partition, ErrorCode::kStaleInode)) return own;
    for (const LayoutEntry& entry : load_layout(view, name.directory)) {
      if (entry.shard != shard) own.previous_owners.push_back(entry.shard);
    }
    return own;
  }
  OwnEntryState own{
      make_entry_state(*partition, load_bucket(view, name.directory, name.hash), name.name)};
  if (known_adoption < partition->adoption && id.prior_owner != shard) {
    own.previous_owners = std::move(partition->previous_owners);
  }
  return own;
}

// The result of an attempt: a reply that may be sent once `receipt`, if any, is confirmed.
struct ProposedReply {
  EncodedReply reply;
  std::optional<storage::StepReceipt> receipt;
};

// After a conflict, `failed_plan` has the steps that the attempt planned.
Task<Result<ProposedReply>> attempt_mutation(ShardLeader& leader, const RequestId& id, Age age,
                                             PlanFunction plan_function, TimePoint start_time,
                                             std::optional<Plan>& failed_plan,
                                             InodeId conflicting_inode = {}) {
  if (leader.are_changes_suspended()) co_await leader.wait_for_resumption();
  storage::StepReceipt receipt;
  CO_ASSIGN_OR_RETURN(RequestHistory history,
                      co_await leader.get_leadership().evaluate_step(
                          [&](storage::View& view) {
                            return Result<RequestHistory>(load_request_history(leader, view, id));
                          },
                          &receipt));
  if (history.reply) co_return ProposedReply{std::move(*history.reply), receipt};

  Planner planner(leader, id, history.adoption, age,
                  failed_plan ? std::optional(get_loop().get_time() - start_time) : std::nullopt,
                  conflicting_inode);
  EncodedReply reply = co_await plan_function(planner);
  // Recording this reply here would claim that the slot's next request is new to every partition.
  if (planner.get_previous_reply()) co_return ProposedReply{*planner.get_previous_reply()};
  if (has_transient_error(reply)) {
    failed_plan = std::move(planner.get_plan());
    co_return make_error(std::move(reply.error()));
  }
  if (!reply.has_value()) planner.get_plan().discard_effects();

  LockHolder locks(leader.get_locks(), age);
  const auto record_request = [&](storage::View& view) -> Status {
    if (load_request_history(leader, view, id).reply) return make_error(ErrorCode::kConflict);
    record_reply(view, id, load_adoption_counter(view), reply);
    return {};
  };
  Result<storage::StepReceipt> commit = co_await leader.get_coordinator().propose_plan(
      planner.get_attempt(), planner.get_plan(), locks, record_request);
  if (commit.has_value()) co_return ProposedReply{std::move(reply), *commit};
  failed_plan = std::move(planner.get_plan());
  co_return make_error(std::move(commit.error()));
}

// Returns a queue for each inode that `plan` changes.
LockClaims list_retry_queues(const Plan& plan) {
  // No name has this hash.
  constexpr uint64_t kRetryQueueQualifier = UINT64_MAX;
  LockClaims queues;
  for (const ParticipantPlan* steps : plan.list_locked_steps()) {
    for (const auto& [key, mode] : list_claims(*steps)) {
      if (key.scope == LockScope::kInode && mode == LockMode::kExclusive)
        queues.push_back({{LockScope::kPlanning, key.inode, kRetryQueueQualifier}, mode});
    }
  }
  return queues;
}

void erase_checked_parents(const Plan& plan, ParentCache& parents) {
  const auto erase_parents = [&parents](const ParticipantPlan& steps) {
    for (const Check& check : steps.checks) {
      if (const auto* parent = std::get_if<CheckParent>(&check)) parents.erase(parent->directory);
    }
  };
  erase_parents(plan.get_local_steps());
  std::ranges::for_each(plan.get_remote_steps(), erase_parents);
}

}  // namespace

Task<Result<ObservedEntry>> Planner::read_own_entry(HashedName name) {
  const ShardId shard = leader_.get_shard_id();
  CO_RETURN_IF_ERROR(co_await leader_.get_locks().wait_for_intents(make_entry_read_claims(name)));
  CO_ASSIGN_OR_RETURN(
      OwnEntryState own, co_await leader_.get_leadership().evaluate_step([&](storage::View& view) {
        return Result<OwnEntryState>(load_own_entry(view, shard, name, id_, adoption_));
      }));
  if (!own.previous_owners.empty()) {
    CO_RETURN_IF_ERROR(co_await consult_previous_owners(std::move(own.previous_owners)));
  }
  CO_ASSIGN_OR_RETURN(const EntryState state, own.state);
  plan_.add_check(shard, CheckEntry{name, state});
  co_return ObservedEntry{shard, std::move(name), state};
}

Task<Result<ObservedEntry>> Planner::read_entry(HashedName name) {
  ShardId shard;
  CO_ASSIGN_OR_RETURN(const EntryState state,
                      co_await leader_.get_lane().directory_router.call_partition(
                          name.directory, name.hash, PeekEntryRequest{name}, &shard));
  plan_.add_check(shard, CheckEntry{name, state});
  co_return ObservedEntry{shard, std::move(name), state};
}

Task<Result<ObservedEntry>> Planner::read_rename_source(HashedName name,
                                                        const Credentials& credentials,
                                                        InodeId destination_directory) {
  DirectoryRouter& router = leader_.get_lane().directory_router;
  const ShardId shard = router.find_owner(name.directory, name.hash);
  if (retry_time_ || shard == leader_.get_shard_id() ||
      should_force_path("metadata.peek_rename_source")) {
    co_return co_await read_entry(std::move(name));
  }
  const PrepareRenameSourceRequest request{attempt_.get_id(),     age_,          credentials, name,
                                           destination_directory, records_links_};
  const Result<RenameSource> source =
      co_await leader_.get_router().call_leader(shard, request, kPrepareTimeout);
  // A copy of the request may have left an intent, which must not belong to this attempt.
  if (!source.has_value() || !source->intent) attempt_.abandon_id();
  if (!source.has_value()) co_return co_await read_entry(std::move(name));
  if (source->intent)
    attempt_.adopt_intent(*source->intent, make_source_steps(shard, request, source->state));
  plan_.add_check(shard, CheckEntry{name, source->state});
  co_return ObservedEntry{shard, std::move(name), source->state};
}

Task<Result<InodeSnapshot>> Planner::read_inode(InodeId inode) {
  const ShardId shard = get_home_shard(inode);
  CO_ASSIGN_OR_RETURN(InodeSnapshot snapshot,
                      co_await leader_.get_router().call_leader(shard, PeekInodeRequest{inode}));
  plan_.add_check(shard, CheckInode{inode, make_inode_state(snapshot.row)});
  co_return snapshot;
}

Task<Result<InodeSnapshot>> Planner::read_target(const EntryTarget& target) {
  Result<InodeSnapshot> snapshot = co_await read_inode(target.inode);
  if (has_error(snapshot, ErrorCode::kStaleInode)) co_return make_error(ErrorCode::kConflict);
  co_return snapshot;
}

Task<Status> Planner::check_no_loss_mark(const EntryTarget& target) {
  if (target.type != FileType::kRegular ||
      leader_.get_router().get_map().feature_version < kFeatureVersion5) {
    co_return Status();
  }
  LostRange range;
  if (target.inode == conflicting_inode_) {
    CO_ASSIGN_OR_RETURN(const InodeSnapshot snapshot, co_await read_target(target));
    range = snapshot.row.lost_range;
  }
  plan_.add_check(get_home_shard(target.inode), CheckLossMark{target.inode, !range.is_empty()});
  if (range.is_empty()) co_return Status();
  record_coverage("metadata.marked_file_refused");
  co_return make_error(
      ErrorCode::kIoError,
      "inode {} has lost a write between offsets {} and {}, so it replaces no file", target.inode,
      range.begin, range.end);
}

void Planner::set_entry(const ObservedEntry& entry, const std::optional<EntryTarget>& target) {
  plan_.add_effect(entry.shard, SetEntry{entry.name, target});
  if (!entry.state.is_partition_idle) return;
  record_coverage("metadata.partition_activated");
  const InodeId directory = entry.name.directory;
  plan_.add_effect(get_home_shard(directory), SetIdleCounters{directory, entry.shard});
}

void Planner::add_to_link_count(const EntryTarget& target, int32_t increment, InodeId directory,
                                SessionId remover, std::optional<trash::Removal> removal) {
  AddToLinkCount effect{target.inode, increment, directory};
  if (records_links_) {
    effect.link = target.link;
    effect.remover = remover;
    effect.removal = std::move(removal);
  }
  plan_.add_effect(get_home_shard(target.inode), effect);
}

Task<Status> Planner::consult_previous_owners(std::vector<ShardId> shards) {
  record_coverage("metadata.previous_owners_consulted");
  std::vector<Task<Result<RequestHistory>>> calls;
  calls.reserve(shards.size());
  for (const ShardId shard : shards) {
    calls.push_back(leader_.get_router().call_leader(shard, FindReplyRequest{id_}));
  }
  Status status;
  for (Result<RequestHistory>& history : co_await wait_for_all(std::move(calls))) {
    if (!history.has_value()) {
      status = make_error(std::move(history.error()));
    } else if (history->reply) {
      record_coverage("metadata.reply_found_at_previous_owner");
      previous_reply_ = std::move(history->reply);
      co_return make_error(ErrorCode::kSupersededRequest);
    }
  }
  co_return status;
}

Task<EncodedReply> run_planned_mutation(ShardLeader& leader, RequestId id, LockKey queue_key,
                                        PlanFunction plan_function) {
  const Age age = leader.make_age();
  const TimePoint start_time = get_loop().get_time();
  const TimePoint deadline = start_time + kMutationTimeout;
  // A plan that is made during a split is almost always wasted, on a lane that is saturated.
  co_await leader.get_partitions().wait_for_split(queue_key.inode);
  LockHolder queue_position(leader.get_locks(), age);
  CO_RETURN_IF_ERROR(co_await queue_position.acquire_locks({{queue_key, LockMode::kExclusive}},
                                                           WaitPolicy::kWaitForAny, kLockTimeout));
  std::optional<Plan> failed_plan;
  // The repeated attempts for one inode take turns. Otherwise thousands of links to one file would
  // exceed the timeouts of each other's reservations.
  LockHolder retry_position(leader.get_locks(), age);
  ReservationSet reservations(leader, age);
  Result<ProposedReply> proposal =
      co_await attempt_mutation(leader, id, age, plan_function, start_time, failed_plan);
  Backoff backoff(kFirstRetryDelay, kMaximumRetryDelay);
  size_t stale_pointer_count = 0;
  while (has_error(proposal, ErrorCode::kConflict) && get_loop().get_time() < deadline) {
    record_coverage("metadata.plan_retried");
    const InodeId conflicting_inode(proposal.error().detail);
    // A conflict names one stale pointer. A second one indicates more, as after a recursive chmod.
    ParentCache& parents = leader.get_lane().parent_cache;
    if (parents.erase(conflicting_inode) > 0 && ++stale_pointer_count > 1 && failed_plan)
      erase_checked_parents(*failed_plan, parents);
    co_await sleep_for(Duration(get_loop().generate_random() % backoff.take_delay().count()));
    if (failed_plan) {
      if (LockClaims queues = list_retry_queues(*failed_plan);
          !retry_position.holds_claims(queues)) {
        CO_RETURN_IF_ERROR(co_await retry_position.acquire_locks(
            std::move(queues), WaitPolicy::kWaitForAny, deadline - get_loop().get_time()));
      }
      co_await reservations.reserve_plan(*failed_plan);
    }
    proposal = co_await attempt_mutation(leader, id, age, plan_function, start_time, failed_plan,
                                         conflicting_inode);
  }
  reservations.release_reservations();
  retry_position.release_locks();
  queue_position.release_locks();
  if (!proposal.has_value()) co_return make_error(std::move(proposal.error()));
  if (proposal->receipt) {
    CO_RETURN_IF_ERROR(
        co_await leader.get_partitions().confirm_change(queue_key.inode, *proposal->receipt));
  }
  co_return std::move(proposal->reply);
}

HashedName hash_entry(ShardLeader& leader, const EntryName& entry) {
  return leader.get_lane().directory_router.hash_entry(entry);
}

}  // namespace reelfs::metadata
